package admin

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/units"
)

const segmentBytes = 16 * units.MiB

// fakeLog is a replica whose checksum at a position is that position, until it
// diverges. Zero fields have no effect.
type fakeLog struct {
	first, end                            int
	releasedBefore, divergedAt, damagedAt int
	// The log lacks the positions from gapStart to gapEnd.
	gapStart, gapEnd int
	// A positive batchBytes puts batch boundaries only at its multiples.
	batchBytes int
	isFailing  bool
}

func newPoint(position int) ids.Point {
	return ids.Point{Position: ids.Position(position), Offset: ids.Offset(position / units.KiB)}
}

func (l fakeLog) serve(request *http.Request) (int, any, error) {
	if request.URL.Path == PathSegments {
		list := SegmentList{End: newPoint(l.end)}
		for position := l.first; position < l.end; position += segmentBytes {
			if position < l.gapStart || position >= l.gapEnd {
				list.Starts = append(list.Starts, newPoint(position))
			}
		}
		if l.gapEnd > 0 {
			list.Gaps = []ids.Range{{First: newPoint(l.gapStart), End: newPoint(l.gapEnd)}}
		}
		return http.StatusOK, list, nil
	}
	if l.isFailing {
		return 0, nil, io.ErrUnexpectedEOF
	}
	var list DigestList
	fields := strings.Split(request.URL.Query().Get("positions"), ",")
	for index := range fields[1:] {
		from, _ := strconv.Atoi(fields[index])
		to, _ := strconv.Atoi(fields[index+1])
		digest := Digest{Checksum: record.Checksum(to), Released: from < l.releasedBefore || l.gapStart <= from && from < l.gapEnd}
		switch {
		case from < l.first || to > l.end:
			return 0, nil, fmt.Errorf("range %d to %d is outside the log", from, to)
		case l.batchBytes > 0 && (from%l.batchBytes != 0 || to%l.batchBytes != 0):
			digest.Damage, digest.Misaligned = "not a batch boundary", from%l.batchBytes != 0
		case l.damagedAt > 0 && from <= l.damagedAt && l.damagedAt < to:
			digest.Damage = "log is damaged"
		case l.divergedAt > 0 && to > l.divergedAt:
			digest.Checksum++
		}
		list.Digests = append(list.Digests, digest)
	}
	return http.StatusOK, list, nil
}

