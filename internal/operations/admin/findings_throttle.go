package admin

import (
	"cmp"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/units"
)

// addThrottled reports one finding for the members that are held back for one reason, and do not gain.
func (l *findingList) addThrottled(status *Status, throttle wire.Throttle, members []*MemberStatus) {
	worst := slices.MaxFunc(members, func(left, right *MemberStatus) int { return cmp.Compare(getHeldBytes(left), getHeldBytes(right)) })
	names := make([]string, len(members))
	for index, member := range members {
		names[index] = member.Name
	}
	var remedy, command string
	cause := "the network of " + status.Primary + " cannot carry every copy" + describeShortfall(status, members)
	switch policy := status.Configuration.Policy; {
	case throttle == wire.ThrottleOwnDisk:
		cause, remedy, command = "another process is using the standby's disk", "give the standby a disk of its own, or retire it", removeStandbyCommand+worst.Name
	case throttle == wire.ThrottlePrimaryDisk:
		cause, remedy = "the disk of "+status.Primary+" is busy with commits", "give it a faster disk"
	case policy.ForbidsAutomaticRelay && !policy.SiteRelay:
		remedy, command = "allow relays", "epochlog policy set automatic_relay true"
	case !policy.WANCompression:
		remedy, command = "compress the log, or give it a faster interface or link", "epochlog policy set wan_compression true"
	default: // With relays, only the removal of a site's last standby would save a copy.
		remedy = "relays send each site one copy, so give it a faster interface or link"
	}
	l.add(gradeHold(worst), "held_back", command, "log for %s is held back so that commits do not wait, because %s%s; %s",
		formatNames(names), cause, describeHold(worst), remedy)
}

// describeShortfall says by how much the copies that the primary itself sends trail the write rate.
func describeShortfall(status *Status, members []*MemberStatus) string {
	var bytesPerSecond int64
	for _, member := range members {
		if member.Relay == "" && member.ReceiveBytesPerSecond != nil && status.WriteBytesPerSecond != nil {
			bytesPerSecond += max(0, *status.WriteBytesPerSecond-*member.ReceiveBytesPerSecond)
		}
	}
	if bytesPerSecond == 0 {
		return ""
	}
	return ", and is " + units.FormatBytes(bytesPerSecond) + "/s of log short"
}
