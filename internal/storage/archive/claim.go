package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
)

// startNameFormat has the complements of the fields of a start, so that the newest sorts first.
// The last field is unused since version 4.
const startNameFormat = "%016x-%016x-%016x-%016x.json"

var gapNamePattern = regexp.MustCompile(`^[0-9a-f]{16}(-[0-9a-f]{16}){1,2}(-[0-9a-f]{2})?\.json$`)

// cancellationNamePattern matches the key of a Gap.getCancellationName.
var cancellationNamePattern = regexp.MustCompile(`^[0-9a-f]{16}(-[0-9a-f]{16}){3}\.canceled\.json$`)

// Claim is the log that an archive should have. It tells log that was given up from log that is lost.
type Claim struct {
	// Expired is the end of the log that archive_age has given up.
	Expired ids.Point
	Gaps    []Gap
}

// Gap records that the log from From to To was given up by `archive release` or archive_on_full.
type Gap struct {
	From       ids.Point `json:"from"`
	To         ids.Point `json:"to"`
	RecordedAt time.Time `json:"recorded_at"`
	// Term wrote the batch that starts at To.
	Term ids.Term `json:"term"`
	// CopyNumber is positive if the record was stored again beside an unreadable one.
	CopyNumber int `json:"copy_number,omitempty"`
}

func (g *Gap) getRanges() ids.RangeSet { return ids.NewRangeSet(ids.Range{First: g.From, End: g.To}) }

// GetRanges returns the claimed log, which has no end.
func (c *Claim) GetRanges() ids.RangeSet {
	claimed := ids.NewSuffix(c.Expired)
	for _, gap := range c.Gaps {
		claimed = claimed.Subtract(gap.getRanges())
	}
	return claimed
}

// start is all in the key of its object. Between two overrides, its fields only grow.
type start struct {
	forcedTerm ids.Term
	expired    ids.Point
}

func (s start) getKey(l *Log) string {
	const highest = math.MaxUint64
	return l.getDirectory() + "/starts/" + fmt.Sprintf(startNameFormat,
		highest-uint64(s.forcedTerm), highest-uint64(s.expired.Offset), highest-uint64(s.expired.Position), uint64(highest))
}

func (l *Log) findNewestStart(ctx context.Context, cluster ids.ClusterID) (newest start, isFound bool, err error) {
	for fields, err := range listDocuments(ctx, l.archive.store, getLogDirectory(cluster, l.archive.Log)+"/starts", startNameFormat) {
		expired := ids.Point{Offset: ids.Offset(^fields[1]), Position: ids.Position(^fields[2])}
		return start{ids.Term(^fields[0]), expired}, err == nil, err
	}
	return start{}, false, nil
}

// carryStart returns what stored says of the log that the override of forcedTerm has kept.
func (l *Log) carryStart(stored start, forcedTerm ids.Term) start {
	index := slices.IndexFunc(l.terms, func(term record.TermStart) bool { return term.Term >= forcedTerm })
	if stored.forcedTerm >= forcedTerm || index < 0 {
		return stored
	}
	fork := l.terms[index].Start
	if fork.Position < stored.expired.Position {
		stored.expired = fork
	}
	return start{forcedTerm, stored.expired}
}

// ReadClaim returns the claim that the store records.
func (l *Log) ReadClaim(ctx context.Context) (claim Claim, err error) {
	newest, isFound, err := l.findNewestStart(ctx, l.archive.Cluster)
	if claim.Expired = newest.expired; err == nil && !isFound {
		claim.Expired, err = l.findFirstPoint(ctx)
	}
	if err == nil {
		claim.Expired, err = l.skipAncestorExpiry(ctx, claim.Expired, nil)
	}
	if err != nil {
		return Claim{}, err
	}
	claim.Gaps, _, err = l.listGaps(ctx)
	return claim, err
}

// findAncestorExpiry returns the end of the inherited log that has expired, by the latest ancestor that has a record of it.
func (l *Log) findAncestorExpiry(ctx context.Context) (expired ids.Point, isFound bool, err error) {
	owners := l.listOwners()
	for _, ancestor := range slices.Backward(owners[:len(owners)-1]) {
		if newest, isFound, err := l.findNewestStart(ctx, ancestor.Cluster); err != nil {
			return expired, false, err
		} else if newest.expired.Position > ancestor.End.Position {
			return ancestor.End, true, nil
		} else if isFound {
			return newest.expired, true, nil
		}
	}
	return expired, false, nil
}

// skipAncestorExpiry raises expired past the log that a live ancestor has expired before this cluster copied it.
// uncopied, which may be nil, is log that is known to have had no copy.
func (l *Log) skipAncestorExpiry(ctx context.Context, expired ids.Point, uncopied ids.RangeSet) (ids.Point, error) {
	inherited, _, err := l.findAncestorExpiry(ctx)
	if err != nil || inherited.Position <= expired.Position {
		return expired, err
	}
	next, err := l.findAfter(ctx, inherited) // Objects are copied oldest first.
	if err == nil && (next != nil && l.isInherited(next) || len(uncopied.Intersect(ids.RangeSet{{First: expired, End: inherited}})) > 0) {
		return inherited, nil
	}
	return expired, err
}

