package admin

import (
	"fmt"
	"slices"
	"strings"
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
	// NextSeconds is that of the next slowest member that is not in Others.
	Seconds     float64 `json:"seconds"`
	NextSeconds float64 `json:"next_seconds"`
	// Others are the further members that are far slower than the rest.
	Others []*Bottleneck `json:"others,omitempty"`
	// SlowDisks are the standbys of the primary's site whose disks keep them from replacing Name, a remote one.
	SlowDisks []SlowDisk `json:"slow_disks,omitempty"`
	// Cause is all of that in words, such as "the disk of main-2". It is empty in Others.
	Cause string `json:"cause,omitempty"`
}

// SlowDisk is a standby, and the duration of its latest flushes.
type SlowDisk struct {
	Name         string  `json:"name"`
	FlushSeconds float64 `json:"flush_seconds"`
}

// minSlowFlush keeps a busy disk, or the long flush of a standby that writes in bulk, from counting as slow.
const minSlowFlush = 25 * time.Millisecond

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

// explainBottleneck completes the bottleneck, once the members are known.
func (s *Status) explainBottleneck() {
	b := s.Bottleneck
	if b == nil {
		return
	}
	var causes, disks []string
	for _, slow := range b.listMembers() {
		causes = append(causes, slow.describeResource(slow.Name))
	}
	b.Cause, b.SlowDisks = strings.Join(causes, " and "), s.listSlowDisks()
	for _, slow := range b.SlowDisks {
		disks = append(disks, fmt.Sprintf("the slow disk of %s (%s for a flush)", slow.Name, formatLatency(slow.FlushSeconds)))
	}
	if len(disks) > 0 {
		b.Cause = strings.Join(disks, " and ") + ", so that commits wait for " + b.Cause + " instead"
	}
}

// listSlowDisks returns the local standbys that would be synchronous in place of a remote bottleneck, but flush more slowly than its link.
func (s *Status) listSlowDisks() (disks []SlowDisk) {
	standIn, primary := s.FindMember(s.Bottleneck.Name), s.FindMember(s.Primary)
	if standIn == nil || standIn.Site == primary.Site || s.Bottleneck.Resource != wire.ResourceLink {
		return nil
	}
	// A lost local node explains the stand-in by itself, and the spares' flushes are long while they take its place.
	if slices.ContainsFunc(s.Members, func(member MemberStatus) bool {
		isAbsent := !member.Reachable && !member.Connected && member.Role != topology.RoleJoining
		return isAbsent && member.Site == primary.Site && s.Configuration.FindMember(member.ID).SyncEligible
	}) {
		return nil
	}
	for _, member := range s.Members {
		view := s.findStandbyView(member.ID)
		isSpare := member.Site == primary.Site && member.Role == topology.RoleAsync && s.Configuration.FindMember(member.ID).CanEnterCommitSet()
		if isSpare && view != nil && view.Connected && view.FlushTime >= minSlowFlush && 2*view.FlushTime.Seconds() > s.Bottleneck.Seconds {
			disks = append(disks, SlowDisk{Name: member.Name, FlushSeconds: view.FlushTime.Seconds()})
		}
	}
	return disks
}

// describeResource names only the member if no measurement shows the cause.
func (b *Bottleneck) describeResource(member string) string {
	if b.Resource == wire.ResourceUnknown {
		return member
	}
	return fmt.Sprintf("the %s of %s", b.Resource, member)
}

// String describes the bottleneck as "1.2ms, set by the disk of main-2".
func (b *Bottleneck) String() string { return formatLatency(b.Seconds) + ", set by " + b.Cause }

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
	if status.Bottleneck == nil || !status.Writable {
		return
	}
	for _, slow := range status.Bottleneck.SlowDisks {
		l.add(SeverityWarning, "slow_disk", "", "a flush on %s takes %s, so writes wait for the remote standby %s instead; repair that disk",
			slow.Name, formatLatency(slow.FlushSeconds), status.Bottleneck.Name)
	}
	if !status.primary.Primary.Bottleneck.IsOutlier() {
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
	standby := found.describeResource("the synchronous standby " + found.Name)
	switch {
	case slow == nil || primary == nil:
	case slow == primary:
		l.add(SeverityWarning, "slow_primary", suggestSwitchover(status, outliers),
			"%s %s; a slow primary is never replaced unless automatic_switchover is on",
			found.describeResource("the primary "+found.Name), effect)
	case slow.Site != primary.Site && found.Resource == wire.ResourceLink: // Another finding covers a remote standby's distance.
	case isOutlier(outliers, primary.Name):
		l.add(SeverityWarning, "slow_standby", suggestSwitchover(status, outliers),
			"%s %s; replacing it gains nothing while the primary is slow too", standby, effect)
	default:
		l.add(SeverityWarning, "slow_standby", suggestReplica(status.Configuration, primary.Site),
			"%s %s, and no faster standby has replaced it; repair it, or add one", standby, effect)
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
