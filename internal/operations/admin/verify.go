package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// MaxDigestRanges bounds the ranges of one request to PathDigests.
	MaxDigestRanges = 128
	// DefaultBusyRate is the rate, in bytes a second, at which a node rereads a
	// log that is being written.
	DefaultBusyRate = 32 << 20
	// digestRequestBytes is the log that one request covers, unless a single
	// segment is larger. It sets the granularity of progress.
	digestRequestBytes = 64 << 20
	digestTimeout      = time.Minute
)

// SegmentList is the response of PathSegments: a node's saved, durable log.
type SegmentList struct {
	// Starts holds the start of each segment that begins before End.
	Starts []ids.Point `json:"starts"`
	End    ids.Point   `json:"end"`
	// Gaps holds what the node lacks after each of its detached ranges.
	Gaps []ids.Range `json:"gaps,omitempty"`
}

// Digest is the result of rereading one range of a node's log from disk.
type Digest struct {
	// Checksum is that of the range's last batch, which is chained to all
	// earlier ones. It is valid unless Released or Damage is set.
	Checksum record.Checksum `json:"checksum"`
	Released bool            `json:"released,omitempty"`
	// Damage says why the range is not a valid sequence of whole batches.
	Damage string `json:"damage,omitempty"`
	// Misaligned is set if the range starts inside an intact batch.
	Misaligned bool `json:"misaligned,omitempty"`
}

// DigestList is the response of PathDigests.
type DigestList struct {
	Digests []Digest `json:"digests"`
}

// VerifyOptions configures Verify. The zero value is valid.
type VerifyOptions struct {
	// BusyRate, if positive, replaces DefaultBusyRate.
	BusyRate int64
	// ReportProgress is called, concurrently, with sums over all replicas.
	ReportProgress func(doneBytes, totalBytes int64, elapsed time.Duration)
}

// VerifyReport is the result of Verify.
type VerifyReport struct {
	// Identical is true if Differences is empty.
	Identical bool `json:"identical"`
	// Complete is true if every member was read.
	Complete    bool            `json:"complete"`
	Replicas    []ReplicaReport `json:"replicas"`
	Differences []Difference    `json:"differences"`
	// Lost holds the damage in log that is recorded as lost. It counts as a gap, since nothing can repair it.
	Lost []Difference `json:"lost,omitempty"`
	// Archive is for the result of VerifyArchive.
	Archive *ArchiveVerification `json:"archive,omitempty"`
}

// ReplicaReport says how much of one member's log was read.
type ReplicaReport struct {
	Name  string    `json:"name"`
	First ids.Point `json:"first"`
	End   ids.Point `json:"end"`
	// Gaps holds the ranges between First and End that the member does not store.
	Gaps []ids.Range `json:"gaps,omitempty"`
	// ReadBytes passed their checksums. ComparedBytes of them were also read
	// on another replica, and ReleasedBytes more were released meanwhile.
	ReadBytes     int64 `json:"read_bytes"`
	ComparedBytes int64 `json:"compared_bytes"`
	ReleasedBytes int64 `json:"released_bytes"`
	// Error says why the member was not read to its end.
	Error string `json:"error,omitempty"`
}

// Difference is a range in which one replica is damaged or differs from the rest.
type Difference struct {
	Name   string    `json:"name"`
	From   ids.Point `json:"from"`
	To     ids.Point `json:"to"`
	Reason string    `json:"reason"`
}

// replica is one member during a verification. digests is newest first: element i
// covers the range that ends at boundary endIndex-i.
type replica struct {
	ReplicaReport
	endpoint wire.Endpoint
	starts   []ids.Point
	endIndex int
	digests  []Digest
	// conflict is set if the batch boundaries are not those of the majority.
	conflict *Difference
}

// Verify makes every reachable member reread its saved log from disk, in
// parallel, and compares the checksums. It covers the log that was saved when it
// began, less what is released while it runs.
func (c *Client) Verify(ctx context.Context, options VerifyOptions) (*VerifyReport, error) {
	status, err := c.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	replicas := make([]*replica, len(status.Members))
	for index, member := range status.Members {
		replicas[index] = &replica{ReplicaReport: ReplicaReport{Name: member.Name}, endpoint: wire.Endpoint{Name: member.Name, Address: member.Address}}
		if !member.Reachable {
			replicas[index].Error = member.Detail
		}
	}
	runOnReplicas(replicas, func(target *replica) error { return c.fetchSegments(ctx, target) })

	// A replica of another log contributes boundaries at which the others cannot
	// be read, so they are read again without it.
	for compared := replicas; ; {
		boundaries := c.fetchAllDigests(ctx, compared, options)
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		if !markConflicts(compared, boundaries) {
			return compareReplicas(replicas, boundaries, status.Configuration.GetAbandonedRanges()), nil
		}
		for _, target := range compared {
			target.digests = nil
		}
		compared = slices.DeleteFunc(slices.Clone(compared), func(target *replica) bool { return target.conflict != nil })
	}
}

