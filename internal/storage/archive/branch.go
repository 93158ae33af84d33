package archive

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

var branchNamePattern = regexp.MustCompile(`^([0-9a-f]{16})-([0-9a-f]{16})-([a-z]+)\.json$`)

// Branch is what a reader without a cluster needs to know about a log.
type Branch struct {
	Terms record.TermHistory `json:"terms"`
	Kind  topology.LogKind   `json:"kind"`
	// TrimOffset hides the records before it.
	TrimOffset ids.Offset `json:"trim_offset,omitempty"`
	// Ancestors and FormerAncestors repeat those of the Identity, which may be lost, or be of version 1 and lack the latter.
	Ancestors       []topology.Ancestor `json:"ancestors,omitempty"`
	FormerAncestors []topology.Ancestor `json:"former_ancestors,omitempty"`
}

// branchName is what the key of a Branch says.
type branchName struct {
	lastTerm   ids.Term
	trimOffset ids.Offset
	kind       topology.LogKind
}

func (b *Branch) getName() branchName { return branchName{b.Terms.LastTerm(), b.TrimOffset, b.Kind} }

// getKey sorts the newest branch first. Within a term, a trim only grows, and the kind
// only changes from records to postgres.
func (n branchName) getKey(l *Log) string {
	return fmt.Sprintf("%s/branches/%016x-%016x-%s.json", l.getDirectory(), math.MaxUint64-uint64(n.lastTerm), math.MaxUint64-uint64(n.trimOffset), n.kind)
}

// listBranches returns those that cluster has stored, the newest first.
func (l *Log) listBranches(ctx context.Context, cluster ids.ClusterID) iter.Seq2[branchName, error] {
	return func(yield func(branchName, error) bool) {
		directory := getLogDirectory(cluster, l.archive.Log) + "/branches"
		for entry, err := range listEntries(ctx, l.archive.store, directory, "") {
			if err != nil {
				yield(branchName{}, err)
				return
			}
			if match := branchNamePattern.FindStringSubmatch(strings.TrimPrefix(entry.Key, directory+"/")); match != nil {
				term, _ := strconv.ParseUint(match[1], 16, 64) // The pattern admits only valid numbers.
				trimOffset, _ := strconv.ParseUint(match[2], 16, 64)
				if !yield(branchName{ids.Term(math.MaxUint64 - term), ids.Offset(math.MaxUint64 - trimOffset), topology.LogKind(match[3])}, nil) {
					return
				}
			}
		}
	}
}

// findNewestBranch returns the zero value if there is none.
func (l *Log) findNewestBranch(ctx context.Context) (branchName, error) {
	for name, err := range l.listBranches(ctx, l.archive.Cluster) {
		return name, err
	}
	return branchName{}, nil
}

// ListGenerations returns 0 and each TrimOffset that the log has had, also in its ancestors, in ascending order.
// The log from one to the next is a generation. In a log of WAL, each may be of another database, or repeat positions.
func (s *Snapshot) ListGenerations(ctx context.Context) ([]ids.Offset, error) {
	offsets := []ids.Offset{s.Branch.TrimOffset}
	if s.Branch.TrimOffset == 0 {
		return offsets, nil
	}
	for _, owner := range slices.Backward(s.listOwners()) {
		for name, err := range s.listBranches(ctx, owner.Cluster) {
			if err != nil {
				return nil, err
			} else if name.trimOffset > 0 && name.trimOffset < offsets[0] && name.trimOffset <= owner.End.Offset {
				offsets = slices.Insert(offsets, 0, name.trimOffset)
			}
		}
	}
	return slices.Insert(offsets, 0, 0), nil
}

// readNewestBranch returns what the key says if the object is unreadable.
func (l *Log) readNewestBranch(ctx context.Context) (branch Branch, err error) {
	name, err := l.findNewestBranch(ctx)
	if err == nil {
		err = readDocument(ctx, l.archive.store, name.getKey(l), &branch)
	}
	if err != nil {
		return Branch{Kind: name.kind, TrimOffset: name.trimOffset}, err
	}
	return branch, nil
}

// recoverTerms rebuilds the term history from the newest segment that ends at offset or later, if that
// is of a later term than the log's last. Otherwise it returns nil.
func (l *Log) recoverTerms(ctx context.Context, offset ids.Offset) (terms record.TermHistory, err error) {
	var newest Segment
	for segment, err := range l.listObjects(ctx, l.archive.Cluster, offset) {
		if err != nil {
			return nil, err
		}
		if cmp.Or(cmp.Compare(segment.Term, newest.Term), cmp.Compare(segment.End.Position, newest.End.Position)) > 0 {
			newest = segment
		}
	}
	if newest.Term <= l.terms.LastTerm() {
		return nil, nil
	}
	_, err = l.archive.visitBatches(ctx, &newest, func(batches []byte) (err error) {
		for batch := range record.CheckedBatches(batches) {
			if batch.Start == newest.Start {
				if terms, err = record.ParseCheckpointTerms(batch.Body()); err != nil {
					return err
				}
			}
			if batch.Term != terms.LastTerm() {
				terms = append(terms, record.TermStart{Term: batch.Term, Start: batch.Start})
			}
		}
		return nil
	})
	return terms, err
}

// findFork returns the archived log that the override of forcedTerm gave up, or nil.
func (l *Log) findFork(ctx context.Context, forcedTerm ids.Term) (fork *wire.ArchiveRange, err error) {
	for _, term := range l.terms {
		if forcedTerm == 0 || term.Term < forcedTerm {
			continue
		}
		keptCount := 0
		for segment, err := range l.listObjects(ctx, l.archive.Cluster, term.Start.Offset+1) {
			if err != nil {
				return nil, err
			}
			if segment.Term < forcedTerm && !l.isOnBranch(&segment) {
				fork, keptCount = &wire.ArchiveRange{First: term.Start, End: segment.End, Time: time.Unix(0, segment.UnixNano).UTC()}, 0
			} else if keptCount++; keptCount == maxPageEntries {
				break
			}
		}
		break
	}
	return fork, nil
}