func verifyLogs(t *testing.T, logs ...fakeLog) *VerifyReport {
	t.Helper()
	names := []string{"main-1", "main-2", "main-3"}
	cluster := newFakeCluster(t, names...)
	for index, name := range names {
		cluster.processes[name].serve = logs[index].serve
	}
	report, err := cluster.newClient().Verify(t.Context(), VerifyOptions{})
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestVerifyComparesReplicasOfDifferentExtents(t *testing.T) {
	report := verifyLogs(t,
		fakeLog{end: 10*segmentBytes + 300},
		fakeLog{end: 10*segmentBytes + 200, releasedBefore: 2 * segmentBytes},
		fakeLog{first: 5 * segmentBytes, end: 7*segmentBytes + 1})
	expectEqual(t, "identical and complete", true, report.Identical && report.Complete)
	expectEqual(t, "bytes read on main-1", 10*segmentBytes+300, report.Replicas[0].ReadBytes)
	expectEqual(t, "bytes compared on main-1", 8*segmentBytes+200, report.Replicas[0].ComparedBytes)
	expectEqual(t, "bytes released on main-2", 2*segmentBytes, report.Replicas[1].ReleasedBytes)
	expectEqual(t, "bytes compared on main-3", 2*segmentBytes+1, report.Replicas[2].ComparedBytes)
}

func TestVerifyNamesTheNodeAndRange(t *testing.T) {
	const end = 10*segmentBytes + 100
	intact := fakeLog{end: end}
	for name, test := range map[string]struct {
		logs     []fakeLog
		node     string
		from, to int
	}{
		"damage":                      {[]fakeLog{intact, {end: end, damagedAt: 3*segmentBytes + 5}, intact}, "main-2", 3 * segmentBytes, 4 * segmentBytes},
		"primary in the minority":     {[]fakeLog{{end: end, divergedAt: 4*segmentBytes + 5}, intact, intact}, "main-1", 4 * segmentBytes, end},
		"last bytes of a shorter log": {[]fakeLog{intact, intact, {end: end - 50, divergedAt: end - 51}}, "main-3", 10 * segmentBytes, end - 50},
	} {
		t.Run(name, func(t *testing.T) {
			report := verifyLogs(t, test.logs...)
			if report.Identical || len(report.Differences) != 1 {
				t.Fatalf("expected one difference, actual %+v", report)
			}
			actual := report.Differences[0]
			expectEqual(t, "difference", Difference{Name: test.node, From: newPoint(test.from), To: newPoint(test.to), Reason: actual.Reason}, actual)
		})
	}
}

func TestVerifyBlamesTheReplicaOfAnotherLog(t *testing.T) {
	const end = 3 * segmentBytes
	for _, foreignEnd := range []int{1000, end + 1000} {
		for index, name := range []string{"main-1", "main-2", "main-3"} {
			logs := []fakeLog{{end: end, batchBytes: 512}, {end: end, batchBytes: 512}, {end: end, batchBytes: 512}}
			logs[index] = fakeLog{first: 1, end: foreignEnd, batchBytes: 1, divergedAt: 1}
			report := verifyLogs(t, logs...)
			if len(report.Differences) != 1 || report.Differences[0].Name != name {
				t.Fatalf("expected one difference, on %s, actual %+v", name, report.Differences)
			}
			expectEqual(t, "bytes compared on an intact replica", end, report.Replicas[(index+1)%3].ComparedBytes)
		}
	}
}

func TestVerifyReportsAReplicaThatFails(t *testing.T) {
	intact := fakeLog{end: segmentBytes}
	report := verifyLogs(t, intact, intact, fakeLog{end: segmentBytes, isFailing: true})
	expectEqual(t, "complete", false, report.Complete)
	expectEqual(t, "error", io.ErrUnexpectedEOF.Error(), report.Replicas[2].Error)
}

func TestVerifyAcceptsAnEmptyReplica(t *testing.T) {
	intact := fakeLog{first: segmentBytes, end: 2 * segmentBytes}
	report := verifyLogs(t, intact, fakeLog{}, intact)
	expectEqual(t, "identical and complete", true, report.Identical && report.Complete)
	expectEqual(t, "bytes read on main-2", 0, report.Replicas[1].ReadBytes)
}

func TestVerifyReadsDetachedRangesAndSkipsGaps(t *testing.T) {
	whole := fakeLog{end: 6 * segmentBytes}
	report := verifyLogs(t, whole, whole, fakeLog{end: whole.end, gapStart: 3 * segmentBytes / 2, gapEnd: 4 * segmentBytes, damagedAt: 1})
	if expected := []Difference{{Name: "main-3", To: newPoint(segmentBytes), Reason: "log is damaged"}}; !slices.Equal(report.Differences, expected) {
		t.Errorf("differences are %+v, expected %+v", report.Differences, expected)
	}
	if actual := report.Replicas[2]; actual.ComparedBytes != 5*segmentBytes/2 || actual.ReleasedBytes != 0 {
		t.Errorf("main-3 is %+v, expected 2.5 compared segments and none released", actual)
	}
}

func TestVerifyRejectsDigestsOfAnotherMemberAtTheAddress(t *testing.T) {
	cluster := newFakeCluster(t, "main-1", "main-2", "main-3")
	intact := fakeLog{end: 10 * segmentBytes}
	cluster.processes["main-1"].serve, cluster.processes["main-2"].serve = intact.serve, intact.serve
	// After its first digests, the address of the damaged main-3 leads to main-2.
	moved, digestRequestCount := cluster.processes["main-3"], 0
	moved.serve = func(request *http.Request) (int, any, error) {
		if request.URL.Path == PathDigests {
			digestRequestCount++
		}
		if digestRequestCount > 1 {
			moved.Name = "main-2"
			return intact.serve(request)
		}
		return fakeLog{end: intact.end, damagedAt: 5}.serve(request)
	}
	report, err := cluster.newClient().Verify(t.Context(), VerifyOptions{})
	if err != nil {
		t.Fatal(err)
	}
	expectEqual(t, "complete", false, report.Complete)
	expectContains(t, report.Replicas[2].Error, "main-2 answers at "+getAddress("main-3"))
}
