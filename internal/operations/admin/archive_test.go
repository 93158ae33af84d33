package admin

import (
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestArchiveFindings(t *testing.T) {
	now := time.Unix(1e9, 0)
	newEvent := func(first ids.Position, age time.Duration) *wire.ArchiveRange {
		return &wire.ArchiveRange{First: ids.Point{Position: first}, End: ids.Point{Offset: 9}, Time: now.Add(-age)}
	}
	for name, example := range map[string]struct {
		view      wire.ArchiveStatus
		freeBytes int64
		expected  string
	}{
		"within its interval":      {wire.ArchiveStatus{Lag: 2 * time.Minute}, 1 << 40, ""},
		"slow":                     {wire.ArchiveStatus{Lag: 3 * time.Minute}, 1 << 40, "warning archive_slow"},
		"slow, and a disk fills":   {wire.ArchiveStatus{Lag: 3 * time.Minute}, 1 << 30, "critical archive_slow"},
		"without the next segment": {wire.ArchiveStatus{Failure: wire.ArchiveFailure{Fault: wire.ArchiveLogMissing}}, 1 << 40, "warning archive_log_missing"},
		"second uploader":          {wire.ArchiveStatus{HasSecondUploader: true}, 1 << 40, "warning archive_second_uploader"},
		"begun after offset 0":     {wire.ArchiveStatus{Extent: &wire.ArchiveExtent{Gap: newEvent(0, time.Hour)}}, 1 << 40, ""},
		"old gap, and a new fork":  {wire.ArchiveStatus{Extent: &wire.ArchiveExtent{Gap: newEvent(1, 25*time.Hour), Fork: newEvent(1, time.Hour)}}, 1 << 40, "warning archive_fork"},
	} {
		status := &Status{
			Time: now, Configuration: &topology.View{Configuration: topology.Configuration{Policy: topology.Policy{Archive: topology.ArchivePolicy{URL: "s3://bucket"}}}},
			primary: &wire.NodeStatus{FreeBytes: example.freeBytes, Primary: &wire.PrimaryStatus{WriteBytesPerSecond: 40e6, Archive: &example.view}},
		}
		status.Archive = describeArchive(status)
		var findings findingList
		findings.diagnoseArchive(status)
		var actual []string
		for _, finding := range findings {
			actual = append(actual, string(finding.Severity), finding.Code)
		}
		require.Equal(t, "findings of an archive that is "+name, strings.Join(actual, " "), example.expected)
	}
}

func TestMissingLogIsCriticalOnlyIfNoNodeCanUploadIt(t *testing.T) {
	missing := ids.RangeSet{{End: ids.Point{Position: 90, Offset: 9}}}
	for expected, node := range map[string]*wire.NodeStatus{
		"warning archive_log_missing":  {Copy: topology.Copy{Ranges: missing}, Archive: &wire.ArchiveReport{}},
		"critical archive_log_missing": {Archive: &wire.ArchiveReport{}},
		"warning archive_no_access critical archive_log_missing": {
			Copy: topology.Copy{Ranges: missing}, Archive: &wire.ArchiveReport{Write: wire.ArchiveFailure{Fault: wire.ArchiveUnreachable}},
		},
	} {
		status := &Status{
			Configuration: &topology.View{}, Archive: &ArchiveStatus{}, Members: []MemberStatus{{Connected: true, node: node}},
			primary: &wire.NodeStatus{Primary: &wire.PrimaryStatus{Archive: &wire.ArchiveStatus{Extent: &wire.ArchiveExtent{Missing: missing}}}},
		}
		var findings findingList
		findings.diagnoseArchive(status)
		var actual []string
		for _, finding := range findings {
			actual = append(actual, string(finding.Severity), finding.Code)
		}
		require.Equal(t, "findings", strings.Join(actual, " "), expected)
	}
}
