package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// PathArchiveCheck makes a node reread the archive from the offset "from", for about ArchiveCheckDuration.
	PathArchiveCheck = "/v1/archive/check"
	// ArchiveCheckDuration sets the granularity of progress.
	ArchiveCheckDuration = 2 * time.Second
	// maxArchiveCheckers is how many nodes must fail before the fault is taken for the store's.
	maxArchiveCheckers = 2
)

// ArchiveVerification is the result of rereading the whole archive through one node.
type ArchiveVerification struct {
	Node string `json:"node,omitempty"`
	wire.ArchiveCheck
	// Error says why the archive was not read to its end.
	Error string `json:"error,omitempty"`
}

// VerifyArchive returns nil if the cluster has no archive. The operator needs no credentials of the store.
func (c *Client) VerifyArchive(ctx context.Context, reportProgress func(next, first, end ids.Offset)) (*ArchiveVerification, error) {
	status, err := c.GetStatus(ctx)
	if err != nil || status.Archive == nil {
		return nil, err
	}
	result := &ArchiveVerification{Error: "no reachable node has access to it"}
	expected := status.findExpectedExtent()
	failureCount := 0
	// The asynchronous standbys come last in a status, and no commit waits for them.
	for _, member := range slices.Backward(status.Members) {
		if !member.Readable || !status.followsArchive(member.node) {
			continue
		}
		for result.Node, result.Error = member.Name, ""; result.Error == "" && !result.IsFinished; {
			var step wire.ArchiveCheck
			if err := c.callProcess(ctx, digestTimeout, wire.Endpoint{Name: member.Name, Address: member.Address}, c.getLogPath(fmt.Sprintf("%s?from=%d", PathArchiveCheck, result.End)), nil, &step); err != nil {
				result.Error = err.Error()
			} else {
				result.addStep(&step)
				reportProgress(result.End, result.First, max(result.End, getExpectedEnd(expected)))
			}
		}
		if result.IsFinished {
			result.compareExtent(expected, status.findFirstStoredOffset())
			break
		} else if failureCount++; failureCount == maxArchiveCheckers {
			break
		}
	}
	return result, ctx.Err()
}

func (v *ArchiveVerification) addStep(step *wire.ArchiveCheck) {
	if v.SegmentCount == 0 {
		v.First = step.First
	}
	v.End, v.IsFinished = max(v.End, step.End), step.IsFinished
	v.SegmentCount, v.ReadBytes = v.SegmentCount+step.SegmentCount, v.ReadBytes+step.ReadBytes
	v.IsHoldPending = v.IsHoldPending || step.IsHoldPending
	v.Problems, v.Gaps = append(v.Problems, step.Problems...), append(v.Gaps, step.Gaps...)
}

// followsArchive reports whether node, which may be nil, reads the current branch of the current archive.
func (s *Status) followsArchive(node *wire.NodeStatus) bool {
	return s.hasArchiveAccess(node) && node.Report.LastTerm == s.Term
}

// findExpectedExtent returns the primary's extent. Without a primary, it returns the longest that a node has heard of, or nil.
func (s *Status) findExpectedExtent() (expected *wire.ArchiveExtent) {
	if view := s.getArchiveView(); view != nil {
		return cmp.Or(view.Extent, &wire.ArchiveExtent{IsPartial: true})
	}
	for _, member := range s.Members {
		if node := member.node; s.followsArchive(node) && node.ArchiveExtent != nil && getExpectedEnd(node.ArchiveExtent) >= getExpectedEnd(expected) {
			expected = node.ArchiveExtent
		}
	}
	return expected
}

// getExpectedEnd returns the offset up to which the archive should have objects, or 0 if extent is nil.
func getExpectedEnd(extent *wire.ArchiveExtent) ids.Offset {
	if extent == nil {
		return 0
	}
	return max(extent.End.Offset, extent.Missing.GetEnd().Offset)
}

// findFirstStoredOffset returns the lowest offset at which the log of a readable member starts.
func (s *Status) findFirstStoredOffset() ids.Offset {
	first := ids.UnboundedOffset
	for _, member := range s.Members {
		if member.Readable {
			first = min(first, *member.FirstOffset)
		}
	}
	return first
}

// compareExtent finds objects that have vanished from the end, which leaves no hole. expected is nil if it is unknown.
// A partial extent omits missing objects, so the archive must then reach firstStored, where the nodes' log starts.
func (v *ArchiveVerification) compareExtent(expected *wire.ArchiveExtent, firstStored ids.Offset) {
	if end := getExpectedEnd(expected); expected == nil {
		v.Error = fmt.Sprintf("its objects end at offset %d, and without a primary no reachable node knows its expected end", v.End)
	} else if v.End < end {
		v.Problems = append(v.Problems, wire.ArchiveProblem{First: max(v.End, expected.Expired.Offset), End: end, Reason: "the objects are missing"})
	} else if expected.IsPartial && v.End < firstStored {
		v.Error = fmt.Sprintf("its objects end at offset %d, the nodes' log starts at offset %d, and no uploader has reported yet whether the log between them is missing", v.End, firstStored)
	}
}
