package admin

import (
	"cmp"
	"maps"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/units"
)

const (
	removeStandbyCommand  = "epochlog standby remove "
	codeMemberUnreachable = "member_unreachable"
)

func (l *findingList) diagnoseMembers(status *Status) {
	var disconnected []*MemberStatus
	throttled := map[wire.Throttle][]*MemberStatus{}
	for index := range status.Members {
		switch member := &status.Members[index]; {
		case status.replies.findReplicaFailure(member) != "": // Its node serves the other logs, so that need not be removed.
			l.add(gradeHold(member), "replica_failed", "", "the replica on %s has failed%s; the node tries again by itself, so remove the cause: %s",
				member.Name, describeHold(member), status.replies.findReplicaFailure(member))
		case member.Role == topology.RolePrimary:
		case member.Connected && member.RejoinObstacle != "":
			l.add(SeverityWarning, "needs_resync", "epochlog standby resync "+member.Name,
				"%s, and it keeps the log that it has: %s", describeResyncHold(member), member.RejoinObstacle)
		case member.Role == topology.RoleNeedsResync && member.Connected:
			l.add(SeverityWarning, "needs_resync", "", "%s; it joins again by itself once a test of its link has passed", describeResyncHold(member))
		case member.Role == topology.RoleNeedsResync:
			l.add(SeverityWarning, "needs_resync", removeStandbyCommand+member.Name,
				"%s; it joins again once it is connected, or you can retire it", describeResyncHold(member))
		case member.Role == topology.RoleJoining && !member.Reachable && !member.Connected:
			l.add(gradeHold(member), "joining_unreachable", "epochlog node --config "+member.Name+"/config.toml",
				"%s joins once it runs at %s%s", member.Name, member.Address, describeHold(member))
		case !member.Reachable:
			status.unreachable = append(status.unreachable, member)
		case status.primary == nil:
		case !member.Connected && member.node.Report.Epoch == 0 && member.node.Term == 0:
			l.add(gradeHold(member), "member_disconnected", "",
				"%s has an empty disk, and has reached no witness that its config.toml lists%s; repair the network, or list the current ones under [[witnesses]] and restart it",
				member.Name, describeHold(member))
		case !member.Connected:
			disconnected = append(disconnected, member)
		case len(status.findStandbyView(member.ID).AwaitedHolders) > 0:
			l.add(SeverityWarning, "held_log_unavailable", "", "%s waits for log that no reachable member has; start one of %s, or remove them with --allow-history-loss",
				member.Name, formatNames(status.findStandbyView(member.ID).AwaitedHolders))
		case member.Throttle != "" && member.CatchUpSeconds == nil:
			throttled[member.Throttle] = append(throttled[member.Throttle], member)
		case status.isBehind(member):
			l.diagnoseCopy(status, member)
		case !member.Readable && member.Role != topology.RoleJoining:
			l.add(SeverityWarning, "not_readable", "", "%s serves no reads: %s", member.Name, member.Detail)
		}
		l.diagnoseDisk(status, &status.Members[index])
	}
	for _, throttle := range slices.Sorted(maps.Keys(throttled)) {
		l.addThrottled(status, throttle, throttled[throttle])
	}
	l.diagnoseHistory(status)
	l.addUnreachable(status.unreachable)
	l.addOutage(disconnected, "member_disconnected", "running, but not connected to the primary", "reconnect")
}

func (l *findingList) addUnreachable(members []*MemberStatus) {
	l.addOutage(members, codeMemberUnreachable, "unreachable", "start")
}

// addOutage reports one finding for all members, since a site fails as a whole.
// It describes the largest hold.
func (l *findingList) addOutage(members []*MemberStatus, code, state, remedy string) {
	if len(members) == 0 {
		return
	}
	worst := slices.MaxFunc(members, func(left, right *MemberStatus) int { return cmp.Compare(getHeldBytes(left), getHeldBytes(right)) })
	if len(members) == 1 {
		if !worst.Reachable {
			state += " (" + worst.Detail + ")"
		}
		l.add(gradeHold(worst), code, removeStandbyCommand+worst.Name, "%s is %s%s; %s it, or retire it", worst.Name, state, describeHold(worst), remedy)
		return
	}
	var names []string
	for _, member := range members {
		names = append(names, member.Name)
	}
	l.add(gradeHold(worst), code, removeStandbyCommand+"NAME", "%s are %s%s; %s them, or retire them",
		formatNames(names), state, describeHold(worst), remedy)
}

