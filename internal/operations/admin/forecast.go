package admin

import (
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// minForecastLagSeconds separates a standby that is behind from one that has log
// in flight. The rates of the latter differ from the write rate only by noise.
const minForecastLagSeconds = 2

// maxHoldLimit is the MemberStatus.HoldLimit of a hold that the policy bounds.
const maxHoldLimit = "max_hold_bytes"

// addForecasts extrapolates the current rates for each standby that is behind:
// when it will catch up, or when its hold will reach a limit.
func (s *Status) addForecasts() {
	for index := range s.Members {
		member := &s.Members[index]
		if !s.isBehind(member) {
			continue
		}
		growthRate := float64(*s.WriteBytesPerSecond)
		if member.Connected {
			growthRate -= float64(*member.ReceiveBytesPerSecond)
		}
		if member.isFallingBehind = growthRate > 0; growthRate < 0 {
			member.CatchUpSeconds = new(float64(*member.LagBytes) / -growthRate)
		} else if growthRate > 0 && !s.isHoldMovingToArchive(member) {
			s.forecastHold(member, growthRate)
		}
	}
}

// IsFallingBehind reports whether the member is behind and its lag grows, even if its hold has no time limit.
func (m *MemberStatus) IsFallingBehind() bool { return m.isFallingBehind }

// measureUnarchivedBytes includes the log after the archive's end that `archive release` has taken out of its hold.
func (s *Status) measureUnarchivedBytes(archive *wire.ArchiveStatus) int64 {
	if archive.Extent == nil {
		return archive.HeldBytes
	}
	return max(archive.HeldBytes, int64(s.primary.Report.Saved.Position)-int64(archive.Extent.End.Position))
}

// isHoldMovingToArchive reports whether the archive takes the hold of member off the nodes as it grows.
func (s *Status) isHoldMovingToArchive(member *MemberStatus) bool {
	archive, view := s.getArchiveView(), s.findStandbyView(member.ID)
	if archive == nil || !isArchiveKeepingUp(archive, s.Configuration.Policy.Archive) {
		return false
	}
	if view.IsHeldInArchive || archive.Extent == nil {
		return view.IsHeldInArchive
	}
	end := view.Copy.Saved.Position
	if _, isArchived := archive.Extent.Ranges.Find(end); !isArchived {
		return false
	}
	if view.Connected { // Its hold moves when it reaches a limit, if member reads the archive.
		return s.hasArchiveAccess(member.node)
	}
	// Inside the history window IsHeldInArchive is false, but HeldBytes already omits the archived log that member lacks.
	return end > 0 && int64(end) < int64(s.primary.Report.Saved.Position)-view.HeldBytes
}

// isBehind reports whether the primary holds more for member than is in flight.
func (s *Status) isBehind(member *MemberStatus) bool {
	if member.ReceiveBytesPerSecond == nil || member.Role == topology.RoleNeedsResync {
		return false
	}
	// The write rate of an idle log does not account for a record that was just appended.
	isRecent := member.LagSeconds != nil && *member.LagSeconds < minForecastLagSeconds
	isInFlight := isRecent || *member.LagBytes <= uint64(minForecastLagSeconds**s.WriteBytesPerSecond)
	return !member.Connected || *member.LagBytes > 0 && (member.Role == topology.RoleJoining || !isInFlight)
}

// forecastHold finds the first limit that the hold of member reaches. Every node applies every hold, so each disk counts,
// with the other logs that fill it.
func (s *Status) forecastHold(member *MemberStatus, growthRate float64) {
	addLimit := func(limit string, seconds float64) {
		if member.HoldSecondsLeft == nil || seconds < *member.HoldSecondsLeft {
			member.HoldLimit, member.HoldSecondsLeft = limit, &seconds
		}
	}
	if maxHoldBytes := s.Configuration.Policy.MaxHoldBytes; maxHoldBytes > 0 {
		heldBytes := *member.HeldBytes
		if archive := s.getArchiveView(); archive != nil && s.findStandbyView(member.ID).IsHeldInArchive {
			heldBytes = min(heldBytes, s.measureUnarchivedBytes(archive)) // Only the log that is not archived counts against that limit.
		}
		addLimit(maxHoldLimit, float64(max(maxHoldBytes-heldBytes, 0))/growthRate)
	}
	for index := range s.Members {
		if other := &s.Members[index]; other != member && other.Reachable && other.Connected {
			// The log grows on that disk only once the hold is longer than what it has.
			spareBytes, growth := *other.RetainedBytes-*member.HeldBytes, other.node.OtherLogs
			seconds := growth.EstimateFillSeconds(*other.FreeBytes+spareBytes, growthRate)
			addLimit("the disk capacity of "+other.Name, seconds)
		}
	}
}

func describeFillRate(ownRate int64, others wire.DiskGrowth) string {
	if otherRate := others.BytesPerSecond + others.WindowBytesPerSecond; otherRate > 0 {
		return FormatRate(ownRate) + ", and " + FormatRate(otherRate) + " in other logs"
	}
	return FormatRate(ownRate)
}
