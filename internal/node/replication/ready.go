package replication

import (
	"cmp"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Ready is everything that a replica asks of its host.
//
// The host must close the links in Closes, and publish the read view, before it
// starts on the other fields or takes another Ready: a disk request may remove
// log that an open link or an older view would still read. The other fields are
// independent of each other and of later events, so they can run in parallel.
type Ready struct {
	Closes []*Link
	// Dials are reported by HandleConnected or HandleClosed.
	Dials []*Link
	// Frames are reported by HandleSent or HandleClosed. A link has one at a time.
	Frames []*Frame
	// DiskRequests are reported by HandleDiskCompletion.
	DiskRequests []*DiskRequest
	// BandwidthRequests are reported by HandleGrant, unless their link is closed.
	BandwidthRequests []*BandwidthRequest
	// HasRaisedPriority is set if the host's network scheduler must promote its queued requests.
	HasRaisedPriority bool
	// NetworkSignals are the commit links' delays, for the host's network scheduler.
	NetworkSignals []NetworkSignal
	// HasPeerCommits is set if the commits of another member are using this host's disk.
	HasPeerCommits bool
	// Transfers are reported by HandlePiece and HandleTransferEnd.
	Transfers []Transfer
	Results   []Result
	Bounds    []BoundsResult
	// HasLocationChange is set if GetLocation or GetView has a new result.
	HasLocationChange bool

	// The other fields are for package hostcore.

	// Proposals go to the witnesses, and may be lost.
	Proposals  []topology.Change
	Rejections []Rejection
	// UnverifiedCluster came from a node that is no known member.
	UnverifiedCluster *topology.Cluster
	// HasNewConflict is set if GetReadReason has become authority.ReadConflict.
	HasNewConflict bool
	// Halt reports a state that must not be acted on. The node has stopped.
	Halt error
}

// Rejection is the error with which an authenticated node has ended a link.
type Rejection struct {
	By      wire.Endpoint
	Refusal *wire.Error
}

// Caller is the host's handle for whoever waits for an answer.
type Caller any

// Result answers one submitted Request.
type Result struct {
	Caller Caller
	wire.AppendResult
	PayloadBytes int
}

// BoundsResult answers ConfirmBounds with Bounds, unless Refusal is set.
type BoundsResult struct {
	Caller  Caller
	Bounds  wire.Bounds
	Refusal *wire.Error
}

// TakeReady adds to ready what the events since the last call have caused. The
// host calls it whenever no further event is waiting, and so sets the size of a
// batch: group commit needs no timer.
func (n *Node) TakeReady(now time.Time, ready *Ready) {
	if n.primary != nil {
		n.primary.admitQueued(now)
	}
	n.startDiskWork(now)
	if n.primary != nil && now.Sub(n.primary.sealedAt) >= batchSpacing {
		n.primary.sealBatch(now) // The standbys' flushes need not wait for the local one.
	}
	n.takeFrames(now)
	ready.add(&n.ready)
	n.ready.Reset()
}

// HasOpenBatch reports whether a later TakeReady will seal a batch without any further event.
func (n *Node) HasOpenBatch() bool { return n.primary != nil && !n.primary.sequencer.isBatchEmpty() }

func (r *Ready) add(other *Ready) {
	r.Closes = append(r.Closes, other.Closes...)
	r.Dials = append(r.Dials, other.Dials...)
	r.Frames = append(r.Frames, other.Frames...)
	r.DiskRequests = append(r.DiskRequests, other.DiskRequests...)
	r.BandwidthRequests = append(r.BandwidthRequests, other.BandwidthRequests...)
	r.NetworkSignals = append(r.NetworkSignals, other.NetworkSignals...)
	r.Transfers = append(r.Transfers, other.Transfers...)
	r.Proposals = append(r.Proposals, other.Proposals...)
	r.Rejections = append(r.Rejections, other.Rejections...)
	r.Results = append(r.Results, other.Results...)
	r.Bounds = append(r.Bounds, other.Bounds...)
	r.UnverifiedCluster = cmp.Or(other.UnverifiedCluster, r.UnverifiedCluster)
	r.HasNewConflict = r.HasNewConflict || other.HasNewConflict
	r.HasLocationChange = r.HasLocationChange || other.HasLocationChange
	r.HasRaisedPriority = r.HasRaisedPriority || other.HasRaisedPriority
	r.HasPeerCommits = r.HasPeerCommits || other.HasPeerCommits
	if r.Halt == nil {
		r.Halt = other.Halt
	}
}

// Reset empties r and keeps its memory.
func (r *Ready) Reset() {
	*r = Ready{
		Closes: resetSlice(r.Closes), Dials: resetSlice(r.Dials), Frames: resetSlice(r.Frames), DiskRequests: resetSlice(r.DiskRequests),
		BandwidthRequests: resetSlice(r.BandwidthRequests), NetworkSignals: resetSlice(r.NetworkSignals),
		Transfers: resetSlice(r.Transfers), Results: resetSlice(r.Results), Bounds: resetSlice(r.Bounds),
		Proposals: resetSlice(r.Proposals), Rejections: resetSlice(r.Rejections),
	}
}

func resetSlice[T any](elements []T) []T {
	clear(elements)
	return elements[:0]
}

func (n *Node) resolveAppend(caller Caller, result wire.AppendResult, payloadBytes int) {
	n.ready.Results = append(n.ready.Results, Result{caller, result, payloadBytes})
}
