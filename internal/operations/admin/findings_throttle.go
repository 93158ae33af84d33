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
	// The schedulers see only that commits or writes get slower, so the finding lists what can cause that, and asserts none of it.
	var remedy, command string
	observation := "the round trips of the commits of " + status.Primary + " have risen" + describeShortfall(status, members)
	const networkCauses = "a full network, jitter or busy processors can cause that; if its interface or link is full, "
	switch policy := status.Configuration.Policy; {
	case throttle == wire.ThrottleOwnDisk:
		observation = "the standby's own writes have slowed"
		remedy, command = "look for another user of its disk, and give it a disk of its own, or retire it", removeStandbyCommand+worst.Name
	case throttle == wire.ThrottlePrimaryDisk:
		observation = "it must be read from the disk of " + status.Primary + ", whose flushes have slowed"
		remedy = "if that disk is fully used, give it a faster one"
	case policy.ForbidsAutomaticRelay && !policy.SiteRelay:
		remedy, command = networkCauses+"allow relays", "epochlog policy set automatic_relay true"
	case !policy.WANCompression:
		remedy, command = networkCauses+"compress the log, or get a faster one", "epochlog policy set wan_compression true"
	default: // With relays, only the removal of a site's last standby would save a copy.
		remedy = networkCauses + "get a faster one, since relays already send each site only one copy"
	}
	l.add(gradeHold(worst), "held_back", command, "log for %s is held back so that commits do not wait, because %s%s; %s",
		formatNames(names), observation, describeHold(worst), remedy)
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
	return ", and the copies are " + units.FormatBytes(bytesPerSecond) + "/s of log short"
}