// fetchAllDigests returns the boundaries of the ranges that it requested.
func (c *Client) fetchAllDigests(ctx context.Context, replicas []*replica, options VerifyOptions) []ids.Point {
	boundaries, totalBytes := listBoundaries(replicas)
	var doneBytes atomic.Int64
	started := time.Now()
	runOnReplicas(replicas, func(target *replica) error {
		return c.fetchDigests(ctx, target, boundaries, cmp.Or(options.BusyRate, DefaultBusyRate), func(byteCount int64) {
			if done := doneBytes.Add(byteCount); options.ReportProgress != nil {
				options.ReportProgress(done, totalBytes, time.Since(started))
			}
		})
	})
	return boundaries
}

// markConflicts marks the minority at the first boundary that is inside a batch
// of some replica, and reports whether there is one. A tie goes to the earliest
// replica.
func markConflicts(replicas []*replica, boundaries []ids.Point) bool {
	for index, boundary := range boundaries {
		var sides [2][]*replica // The replicas with a boundary here, and those without.
		for _, target := range replicas {
			if digest := target.findDigest(index); digest != nil && digest.Misaligned {
				sides[1] = append(sides[1], target)
			} else if digest != nil && !digest.Released || len(target.starts) > 0 && target.End.Position == boundary.Position {
				sides[0] = append(sides[0], target)
			}
		}
		if len(sides[0]) == 0 || len(sides[1]) == 0 {
			continue
		}
		minority, majority := sides[0], sides[1]
		if cmp.Or(len(minority)-len(majority), slices.Index(replicas, majority[0])-slices.Index(replicas, minority[0])) > 0 {
			minority, majority = majority, minority
		}
		var names []string
		for _, target := range majority {
			names = append(names, target.Name)
		}
		reason := fmt.Sprintf("another log: its batch boundaries at position %d are not those of %s", boundary.Position, formatNames(names))
		for _, target := range minority {
			target.conflict = &Difference{Name: target.Name, From: target.First, To: target.End, Reason: reason}
		}
		return true
	}
	return false
}

// runOnReplicas runs step in parallel on the replicas that have not failed.
func runOnReplicas(replicas []*replica, step func(*replica) error) {
	var group sync.WaitGroup
	for _, target := range replicas {
		if target.Error == "" {
			group.Go(func() {
				if err := step(target); err != nil {
					target.Error = err.Error()
				}
			})
		}
	}
	group.Wait()
}

func (c *Client) fetchSegments(ctx context.Context, target *replica) error {
	var list SegmentList
	if err := c.callProcess(ctx, requestTimeout, target.endpoint, c.getLogPath(PathSegments), nil, &list); err != nil {
		return err
	}
	if len(list.Starts) > 0 {
		target.starts, target.First, target.End, target.Gaps = list.Starts, list.Starts[0], list.End, list.Gaps
	}
	return nil
}

// listBoundaries returns every segment start and the end of every range. Each is a
// batch boundary in every intact replica that covers it, so replicas of
// different lengths are compared up to the last byte of the shorter one.
func listBoundaries(replicas []*replica) (boundaries []ids.Point, totalBytes int64) {
	points := map[ids.Position]ids.Point{}
	for _, target := range replicas {
		for _, start := range target.starts {
			points[start.Position] = start
		}
		for _, gap := range target.Gaps {
			points[gap.First.Position] = gap.First
		}
		if len(target.starts) > 0 {
			points[target.End.Position] = target.End
		}
		totalBytes += int64(target.End.Position - target.First.Position)
	}
	for _, point := range points {
		boundaries = append(boundaries, point)
	}
	slices.SortFunc(boundaries, comparePositions)
	return boundaries, totalBytes
}

func comparePositions(left, right ids.Point) int { return cmp.Compare(left.Position, right.Position) }

// fetchDigests reads the newest log first. A paced reader that started at the
// oldest would trail the release of a busy log, and verify almost nothing.
func (c *Client) fetchDigests(ctx context.Context, target *replica, boundaries []ids.Point, busyRate int64, advance func(int64)) error {
	firstIndex, _ := slices.BinarySearchFunc(boundaries, target.First, comparePositions)
	target.endIndex, _ = slices.BinarySearchFunc(boundaries, target.End, comparePositions)
	for to := target.endIndex; to > firstIndex; {
		from := to - 1
		for from > max(firstIndex, to-MaxDigestRanges) && boundaries[to].Position-boundaries[from].Position < digestRequestBytes {
			from--
		}
		digests, err := c.requestDigests(ctx, target.endpoint, boundaries[from:to+1], busyRate)
		if err != nil {
			return err
		}
		slices.Reverse(digests)
		target.digests = append(target.digests, digests...)
		advance(int64(boundaries[to].Position - boundaries[from].Position))
		to = from
	}
	return nil
}

