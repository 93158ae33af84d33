package admin

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"
)

// recentContact is how long a standby's last contact with a primary counts as a sign of life.
const recentContact = time.Minute

const livePrimaryConsequence = "whatever it saves until it learns of the new term is lost too, so stop it"

// describeLivePrimary returns the strongest evidence in status that the primary which an
// override deposes still runs, or "" if there is none. It can then go on saving records.
func describeLivePrimary(status *Status) string {
	primary := status.FindMember(status.Primary)
	if primary == nil || isPrimaryStopped(status, primary) {
		return ""
	}
	if status.Writable {
		return fmt.Sprintf("%s STILL ACCEPTS WRITES, at offset %d; %s", primary.Name, *status.SavedOffset, livePrimaryConsequence)
	}
	var observations []string
	if primary.Reachable {
		observations = append(observations, "it answers status requests")
	}
	for _, witness := range status.Witnesses {
		if report := witness.report; report != nil && report.Term == status.Term && witness.Voting && report.PrimaryUnreachable == "" {
			observations = append(observations, witness.Name+" reaches it")
		}
	}
	if observer := findLatestObserver(status); observer != nil {
		observations = append(observations, fmt.Sprintf("%s heard from it %s ago", observer.Name, FormatSeconds(*observer.LagSeconds)))
	}
	if len(observations) == 0 {
		return ""
	}
	return fmt.Sprintf("%s MAY STILL ACCEPT WRITES: %s; %s", primary.Name, formatNames(observations), livePrimaryConsequence)
}

// isPrimaryStopped reports whether the appointed process is known to have ended.
func isPrimaryStopped(status *Status, primary *MemberStatus) bool {
	if primary.node != nil {
		return !primary.node.Report.Process.IsSameOpening(status.Configuration.Primary())
	}
	return primary.Detail == syscall.ECONNREFUSED.Error()
}

// findLatestObserver returns the standby with the lowest staleness, which is the time since
// a primary that had confirmed its term last brought it up to date. It is nil beyond recentContact.
func findLatestObserver(status *Status) (latest *MemberStatus) {
	for index := range status.Members {
		member := &status.Members[index]
		isRecent := member.node != nil && member.Name != status.Primary && member.LagSeconds != nil && *member.LagSeconds < recentContact.Seconds()
		if isRecent && (latest == nil || *member.LagSeconds < *latest.LagSeconds) {
			latest = member
		}
	}
	return latest
}

// describeSilentPrimary is the warning for a primary that nobody has heard, or "" if it has stopped.
func describeSilentPrimary(status *Status) string {
	if primary := status.FindMember(status.Primary); primary != nil && !isPrimaryStopped(status, primary) {
		return fmt.Sprintf("%s is silent, but not known to have stopped; %s", primary.Name, livePrimaryConsequence)
	}
	return ""
}

// mergeLivePrimary adds what the operator sees to what the witness saw. They reach different
// processes, so the stronger of the two warnings is kept.
func mergeLivePrimary(risks []string, status *Status) []string {
	warning := describeLivePrimary(status)
	if warning == "" || !status.Writable && slices.ContainsFunc(risks, func(risk string) bool { return strings.Contains(risk, "STILL ACCEPT") }) {
		return risks
	}
	return append(slices.DeleteFunc(risks, func(risk string) bool { return strings.HasSuffix(risk, livePrimaryConsequence) }), warning)
}
