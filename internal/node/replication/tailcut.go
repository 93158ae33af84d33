package replication

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// A primary needs exact terms, and an intact last segment for its deduplication table. If no
// other survivor can repair those, the witnesses may appoint the part of a log that has both.

type tailCutState struct {
	// intactEnd is the point at an earlier result of findTailCut. Only a read finds its offset.
	intactEnd      ids.Point
	intactEndCheck timer
}

// findTailCut returns the end of that part, or 0 if it is the whole log or none of it.
func (n *Node) findTailCut() ids.Position {
	state := n.log.GetState()
	cut := state.End.Position
	if exactEnd, isUncertain := n.log.FindUncertainTerms(); isUncertain {
		cut = exactEnd.Position
	}
	for cut > state.First.Position {
		from, _, found := n.log.GetDamageAfter(n.log.FindSegmentStart(cut - 1).Position)
		if !found || from >= cut {
			break
		}
		cut = from
	}
	if cut <= state.First.Position || cut == state.End.Position {
		return 0
	}
	return cut
}

func (f *follower) updateIntactEnd(now time.Time) {
	if !f.node.isDamaged() || !f.intactEndCheck.fire(now, maintenanceInterval) {
		return
	}
	cut := f.node.findTailCut()
	if cut == 0 || cut == f.intactEnd.Position {
		return
	}
	var end ids.Point
	f.node.startDiskRequest(&DiskRequest{
		Kind: DiskRead,
		run: func(disk *Disk) (err error) {
			end, err = disk.Log.FindIntactEnd(cut)
			return err
		},
		complete: func(_ time.Time, err error) {
			if err == nil { // Otherwise the next tick tries again.
				f.intactEnd = end
			}
		},
	})
}

// mustCutTail reports whether this node was appointed without the damaged end of its log, and still has that.
func (n *Node) mustCutTail() bool {
	configuration, state := n.GetConfiguration(), n.log.GetState()
	cut := configuration.ForcedEnd.Position
	return cut > 0 && state.Terms.LastTerm() < configuration.Term && state.End.Position > cut
}
