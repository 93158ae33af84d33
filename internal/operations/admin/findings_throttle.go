package admin

import (
	"cmp"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// addThrottled reports one finding for the members that are held back for one reason, and do not gain.
func (l *findingList) addThrottled(status *Status, throttle wire.Throttle, members []*MemberStatus) {
	worst := slices.MaxFunc(members, func(left, right *MemberStatus) int { return cmp.Compare(getHeldBytes(left), getHeldBytes(right)) })
	names := make([]string, len(members))
	for index, member := range members {
		names[index] = member.Name
	}
	var cause, remedy string
	command := removeStandbyCommand + worst.Name
	switch policy := status.Configuration.Policy; {
	case throttle == wire.ThrottleOwnDisk:
		cause, remedy = "another process is using the standby's disk", "give the standby a disk of its own"
	case throttle == wire.ThrottlePrimaryDisk:
		cause, remedy = "the disk of "+status.Primary+" is busy with commits", "give it a faster disk"
	case policy.ForbidsAutomaticRelay && !policy.SiteRelay:
		cause, remedy = "the network of "+status.Primary+" cannot carry every copy", "allow relays"
		command = "epochlog policy set automatic_relay true"
	default:
		cause, remedy = "the network of "+status.Primary+" cannot carry every copy", "give it a faster interface or link"
	}
	l.add(gradeHold(worst), "held_back", command, "log for %s is held back so that commits do not wait, because %s%s; %s, or retire a standby",
		formatNames(names), cause, describeHold(worst), remedy)
}
