package backfill

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/backoff"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

var (
	// transferTimeouts is for how long a transfer may receive nothing, by its source's count of timeouts.
	transferTimeouts = backoff.Policy{Min: 5 * time.Second, Max: 5 * time.Minute}
	retryDelays      = backoff.Policy{Min: 100 * time.Millisecond, Max: transferTimeouts.Min}

	errTimeout        = errors.New("timeout")
	errAwaitsImporter = errors.New("it waits for a member of its site that copies the range")
)

// Distance orders sources, nearest first. The commit set's disks and links are the last to be loaded.
type Distance int

const (
	distanceLocal Distance = iota
	distanceLocalSync
	distanceArchive
	distanceRemote
	distanceRemoteSync
	distancePrimary
)

// Source is a member, or the archive, that can supply Ranges.
type Source struct {
	wire.Endpoint
	Member   ids.MemberID
	Distance Distance
	IsLocal  bool
	Ranges   ids.RangeSet
	// Tail starts the log that it is about to offer too, or is unbounded.
	Tail ids.Point
}

// GetReadable returns the log that the source can serve to a reader.
func (s *Source) GetReadable() ids.RangeSet { return s.Ranges.Union(ids.NewSuffix(s.Tail)) }

// NewSource describes holder for a node in site. It returns false unless that is a member or the archive.
func NewSource(configuration *topology.Configuration, site string, holder ids.MemberID, ranges ids.RangeSet) (Source, bool) {
	source := Source{Endpoint: wire.Endpoint{Name: "archive"}, Member: holder, Distance: distanceArchive, Ranges: ranges, Tail: ids.UnboundedPoint}
	member := configuration.FindMember(holder)
	if member == nil {
		return source, holder == topology.ArchiveHolder
	}
	source.Endpoint, source.IsLocal = wire.Endpoint{Name: member.Name, Address: member.Address}, member.Site == site
	if source.Distance = distanceRemote; source.IsLocal {
		source.Distance = distanceLocal
	}
	if holder == configuration.Primary().Member {
		source.Distance = distancePrimary
	} else if configuration.IsInCommitSet(holder) {
		source.Distance++
	}
	return source, true
}

// Importer is another member of this site that copies Range, or is ready to.
type Importer struct {
	Name   string
	Member ids.MemberID
	Range  ids.Range
	// HasBegun is true while it copies from another site.
	HasBegun bool
}

// failure describes the consecutive failures of one source.
type failure struct {
	count, timeoutCount int
	failedAt, retryAt   time.Time
	cause               error
}

func isWaitingForPeer(err error) bool { return errors.Is(err, errAwaitsImporter) }

// selectSource returns the nearest and least busy source of the log at from, and the position at
// which its range ends or that of a nearer one starts.
func (q *queue) selectSource(now time.Time, from ids.Position, running []*Transfer) (best *Source, end ids.Position, err error) {
	countTransfers := func(source *Source) int {
		return len(slices.DeleteFunc(slices.Clone(running), func(transfer *Transfer) bool { return transfer.Source.Member != source.Member }))
	}
	// One that has timed out is the last resort. Otherwise silent sources would take turns at the head, and keep the others from it.
	getDemotionEnd := func(source *Source) time.Time {
		if last := q.failures[source.Member]; now.Before(last.retryAt) {
			return last.retryAt
		}
		return now
	}
	position, maxDistance := q.orient(from, from+1).First.Position, distancePrimary
	err = fmt.Errorf("no reachable holder has position %d", position)
	for index := range q.need.Sources {
		source := &q.need.Sources[index]
		if _, found := source.Ranges.Find(position); !found {
			continue
		}
		if last := q.failures[source.Member]; now.Before(last.retryAt) && !errors.Is(last.cause, errTimeout) {
			if err = fmt.Errorf("the copy from %s failed: %w", source.Name, last.cause); last.count == 1 {
				maxDistance = min(maxDistance, source.Distance) // One refusal does not justify a farther source.
			}
		} else if best == nil || cmp.Or(getDemotionEnd(source).Compare(getDemotionEnd(best)),
			cmp.Compare(source.Distance, best.Distance), cmp.Compare(countTransfers(source), countTransfers(best))) < 0 {
			best = source
		}
	}
	if best == nil || best.Distance > maxDistance {
		return nil, 0, err
	}
	own, _ := best.Ranges.Find(position)
	end = q.orient(own.First.Position, own.End.Position).End.Position
	for _, nearer := range q.need.Sources {
		if nearer.Distance <= distanceLocalSync && best.Distance > distanceLocalSync && nearer.Tail.Position <= position {
			return nil, 0, fmt.Errorf("%w, %s", errAwaitsImporter, nearer.Name) // It is about to flush that segment.
		}
		for _, stored := range nearer.Ranges {
			if start := q.orient(stored.First.Position, stored.End.Position).First.Position; nearer.Distance < best.Distance && start > from {
				end = min(end, start)
			}
		}
	}
	if importer := q.findImporter(from); best.Distance > distanceArchive && importer != "" {
		return nil, 0, fmt.Errorf("%w, %s", errAwaitsImporter, importer)
	}
	return best, end, nil
}

// findImporter names the member that brings the log at from into this site, unless that is
// this node. Whoever has begun goes on, and otherwise the lowest ID begins.
func (q *queue) findImporter(from ids.Position) string {
	hasBegun := q.isImporting()
	for _, peer := range q.need.Importers {
		hasPriority := peer.HasBegun && !hasBegun || peer.HasBegun == hasBegun && peer.Member < q.need.Request.Member
		if hasPriority && q.orient(peer.Range.First.Position, peer.Range.End.Position).Contains(from) {
			return peer.Name
		}
	}
	return ""
}

func (q *queue) isImporting() bool {
	return slices.ContainsFunc(q.transfers, func(transfer *Transfer) bool { return !transfer.Source.IsLocal })
}

func (q *queue) getTimeout(transfer *Transfer) time.Duration {
	return transferTimeouts.GetDelay(q.failures[transfer.Source.Member].timeoutCount)
}

func (q *queue) predatesTimeout(transfer *Transfer) bool {
	last := q.failures[transfer.Source.Member]
	return errors.Is(last.cause, errTimeout) && transfer.startedAt.Before(last.failedAt)
}

// recordFailure counts the failures of transfers that ran together as one.
func (q *queue) recordFailure(now time.Time, transfer *Transfer, err error) {
	last := q.failures[transfer.Source.Member]
	if transfer.startedAt.Before(last.failedAt) {
		return
	}
	delay := retryDelays.GetDelay(last.count)
	if errors.Is(err, errTimeout) {
		last.timeoutCount++
		delay = transferTimeouts.GetDelay(last.timeoutCount)
	}
	if q.failures == nil {
		q.failures = map[ids.MemberID]failure{}
	}
	q.failures[transfer.Source.Member] = failure{last.count + 1, last.timeoutCount, now, now.Add(delay), err}
	if q.reportFailure != nil {
		q.reportFailure(&transfer.Source, err)
	}
}

func (q *queue) recordSuccess(transfer *Transfer) {
	if !transfer.startedAt.Before(q.failures[transfer.Source.Member].failedAt) {
		delete(q.failures, transfer.Source.Member)
	}
}