func (l *findingList) diagnoseCopy(status *Status, member *MemberStatus) {
	remaining, rate := units.FormatBytes(int64(*member.LagBytes)), FormatRate(*member.ReceiveBytesPerSecond)
	switch {
	case member.CatchUpSeconds != nil:
		l.add(SeverityOK, "catching_up", "", "%s has %s to copy at %s, and catches up in about %s",
			member.Name, remaining, rate, FormatSeconds(*member.CatchUpSeconds))
	case *member.ReceiveBytesPerSecond == 0:
		// The rate of a new connection is not measured yet, so it forecasts nothing.
		l.add(SeverityWarning, "no_progress", "", "%s has %s to copy, and no progress has been measured yet", member.Name, remaining)
	default:
		l.add(gradeHold(member), "not_gaining", removeStandbyCommand+member.Name,
			"%s cannot gain on the primary: it receives %s while the log grows by %s%s; "+
				"check its link, its disk and both nodes' processors, or retire it",
			member.Name, rate, FormatRate(*status.WriteBytesPerSecond), describeHold(member))
	}
}

func gradeHold(member *MemberStatus) Severity {
	if member.HoldSecondsLeft != nil && *member.HoldSecondsLeft < criticalTimeLeft.Seconds() {
		return SeverityCritical
	}
	return SeverityWarning
}

// getHeldBytes returns 0 if the hold is unknown.
func getHeldBytes(member *MemberStatus) int64 { return *cmp.Or(member.HeldBytes, new(int64)) }

// describeHold returns a clause about the log held for member, or "".
func describeHold(member *MemberStatus) string {
	if getHeldBytes(member) == 0 {
		return ""
	}
	clause := "; " + units.FormatBytes(*member.HeldBytes) + " is held for " + member.Name
	if member.HoldSecondsLeft != nil {
		clause += ", with " + FormatSeconds(*member.HoldSecondsLeft) + " left before it needs a resync"
	}
	return clause
}

// describeResyncHold returns a clause about the log held for a member that needs a resync, which lasts until the baseline is committed.
func describeResyncHold(member *MemberStatus) string {
	if getHeldBytes(member) == 0 {
		return "no log is held for " + member.Name
	}
	return units.FormatBytes(*member.HeldBytes) + " is held for " + member.Name + " until the witnesses have recorded which log its windows cover"
}

func (l *findingList) diagnoseDisk(status *Status, member *MemberStatus) {
	if !member.Reachable {
		return
	}
	// A primary is also unhealthy while it is stuck at damage.
	if report := member.node.Report; !report.Healthy && (member.Role != topology.RolePrimary || !report.Damaged) {
		l.add(SeverityWarning, "flush_stalled", "", "a write to the disk of %s has lasted longer than failure_timeout, and its durable log ends at offset %d; repair the disk, or retire the node",
			member.Name, member.node.Durable.Offset)
	}
	if member.node.Report.Damaged {
		l.add(SeverityWarning, "damaged", "epochlog verify", "%s has damaged log, which it repairs from a peer", member.Name)
	}
	if member.node.HasDamagedHistory {
		l.add(SeverityWarning, "damaged", "epochlog verify", "%s has damaged history, which it replaces if another holder has that", member.Name)
	}
	if *member.FreeBytes <= 0 && member.Role != topology.RolePrimary {
		l.addDiskFull(status, member.node, member.Name+" has no free space above its reserve")
	}
}

// addDiskFull names the archive's hold if that is most of the log of node and starts before its windows, since no shorter window frees it.
// A working archive holds the unfinished segment too.
func (l *findingList) addDiskFull(status *Status, node *wire.NodeStatus, message string) {
	if node.HasLargerLog {
		l.add(SeverityCritical, "disk_full", "epochlog log list", "%s; another log takes more of that disk", message)
		return
	}
	command := suggestSpaceCommand(status)
	if archive := status.getArchiveView(); archive != nil && archive.HeldBytes > max(getRetainedBytes(node)/2, status.Configuration.Policy.SegmentBytes) {
		windowStart := min(node.Copy.PolicyStart.Position, node.Copy.OwnStart.Position, status.primary.Report.Saved.Position)
		if archive.HeldBytes > int64(status.primary.Report.Saved.Position-windowStart) {
			command = "epochlog archive release"
			message += "; " + units.FormatBytes(archive.HeldBytes) + " is held for the archive: repair the store, or start any unreachable member, which may have log that the archive lacks; otherwise accept a gap"
		}
	}
	l.add(SeverityCritical, "disk_full", command, "%s", message)
}

// suggestSpaceCommand names the command that frees the most log: the removal of
// the standby with the largest hold if that hold covers most of the retained
// log, and otherwise a shorter history.
func suggestSpaceCommand(status *Status) string {
	largest := slices.MaxFunc(status.Members, func(left, right MemberStatus) int { return cmp.Compare(getHeldBytes(&left), getHeldBytes(&right)) })
	window := status.Configuration.Policy.History
	switch {
	case status.Configuration.LogKind == topology.LogKindPostgres:
		return "epochlog postgres trim BACKUP_DIRECTORY"
	case window.UntilTrim:
		return "epochlog trim OFFSET"
	case getHeldBytes(&largest) > max(window.Bytes, getRetainedBytes(status.primary)/2):
		return removeStandbyCommand + largest.Name
	default:
		return "epochlog policy set history_bytes SIZE"
	}
}
