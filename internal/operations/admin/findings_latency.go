package admin

import (
	"fmt"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Bottleneck is what sets the commit latency now.
type Bottleneck struct {
	// Name is the primary or a standby that writes wait for.
	Name     string        `json:"name"`
	Resource wire.Resource `json:"resource"`
	// Seconds is the median time that a batch takes to become durable there.
	// NextSeconds is that of the next slowest member.
	Seconds     float64 `json:"seconds"`
	NextSeconds float64 `json:"next_seconds"`
}

func newBottleneck(reported *wire.Bottleneck) *Bottleneck {
	if reported == nil {
		return nil
	}
	return &Bottleneck{reported.Name, reported.Resource, reported.Delay.Seconds(), reported.NextDelay.Seconds()}
}

// String describes the bottleneck as "1.2ms, set by the disk of main-2".
func (b *Bottleneck) String() string {
	return fmt.Sprintf("%s, set by the %s of %s", formatLatency(b.Seconds), b.Resource, b.Name)
}

func formatLatency(seconds float64) string {
	if seconds < 0.01 {
		return fmt.Sprintf("%.1fms", 1000*seconds)
	}
	return FormatSeconds(seconds)
}

// diagnoseLatency reports a member that alone makes commits slow, and those that were replaced for that.
func (l *findingList) diagnoseLatency(status *Status) {
	for _, member := range status.Members {
		if view := status.findStandbyView(member.ID); view != nil && view.Connected && view.RemainingProbation > 0 {
			l.add(SeverityOK, "on_probation", "", "%s was replaced as a synchronous standby, and may return after another %s without a stall",
				member.Name, view.RemainingProbation.Truncate(time.Second)+time.Second)
		}
	}
	found := status.Bottleneck
	if found == nil || !status.Writable || !status.primary.Primary.Bottleneck.IsOutlier() {
		return
	}
	slow, primary := status.FindMember(found.Name), status.FindMember(status.Primary)
	effect := fmt.Sprintf("makes commits take %s, where the other members need %s", formatLatency(found.Seconds), formatLatency(found.NextSeconds))
	switch {
	case slow == nil || primary == nil:
	case slow == primary:
		l.add(SeverityWarning, "slow_primary", suggestSwitchover(status),
			"the %s of the primary %s %s; a slow primary is never replaced automatically", found.Resource, found.Name, effect)
	case slow.Site == primary.Site || found.Resource == wire.ResourceDisk: // Another finding covers a remote standby's distance.
		l.add(SeverityWarning, "slow_standby", "epochlog standby add NAME --site "+primary.Site+" --address HOST:PORT",
			"the %s of the synchronous standby %s %s, and no faster standby has replaced it; repair it, or add one", found.Resource, found.Name, effect)
	}
}

// suggestSwitchover prefers a synchronous standby in the primary's site.
func suggestSwitchover(status *Status) string {
	site := status.FindMember(status.Primary).Site
	for _, member := range status.Members {
		if member.Role == topology.RoleSync && member.Site == site && member.Connected && !member.Retiring {
			return "epochlog switchover --to " + member.Name
		}
	}
	return "epochlog switchover"
}
