package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// Snapshot is the newest branch of an archived log at one moment, for a reader without a cluster.
type Snapshot struct {
	*Log
	Entry  CatalogEntry
	Branch Branch
	// First is the first offset that an object has. There may be holes before Last.
	First ids.Offset
	Last  Segment
	// Others holds this log in the other clusters of the store, if its cluster was not named, and otherwise in its ancestors.
	Others []*Snapshot
}

// Selector names an archived log. Its zero value means ids.DefaultLog of the cluster whose log is plainly the main line.
type Selector struct {
	Cluster ids.ClusterID
	Name    string
	// ID, unless it is 0, is that of the log. Name, unless it is empty, must then agree with the catalog.
	ID ids.LogID
}

// OpenSnapshot finds the ends of a log in the store at url.
func OpenSnapshot(ctx context.Context, url string, options StoreOptions, selector Selector) (*Snapshot, error) {
	store, err := OpenStore(url, options)
	if err != nil {
		return nil, err
	}
	snapshot, err := ReadSnapshot(ctx, store, selector)
	if err != nil {
		return nil, fmt.Errorf("open the archive at %s: %w", url, err)
	}
	return snapshot, nil
}

// ReadSnapshot is OpenSnapshot for a store that is open.
func ReadSnapshot(ctx context.Context, store Store, selector Selector) (*Snapshot, error) {
	log, err := resolveLog(ctx, store, selector)
	if err != nil {
		return nil, err
	}
	chosen, err := chooseCluster(ctx, store, selector.Cluster, selectOneLog(log))
	if err != nil {
		return nil, err
	}
	s := chosen.Logs[0]
	if selector.Name != "" && s.Entry.Name != "" && selector.Name != s.Entry.Name {
		return nil, fmt.Errorf("the log with ID %d is named %s, not %s", log, s.Entry.Name, selector.Name)
	}
	if err := s.checkHasSegment(); err != nil {
		return nil, fmt.Errorf("%w; 'epochlog archive list URL' names the logs there", err)
	}
	if err := s.CheckEncryption(); err != nil {
		return nil, err
	}
	return s, nil
}

var errNoSegment = errors.New("has archived no segment")

// HasSegment reports whether Last is set.
func (s *Snapshot) HasSegment() bool { return s.Last.Key != "" }

// GetEndTime returns the time of Last, or the zero value.
func (s *Snapshot) GetEndTime() time.Time {
	if !s.HasSegment() {
		return time.Time{}
	}
	return time.Unix(0, s.Last.UnixNano).UTC()
}

func (s *Snapshot) checkHasSegment() error {
	if s.HasSegment() {
		return nil
	}
	return fmt.Errorf("cluster %s %w yet of %s", s.GetCluster(), errNoSegment, s.Entry.FormatLog())
}

// readLogSnapshot finds the ends of one log, and needs only its segments. The result may have none.
func readLogSnapshot(ctx context.Context, store Store, entry CatalogEntry) (*Snapshot, error) {
	s, err := readAuthenticSnapshot(ctx, store, entry, nil)
	if err == nil && s.HasSegment() {
		err = s.loadPlaintextEnd(ctx)
	}
	return s, err
}

// readAuthenticSnapshot is readLogSnapshot for a caller that knows the argument of Archive.SetPlaintextEnd.
func readAuthenticSnapshot(ctx context.Context, store Store, entry CatalogEntry, plaintextEnd *ids.Offset) (*Snapshot, error) {
	a, err := Open(ctx, store, entry.Cluster, entry.Log)
	if isUnreadable(err) {
		a = &Archive{Identity: Identity{Cluster: entry.Cluster, Log: entry.Log}, store: store}
	} else if err != nil {
		return nil, err
	}
	a.SetPlaintextEnd(plaintextEnd)
	s := &Snapshot{Entry: entry}
	last, err := s.openBranch(ctx, a)
	if err != nil || last == nil {
		return s, err
	}
	s.Last = *last
	if s.First, err = s.FindFirstOffset(ctx, s.Branch.TrimOffset); errors.Is(err, ErrNotFound) {
		s.First, err = last.End.Offset, nil
	}
	return s, err
}

// openBranch selects the newest branch, and returns its last segment or nil.
func (s *Snapshot) openBranch(ctx context.Context, a *Archive) (last *Segment, err error) {
	s.Branch, err = a.GetLog(nil).readNewestBranch(ctx)
	if err != nil && !isUnreadable(err) {
		return nil, err
	}
	if s.Log = a.GetLog(s.Branch.Terms); a.ID == "" {
		a.Ancestors = s.Branch.Ancestors
	}
	var after ids.Offset
	if err == nil {
		if last, err = s.FindLast(ctx); err != nil {
			return nil, err
		} else if last != nil {
			after = last.End.Offset
		}
	}
	// A segment of a later term shows that the newest history is lost.
	terms, err := s.recoverTerms(ctx, after)
	if err != nil || terms == nil {
		return last, err
	}
	s.Branch.Terms, s.terms = terms, terms
	return s.FindLast(ctx)
}

