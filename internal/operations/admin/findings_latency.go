package admin

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Bottleneck is what sets the commit latency now.
type Bottleneck struct {
	// Name is the primary or a standby that writes wait for.
	Name     string        `json:"name"`
	Resource wire.Resource `json:"resource"`
	// Seconds is the median time that a batch takes to become durable there.
	// NextSeconds is that of the next slowest member that is not in Others.
	Seconds     float64 `json:"seconds"`
	NextSeconds float64 `json:"next_seconds"`
	// Others are the further members that are far slower than the rest.
	Others []*Bottleneck `json:"others,omitempty"`
}

func newBottleneck(reported *wire.Bottleneck) *Bottleneck {
	if reported == nil {
		return nil
	}
	found := &Bottleneck{Name: reported.Name, Resource: reported.Resource, Seconds: reported.Delay.Seconds(), NextSeconds: reported.NextDelay.Seconds()}
	for _, other := range reported.Others {
		found.Others = append(found.Others, newBottleneck(&other))
	}
	return found
}

// String describes the bottleneck as "1.2ms, set by the disk of main-2".
func (b *Bottleneck) String() string {
	var causes []string
	for _, slow := range b.listMembers() {
		causes = append(causes, fmt.Sprintf("the %s of %s", slow.Resource, slow.Name))
	}
	return formatLatency(b.Seconds) + ", set by " + strings.Join(causes, " and ")
}

func (b *Bottleneck) listMembers() []*Bottleneck {
	return append([]*Bottleneck{b}, b.Others...)
}

func formatLatency(seconds float64) string {
	if seconds < 0.01 {
		return fmt.Sprintf("%.1fms", 1000*seconds)
	}
	return FormatSeconds(seconds)
}

// diagnoseLatency reports each member that makes commits slow, and those that were replaced for that.
func (l *findingList) diagnoseLatency(status *Status) {
	for _, member := range status.Members {
		if view := status.findStandbyView(member.ID); view != nil && view.Connected && view.RemainingProbation > 0 {
			l.add(SeverityOK, "on_probation", "", "%s was replaced as a synchronous standby, and may return after another %s without a stall",
				member.Name, view.RemainingProbation.Truncate(time.Second)+time.Second)
		}
	}
	if status.Bottleneck == nil || !status.Writable || !status.primary.Primary.Bottleneck.IsOutlier() {
		return
	}
	outliers := status.Bottleneck.listMembers()
	for _, found := range outliers {
		l.diagnoseOutlier(status, found, outliers)
	}
}

func (l *findingList) diagnoseOutlier(status *Status, found *Bottleneck, outliers []*Bottleneck) {
	slow, primary := status.FindMember(found.Name), status.FindMember(status.Primary)
	effect := fmt.Sprintf("makes commits take %s, where healthy members need %s", formatLatency(found.Seconds), formatLatency(found.NextSeconds))
	switch {
	case slow == nil || primary == nil:
	case slow == primary:
		l.add(SeverityWarning, "slow_primary", suggestSwitchover(status, outliers),
			"the %s of the primary %s %s; a slow primary is never replaced automatically", found.Resource, found.Name, effect)
	case slow.Site != primary.Site && found.Resource == wire.ResourceLink: // Another finding covers a remote standby's distance.
	case isOutlier(outliers, primary.Name):
		l.add(SeverityWarning, "slow_standby", suggestSwitchover(status, outliers),
			"the %s of the synchronous standby %s %s; replacing it gains nothing while the primary is slow too", found.Resource, found.Name, effect)
	default:
		l.add(SeverityWarning, "slow_standby", "epochlog standby add NAME --site "+primary.Site+" --address HOST:PORT",
			"the %s of the synchronous standby %s %s, and no faster standby has replaced it; repair it, or add one", found.Resource, found.Name, effect)
	}
}

func isOutlier(outliers []*Bottleneck, name string) bool {
	return slices.ContainsFunc(outliers, func(b *Bottleneck) bool { return b.Name == name })
}

// suggestSwitchover names a standby in the primary's site that is no outlier. Synchronous ones are listed first.
func suggestSwitchover(status *Status, outliers []*Bottleneck) string {
	primary := status.FindMember(status.Primary)
	for _, member := range status.Members {
		isEligible := member.ID != primary.ID && status.Configuration.FindMember(member.ID).CanEnterCommitSet()
		if isEligible && !isOutlier(outliers, member.Name) && member.Site == primary.Site && member.Connected {
			return "epochlog switchover --to " + member.Name
		}
	}
	return "epochlog switchover"
}
