package replication

import (
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// SetLogin takes the result of the node's latest attempt to log in to the attached database.
func (n *Node) SetLogin(now time.Time, hasLogin bool) {
	if hasLogin != n.hasLogin {
		n.Wake(now)
		n.hasLogin = hasLogin
		n.follower.acknowledge()
	}
}

// assessReadiness is the only judgment of whether s could be synchronous or lead now.
func (p *primary) assessReadiness(now time.Time, s *standby) wire.Readiness {
	if !s.attached {
		return wire.Readiness{IsDisconnected: true}
	}
	return wire.Readiness{
		IsDisconnected: !s.isResponsive(now), IsDraining: s.ack.IsDraining, IsFull: s.isFull(), IsImpaired: s.ack.Impaired,
		LacksHistorySpace: s.order.MissingBytes > max(0, s.ack.FreeBytes), IsLagging: !s.isAwaited && !p.isCaughtUp(s),
		// While the database is down or refuses this node too, a handover stops no commit.
		LacksLogin: s.ack.LacksLogin && p.node.hasLogin,
	}
}

// findHandoverObstacle returns why a handover to s would stop the writes that this primary accepts, or "".
func (p *primary) findHandoverObstacle(now time.Time, s *standby) string {
	if p.refusal != nil {
		return ""
	}
	return p.assessReadiness(now, s).FindHandoverObstacle()
}

// describeHandoverObstacles names each standby that has one.
func (p *primary) describeHandoverObstacles(now time.Time) string {
	var obstacles []string
	for _, s := range p.standbys {
		if obstacle := p.findHandoverObstacle(now, s); obstacle != "" && s.member.CanEnterCommitSet() {
			obstacles = append(obstacles, s.member.Name+" "+obstacle)
		}
	}
	return strings.Join(obstacles, ", ")
}
