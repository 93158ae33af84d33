package witness

import (
	"context"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// ResignInterval is how often Core.Resign should be repeated.
	ResignInterval = TickInterval / 5
	// resignationTimeout bounds the transfer. An election without this witness takes about as long.
	resignationTimeout = 2 * electionTicks * TickInterval
)

// resignation is the transfer of leadership before a stop.
type resignation struct {
	startedAt time.Time
	// refused holds the names of the processes that have refused a connection since then.
	refused map[string]bool
}

// Resign passes leadership on before a stop, so that no proposal waits for an election. The caller repeats it until isOver.
// failure then says why no other witness leads, or is empty.
func (c *Core) Resign(now time.Time) (isOver bool, failure string, err error) {
	isOver = true
	err = c.runEvent(now, func() {
		if c.resignation == nil && c.isLeader() {
			c.resignation = &resignation{startedAt: now, refused: map[string]bool{}}
		}
		switch leader := c.findLeader(); {
		case c.resignation == nil || c.group == nil || leader != nil && !c.isLeader():
		case !c.haveOthersMajority():
			failure = "the other running witnesses are no majority"
		case c.hasElapsed(c.resignation.startedAt, resignationTimeout):
			failure = "no other witness was elected within " + resignationTimeout.String()
		default: // After it has stepped down, its successor may still need its vote.
			isOver = false
			c.requestTransfer()
		}
	})
	return isOver, failure, err
}

func (c *Core) haveOthersMajority() bool {
	count := 0
	for _, witness := range c.getCluster().Witnesses {
		if witness.ID != c.group.id && !witness.Learner && !c.resignation.refused[witness.Name] {
			count++
		}
	}
	return count >= c.getCluster().GetMajority()
}

// requestTransfer does not interrupt a transfer to a witness that still runs.
func (c *Core) requestTransfer() {
	isRunning := func(_ ids.WitnessID, candidate *peer) bool { return !c.resignation.refused[candidate.endpoint.Name] }
	target := c.group.node.BasicStatus().LeadTransferee
	if c.isLeader() && (target == raft.None || !isRunning(0, c.group.peers[ids.WitnessID(target)])) {
		c.transferLeadership(isRunning)
	}
}

// Resign repeats Core.Resign until that is over or ctx ends.
func (s *Server) Resign(ctx context.Context) {
	for isOver, failure := false, ""; !isOver; {
		_ = s.runEvent(func(now time.Time) (err error) { // An error ends Serve.
			isOver, failure, err = s.core.Resign(now)
			return err
		})
		if failure != "" {
			s.logger.Warn("stopping without a transfer of leadership", "reason", failure)
		}
		isOver = isOver || wait.Sleep(ctx, ResignInterval) != nil
	}
}