// ListRanges returns the log that can be read, and that in cold storage. It lists every object,
// and rereads those that a node has failed to read.
func (s *Snapshot) ListRanges(ctx context.Context) (readable, cold ids.RangeSet, err error) {
	readable, cold, _, err = s.listRanges(ctx)
	return readable, cold, err
}

func (s *Snapshot) listRanges(ctx context.Context) (readable, cold ids.RangeSet, encrypted []encryptedLog, err error) {
	var listed inventory
	if _, err := listed.refresh(ctx, s.Log, ids.Point{}, math.MaxInt); err != nil {
		return nil, nil, nil, err
	}
	encrypted = slices.Collect(maps.Values(listed.encrypted))
	suspects, err := s.listSuspects(ctx)
	if err != nil {
		return nil, nil, nil, err
	}
	for _, suspect := range suspects {
		if err := listed.checkSuspect(ctx, s.Log, nil, suspect); err != nil {
			return nil, nil, nil, err
		}
	}
	visible := ids.NewRangeSet(ids.Range{End: s.Last.End})
	return listed.getReadable().Intersect(visible), listed.getUnreadable(ErrCold).Intersect(visible), encrypted, nil
}

// FindAgeLimit returns the end of the last segment that is older than both now and the newest record by more than age, or the zero Point.
func (s *Snapshot) FindAgeLimit(ctx context.Context, now time.Time, age time.Duration) (ids.Point, error) {
	cutoff := min(s.Last.UnixNano, now.UnixNano()) - age.Nanoseconds()
	before, _, err := s.searchSegments(ctx, func(segment *Segment) bool { return segment.UnixNano >= cutoff })
	if before == nil {
		return ids.Point{}, err
	}
	return before.End, nil
}

// GetCluster returns the cluster whose archive this is.
func (s *Snapshot) GetCluster() ids.ClusterID { return s.archive.Cluster }

// A continuation starts at a random one of termStrideCount multiples of termStride, so that
// a term of the lost cluster or of another continuation does not identify a record of this one.
const (
	termStride      = 1_000_000
	termStrideCount = 1000
)

// Continuation is the first log and configuration of a cluster that continues a Snapshot.
type Continuation struct {
	// Batches holds the last segment, and a checkpoint of Term that ends it. Without a segment, only Term is set.
	Batches []byte
	// Term is above every term of the lost cluster, archived or not.
	Term                       ids.Term
	Ancestors, FormerAncestors []topology.Ancestor
}

// Continue reads the last segment. The checkpoint after it has no producers, so a retry of an
// append to the lost cluster ends as unknown rather than being stored twice.
func (s *Snapshot) Continue(ctx context.Context, now time.Time) (*Continuation, error) {
	strideCount := s.Branch.Terms.LastTerm()/termStride + 2 + rand.N[ids.Term](termStrideCount) //nolint:gosec // It needs no secrecy.
	c := &Continuation{Term: strideCount * termStride}
	if count := len(s.archive.Ancestors); !s.HasSegment() && count > 0 {
		return nil, fmt.Errorf("%w, which it inherited from cluster %s", s.checkHasSegment(), s.archive.Ancestors[count-1].Cluster)
	} else if !s.HasSegment() {
		return c, nil
	}
	c.Ancestors = append(slices.Clip(s.archive.Ancestors), topology.Ancestor{Cluster: s.archive.Cluster, End: s.Last.End})
	for _, former := range slices.Concat(s.Branch.FormerAncestors, s.archive.FormerAncestors) {
		if former.End.Position > s.Last.End.Position {
			former.End = s.Last.End
		}
		if !slices.Contains(c.FormerAncestors, former) {
			c.FormerAncestors = append(c.FormerAncestors, former)
		}
	}
	if _, err := s.archive.visitBatches(ctx, &s.Last, func(batches []byte) error {
		c.Batches = append(c.Batches, batches...)
		return nil
	}); isUnreadable(err) {
		return nil, fmt.Errorf("%w; restore that object, or move it away to give up offsets %d to %d", err, s.Last.Start.Offset, s.Last.End.Offset-1)
	} else if err != nil {
		return nil, err
	}
	terms := slices.DeleteFunc(slices.Clone(s.Branch.Terms), func(term record.TermStart) bool { return term.Start.Position >= s.Last.End.Position })
	checkpoint := record.Checkpoint{Terms: terms, ExpiredBefore: s.Last.End.Offset}
	c.Batches = append(c.Batches, record.Seal(checkpoint.AppendTo(make([]byte, record.HeaderSize)), record.Header{
		PreviousChecksum: s.Last.Checksum, Term: c.Term, Start: s.Last.End, UnixNano: now.UnixNano(), Kind: record.KindCheckpoint,
	}).Bytes...)
	return c, nil
}
