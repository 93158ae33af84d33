package admin

import (
	"math"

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
		} else if limitBytes, limit := s.findHoldLimit(member); growthRate > 0 && limit != "" && !s.isHoldMovingToArchive(member) {
			heldBytes := *member.HeldBytes
			if archive := s.getArchiveView(); limit == maxHoldLimit && archive != nil && s.findStandbyView(member.ID).IsHeldInArchive {
				heldBytes = min(heldBytes, s.measureUnarchivedBytes(archive)) // Only the log that is not archived counts against that limit.
			}
			member.HoldSecondsLeft = new(float64(max(limitBytes-heldBytes, 0)) / growthRate)
			member.HoldLimit = limit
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

// findHoldLimit returns the size at which the hold of member is dropped, and
// what sets it. Every node applies every hold, so the smallest disk counts.
func (s *Status) findHoldLimit(member *MemberStatus) (limitBytes int64, limit string) {
	limitBytes = math.MaxInt64
	if maxHoldBytes := s.Configuration.Policy.MaxHoldBytes; maxHoldBytes > 0 {
		limitBytes, limit = maxHoldBytes, maxHoldLimit
	}
	for index := range s.Members {
		other := &s.Members[index]
		if other == member || !other.Reachable || !other.Connected {
			continue
		}
		if capacity := *other.RetainedBytes + *other.FreeBytes; capacity < limitBytes {
			limitBytes, limit = capacity, "the disk capacity of "+other.Name
		}
	}
	return limitBytes, limit
}
