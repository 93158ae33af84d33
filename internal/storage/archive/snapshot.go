package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// Snapshot is the newest branch of an archived log at one moment, for a reader without a cluster.
type Snapshot struct {
	*Log
	Branch Branch
	// First is the first offset from which the log is contiguous up to Last.
	First ids.Offset
	Last  Segment
}

// OpenSnapshot finds the ends of the log "default" in the store at url. cluster may be empty, as for OpenOnly.
func OpenSnapshot(ctx context.Context, url string, options StoreOptions, cluster ids.ClusterID) (*Snapshot, error) {
	store, err := OpenStore(url, options)
	if err != nil {
		return nil, err
	}
	snapshot, err := ReadSnapshot(ctx, store, cluster)
	if err != nil {
		return nil, fmt.Errorf("open the archive at %s: %w", url, err)
	}
	return snapshot, nil
}

// ReadSnapshot is OpenSnapshot for a store that is open.
func ReadSnapshot(ctx context.Context, store Store, cluster ids.ClusterID) (*Snapshot, error) {
	a, err := OpenOnly(ctx, store, cluster)
	if err != nil {
		return nil, err
	}
	s := new(Snapshot)
	if s.Branch, err = a.FindNewestBranch(ctx, ids.DefaultLog); err != nil {
		return nil, err
	}
	s.Log = a.GetLog(ids.DefaultLog, s.Branch.Terms)
	last, err := s.FindLast(ctx)
	if err != nil {
		return nil, err
	}
	if last == nil {
		return nil, fmt.Errorf("cluster %s has archived no segment yet", a.Cluster)
	}
	s.Last = *last
	if s.First, err = s.FindFirstOffset(ctx, s.Branch.TrimOffset); errors.Is(err, ErrNotFound) {
		s.First, err = last.End.Offset, nil
	}
	return s, err
}

// GetCluster returns the cluster whose archive this is.
func (s *Snapshot) GetCluster() ids.ClusterID { return s.archive.Cluster }

// Continuation is the first log and configuration of a cluster that continues a Snapshot.
type Continuation struct {
	// Batches holds the last segment, and a checkpoint of Term that ends it.
	Batches []byte
	// Term is above every term of the archive.
	Term      ids.Term
	Ancestors []topology.Ancestor
}

// Continue reads the last segment. The checkpoint after it has no producers, so a retry of an
// append to the lost cluster ends as unknown rather than being stored twice.
func (s *Snapshot) Continue(ctx context.Context, now time.Time) (*Continuation, error) {
	c := &Continuation{
		Term:      s.Branch.Terms.LastTerm() + 1,
		Ancestors: append(slices.Clip(s.archive.Ancestors), topology.Ancestor{Cluster: s.archive.Cluster, End: s.Last.End}),
	}
	reader := s.NewReader(ctx, s.Last.Start.Offset, s.Last.End.Offset, nil)
	defer reader.Close()
	for {
		batches, err := reader.Next()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		c.Batches = append(c.Batches, batches...)
	}
	terms := slices.DeleteFunc(slices.Clone(s.Branch.Terms), func(term record.TermStart) bool { return term.Start.Position >= s.Last.End.Position })
	checkpoint := record.Checkpoint{Terms: terms, ExpiredBefore: s.Last.End.Offset}
	c.Batches = append(c.Batches, record.Seal(checkpoint.AppendTo(make([]byte, record.HeaderSize)), record.Header{
		PreviousChecksum: s.Last.Checksum, Term: c.Term, Start: s.Last.End, UnixNano: now.UnixNano(), Kind: record.KindCheckpoint,
	}).Bytes...)
	return c, nil
}