func (c *Client) requestDigests(ctx context.Context, endpoint wire.Endpoint, boundaries []ids.Point, busyRate int64) ([]Digest, error) {
	positions := make([]string, len(boundaries))
	for index, point := range boundaries {
		positions[index] = strconv.FormatUint(uint64(point.Position), 10)
	}
	path := c.getLogPath(fmt.Sprintf("%s?positions=%s&busy_rate=%d", PathDigests, strings.Join(positions, ","), busyRate))
	pacedSeconds := int64(boundaries[len(boundaries)-1].Position-boundaries[0].Position) / busyRate
	var list DigestList
	if err := c.callProcess(ctx, digestTimeout+2*time.Duration(pacedSeconds)*time.Second, endpoint, path, nil, &list); err != nil {
		return nil, err
	}
	if len(list.Digests) != len(boundaries)-1 {
		return nil, fmt.Errorf("received %d digests for %d ranges", len(list.Digests), len(boundaries)-1)
	}
	return list.Digests, nil
}

// findDigest returns the digest of the range that starts at a boundary, or nil.
func (r *replica) findDigest(boundaryIndex int) *Digest {
	if index := r.endIndex - 1 - boundaryIndex; index >= 0 && index < len(r.digests) {
		return &r.digests[index]
	}
	return nil
}

func compareReplicas(replicas []*replica, boundaries []ids.Point, lost ids.RangeSet) *VerifyReport {
	report := &VerifyReport{Complete: true, Differences: []Difference{}}
	// lastDifference finds the entry to extend: a chained checksum that differs
	// once differs in every later range.
	lastDifference := map[string]int{}
	for index := range len(boundaries) - 1 {
		for _, difference := range compareRange(replicas, index, boundaries[index], boundaries[index+1]) {
			isIntact := func(other *replica) bool {
				digest := other.findDigest(index)
				return digest != nil && !digest.Released && digest.Damage == ""
			}
			if _, isLost := lost.Find(difference.To.Position - 1); isLost && !slices.ContainsFunc(replicas, isIntact) {
				report.Lost = append(report.Lost, difference)
				continue
			}
			if last, found := lastDifference[difference.Name]; found && report.Differences[last].To == difference.From {
				report.Differences[last].To = difference.To
				continue
			}
			lastDifference[difference.Name] = len(report.Differences)
			report.Differences = append(report.Differences, difference)
		}
	}
	for _, target := range replicas {
		if target.conflict != nil {
			report.Differences = append(report.Differences, *target.conflict)
		}
		report.Replicas = append(report.Replicas, target.ReplicaReport)
		report.Complete = report.Complete && target.Error == ""
	}
	report.Identical = len(report.Differences) == 0
	return report
}

// compareRange updates the byte counts of the replicas, and returns those that
// are damaged or in the minority. A tie goes to the earliest replica, and the
// primary is first.
func compareRange(replicas []*replica, index int, from, to ids.Point) []Difference {
	var differences []Difference
	var intact []*replica
	byteCount := int64(to.Position - from.Position)
	namesByChecksum := map[record.Checksum][]string{}
	for _, target := range replicas {
		switch digest := target.findDigest(index); {
		case digest == nil:
		case digest.Released:
			if !slices.ContainsFunc(target.Gaps, func(gap ids.Range) bool { return gap.Contains(from.Position) }) {
				target.ReleasedBytes += byteCount
			}
		case digest.Damage != "":
			differences = append(differences, Difference{Name: target.Name, From: from, To: to, Reason: digest.Damage})
		default:
			target.ReadBytes += byteCount
			intact = append(intact, target)
			namesByChecksum[digest.Checksum] = append(namesByChecksum[digest.Checksum], target.Name)
		}
	}
	if len(intact) < 2 {
		return differences
	}
	expected := slices.MaxFunc(intact, func(left, right *replica) int {
		return len(namesByChecksum[left.findDigest(index).Checksum]) - len(namesByChecksum[right.findDigest(index).Checksum])
	}).findDigest(index).Checksum
	for _, target := range intact {
		target.ComparedBytes += byteCount
		if actual := target.findDigest(index).Checksum; actual != expected {
			reason := fmt.Sprintf("checksum %08x, but %08x on %s", actual, expected, formatNames(namesByChecksum[expected]))
			differences = append(differences, Difference{Name: target.Name, From: from, To: to, Reason: reason})
		}
	}
	return differences
}
