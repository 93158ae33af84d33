package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/archive"
	"github.com/epochlog/epochlog/internal/storage/wal"
	"github.com/epochlog/epochlog/internal/witness"
)

// releaseVersion is set by packaging/build, through the linker.
var releaseVersion string

type buildReport struct {
	Version string `json:"version"`
	Commit  string `json:"commit,omitempty"`
	Go      string `json:"go"`
	// Platform is GOOS/GOARCH.
	Platform string `json:"platform"`
	// Protocol is spoken between nodes and witnesses.
	Protocol       int `json:"protocol"`
	ClientProtocol int `json:"client_protocol"`
	// Formats has the version that this build writes of each stored format.
	Formats map[string]int `json:"formats"`
}

func describeBuild() buildReport {
	report := buildReport{
		Version: releaseVersion, Go: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH,
		Protocol: wire.ProtocolVersion, ClientProtocol: wire.ClientProtocolVersion,
		Formats: map[string]int{
			"batch": record.FormatVersion, "segment": wal.SegmentFormatVersion, "log_directory": wal.FormatVersion,
			"archive":       archive.FormatVersion,
			"node_state":    replication.IdentityFormatVersion,
			"witness_state": witness.FormatVersion, "configuration_file": config.FormatVersion,
		},
	}
	if build, found := debug.ReadBuildInfo(); found {
		report.Version = cmp.Or(report.Version, build.Main.Version)
		for _, setting := range build.Settings {
			if setting.Key == "vcs.revision" {
				report.Commit = setting.Value
			}
		}
	}
	return report
}

func newVersionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "version",
		Short: "Show the build, protocol and format versions",
		Long:  "Show the versions of this binary. Nodes and witnesses need the same protocol, and their clients the same client protocol.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			report := describeBuild()
			return printReport(command, report, func(output io.Writer) {
				fmt.Fprintf(output, "epochlog %s (%s, %s)\n", report.Version, report.Go, report.Platform)
				rows := [][]string{{"commit", cmp.Or(report.Commit, "unknown")}, {"protocol", strconv.Itoa(report.Protocol)}, {"client protocol", strconv.Itoa(report.ClientProtocol)}}
				for _, name := range slices.Sorted(maps.Keys(report.Formats)) {
					rows = append(rows, []string{name + " format", strconv.Itoa(report.Formats[name])})
				}
				writeTable(output, rows)
			})
		},
	}
	addJSONFlag(command)
	return command
}