// findFirstPoint returns where an archive without a record of its start begins: at that of an ancestor, at its first object, or at the zero Point.
func (l *Log) findFirstPoint(ctx context.Context) (ids.Point, error) {
	if expired, isFound, err := l.findAncestorExpiry(ctx); isFound || err != nil {
		return expired, err
	}
	for first, err := range l.listAfter(ctx, ids.Point{}) {
		return first.Start, err
	}
	return ids.Point{}, nil
}

// listGaps returns the gaps of the branch, and the names of all cancellations. Without its record, a gap counts as lost log.
func (l *Log) listGaps(ctx context.Context) (gaps []Gap, cancellations []string, err error) {
	for _, owner := range l.listOwners() {
		directory := getLogDirectory(owner.Cluster, l.archive.Log) + "/gaps"
		for entry, err := range listEntries(ctx, l.archive.store, directory, "") {
			var gap Gap
			if name := strings.TrimPrefix(entry.Key, directory+"/"); err == nil && gapNamePattern.MatchString(name) {
				err = readDocument(ctx, l.archive.store, entry.Key, &gap)
			} else if cancellationNamePattern.MatchString(name) {
				cancellations = append(cancellations, name)
			}
			if err != nil && !isUnreadable(err) {
				return nil, nil, err
			}
			if err == nil && gap.To.Position > 0 && gap.To.Offset < owner.End.Offset && l.terms.FindTermBefore(gap.To.Position+1) == gap.Term {
				gaps = append(gaps, gap)
			}
		}
	}
	return removeCanceledGaps(gaps, cancellations), cancellations, nil
}

func removeCanceledGaps(gaps []Gap, cancellations []string) []Gap {
	return slices.DeleteFunc(gaps, func(gap Gap) bool { return slices.Contains(cancellations, gap.getCancellationName()) })
}

// getCancellationName names the document that stands for the deletion of every copy of the record, also of an
// ancestor's. It has RecordedAt, so that it does not apply to a later release of the same log.
func (g *Gap) getCancellationName() string {
	return fmt.Sprintf("%016x-%016x-%016x-%016x.canceled.json", g.To.Offset, g.Term, g.From.Offset, uint64(g.RecordedAt.UnixNano()))
}

func (l *Log) cancelGap(ctx context.Context, gap Gap) error {
	return ignoreExisting(writeVersionedDocument(ctx, l.archive.store, l.getDirectory()+"/gaps/"+gap.getCancellationName(), cancellationFormatVersion, struct{}{}))
}

func (g *Gap) getKey(l *Log) string {
	name := fmt.Sprintf("%s/gaps/%016x-%016x-%016x", l.getDirectory(), g.To.Offset, g.Term, g.From.Offset)
	if g.CopyNumber > 0 {
		name += fmt.Sprintf("-%02x", g.CopyNumber)
	}
	return name + ".json"
}

// writeGap uses the first key that has no unreadable object, and no record in cancellations. If there is none, the gap counts as lost log, and uploads go on.
func (l *Log) writeGap(ctx context.Context, gap Gap, cancellations []string) error {
	for gap.CopyNumber = 0; gap.CopyNumber <= maxCopyNumber; gap.CopyNumber++ {
		if err := writeDocument(ctx, l.archive.store, gap.getKey(l), gap); !errors.Is(err, ErrExists) {
			return err
		}
		var stored Gap
		err := readDocument(ctx, l.archive.store, gap.getKey(l), &stored)
		// Two gaps have one key if they differ only in segments without a record.
		isOther := err == nil && (slices.Contains(cancellations, stored.getCancellationName()) || stored.From != gap.From || stored.To != gap.To)
		if !isOther && !isUnreadable(err) {
			return err
		}
	}
	return nil
}

// FindFirstClaimed returns the lowest offset, from minOffset on, that an object has or should have. It skips
// an ancestor's objects once their log has expired, since they outlast this cluster's later ones.
func (l *Log) FindFirstClaimed(ctx context.Context, minOffset ids.Offset) (ids.Offset, error) {
	claim, err := l.ReadClaim(ctx)
	if err != nil {
		return 0, err
	}
	first := ids.UnboundedOffset
	for segment, err := range l.ListSegments(ctx, minOffset) {
		if err != nil {
			return 0, err
		} else if !l.isInherited(&segment) || segment.End.Position > claim.Expired.Position {
			first = max(segment.Start.Offset, minOffset)
			break
		}
	}
	for _, claimed := range claim.GetRanges() {
		if claimed.End.Offset > minOffset {
			return min(first, max(claimed.First.Offset, minOffset)), nil
		}
	}
	return first, nil
}
