package topology

import (
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/version"
)

const (
	// MaxArchiveRanges bounds Archive.Suspected, and the ranges of one change of the archive.
	MaxArchiveRanges = 32
	// MaxReleasedRanges bounds Archive.Released.
	MaxReleasedRanges = 2 * MaxArchiveRanges
)

// ArchiveRelease ends the archive's hold on the log before Offset, and gives up whatever it lacks of Ranges.
type ArchiveRelease struct {
	Offset ids.Offset   `json:"offset"`
	Ranges ids.RangeSet `json:"ranges,omitempty"`
	// InitialOffset is that of Archive.
	InitialOffset *ids.Offset `json:"-"`
}

// ReleaseBasis identifies the log and the archive that the ranges of a release refer to.
// An override reuses offsets, and another archive lacks other log.
type ReleaseBasis struct {
	ForcedTerm ids.Term  `json:"forced_term,omitempty"`
	Generation ids.Epoch `json:"generation,omitempty"`
}

// GetReleaseBasis returns the basis of a release that is computed in c.
func (c *Configuration) GetReleaseBasis() ReleaseBasis {
	return ReleaseBasis{ForcedTerm: c.ForcedTerm, Generation: c.Archive.Generation}
}

// GetRelease returns the releases that the store may have no record of.
func (a *Archive) GetRelease() ArchiveRelease {
	return ArchiveRelease{a.StartOffset, a.Released, a.InitialOffset}
}

// IsGivenUp is false for the gap that only stands for the log before the archive's start.
func (r ArchiveRelease) IsGivenUp(gap ids.Range) bool {
	return gap.First.Position > 0 || r.InitialOffset != nil && gap.End.Offset > *r.InitialOffset
}

// SelectGaps returns the part of holes, which is log that the archive lacks, that is given up. Any other is a loss.
func (r ArchiveRelease) SelectGaps(holes ids.RangeSet) ids.RangeSet {
	// The nodes also release the segments without a record that follow Offset.
	empty := slices.DeleteFunc(holes.Subtract(r.Ranges), func(hole ids.Range) bool { return r.Offset == 0 || hole.First.Offset != r.Offset })
	empty = empty.Subtract(empty.SelectRecords())
	return slices.DeleteFunc(holes.Intersect(r.Ranges).Union(empty), func(hole ids.Range) bool { return hole.End.Offset > r.Offset })
}

func checkArchiveRanges(ranges ids.RangeSet) error {
	if len(ranges) > MaxArchiveRanges {
		return Refuse("the change has %d ranges, expected at most %d", len(ranges), MaxArchiveRanges)
	}
	return nil
}

func confirmArchive(c *Configuration, change Change) error {
	if c.Policy.Archive.URL == "" || c.Archive.ID != "" || change.Value == "" {
		return Refuse("no archive awaits its identity")
	}
	if c.Archive.ID = ArchiveID(change.Value); c.NeedsPlaintextEnd() {
		c.Archive.PlaintextEnd = change.PlaintextEnd
	}
	return c.releaseArchive(change)
}

func skipArchive(c *View, change Change) error {
	previous := c.Archive
	switch {
	case c.Policy.Archive.URL == "":
		return Refuse("the cluster has no archive: archive_url is not set")
	case change.Kind == KindDropArchiveHold && !c.Policy.Archive.AllowsGap:
		return Refuse("archive_on_full is refuse, so only an operator may release the archive's hold")
	case change.ReleaseBasis != nil && change.ReleaseBasis.ForcedTerm != c.ForcedTerm:
		return Refuse("the release was planned before the override of term %d, so its offsets may name other records; run the command again",
			c.ForcedTerm)
	case change.ReleaseBasis != nil && change.ReleaseBasis.Generation != c.Archive.Generation:
		return Refuse("the release was planned before epoch %d changed archive_url; run the command again", c.Archive.Generation)
	}
	if err := c.releaseArchive(change); err != nil {
		return err
	}
	if next := &c.Archive; next.StartOffset == previous.StartOffset && slices.Equal(next.Released, previous.Released) &&
		slices.Equal(next.Suspected, previous.Suspected) {
		return ErrAlreadyDone
	}
	if previous.InitialOffset == nil && version.GateArchiveInitialOffset.IsOpen(c.GetActiveVersion()) {
		c.Archive.InitialOffset = new(previous.StartOffset)
	}
	return nil
}

func (c *Configuration) releaseArchive(change Change) error {
	a := &c.Archive
	a.StartOffset, a.ReleaseEpoch = max(a.StartOffset, change.Offset), c.Epoch+1
	a.Released = a.Released.Union(ids.NewRangeSet(change.Lost...))
	a.Suspected = a.Suspected.Subtract(a.Released)
	if len(a.Released) > MaxReleasedRanges {
		return Refuse("%d released ranges would await their records in the store, expected at most %d; repair the store first",
			len(a.Released), MaxReleasedRanges)
	}
	return checkArchiveRanges(change.Lost)
}

func settleArchiveRelease(c *Configuration, change Change) error {
	if c.Archive.Released = c.Archive.Released.Subtract(ids.NewRangeSet(change.Ranges...)); len(c.Archive.Released) > MaxReleasedRanges {
		return Refuse("%d released ranges would remain, expected at most %d", len(c.Archive.Released), MaxReleasedRanges)
	}
	return checkArchiveRanges(change.Ranges)
}

func setArchiveSuspects(c *Configuration, change Change) error {
	if c.Archive.ID == "" {
		return Refuse("the cluster has no archive with an identity")
	}
	c.Archive.Suspected, c.Archive.IsSuspectedMerged = ids.NewRangeSet(change.Ranges...), change.IsMerged
	return checkArchiveRanges(change.Ranges)
}

// truncate is for an override, after which the positions from end on hold other records.
func (a *Archive) truncate(end ids.Point) {
	reused := ids.NewSuffix(end)
	a.StartOffset, a.Released, a.Suspected = min(a.StartOffset, end.Offset), a.Released.Subtract(reused), a.Suspected.Subtract(reused)
	if a.InitialOffset != nil {
		a.InitialOffset = new(min(*a.InitialOffset, end.Offset))
	}
}
