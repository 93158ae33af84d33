package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/version"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/archive"
	"github.com/epochlog/epochlog/internal/storage/wal"
	"github.com/epochlog/epochlog/internal/witness"
)

type buildReport struct {
	// Version is the number of the release.
	Version         string        `json:"version"`
	Commit          string        `json:"commit,omitempty"`
	IsModified      bool          `json:"modified,omitempty"`
	ClusterVersions version.Range `json:"cluster_versions"`
	Go              string        `json:"go"`
	// Platform is GOOS/GOARCH.
	Platform string `json:"platform"`
	// Protocol is spoken between nodes and witnesses.
	Protocol       int `json:"protocol"`
	ClientProtocol int `json:"client_protocol"`
	// Formats has the version that this build writes of each stored format.
	Formats map[string]int `json:"formats"`
}

func describeBuild() buildReport {
	build := version.GetBuild()
	return buildReport{
		Version: build.Release, Commit: build.Commit, IsModified: build.IsModified, ClusterVersions: build.Versions,
		Go: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH,
		Protocol: wire.ProtocolVersion, ClientProtocol: wire.ClientProtocolVersion,
		Formats: map[string]int{
			"batch": record.FormatVersion, "segment": wal.SegmentFormatVersion, "log_directory": wal.FormatVersion,
			"archive":       archive.FormatVersion,
			"node_state":    replication.IdentityFormatVersion,
			"witness_state": witness.FormatVersion, "configuration_file": config.FormatVersion,
		},
	}
}

func newVersionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "version",
		Short: "Show the build, protocol and format versions",
		Long: `Show the release and the commit of this binary, and its versions. A node or witness
must support the active cluster version, and a client needs the same client protocol.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			report := describeBuild()
			return printReport(command, report, func(output io.Writer) {
				fmt.Fprintf(output, "epochlog %s (%s, %s)\n", report.Version, report.Go, report.Platform)
				commit := cmp.Or(report.Commit, "unknown")
				if report.IsModified {
					commit += ", with uncommitted changes"
				}
				rows := [][]string{
					{"commit", commit}, {"cluster versions", report.ClusterVersions.String()},
					{"protocol", strconv.Itoa(report.Protocol)}, {"client protocol", strconv.Itoa(report.ClientProtocol)},
				}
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
