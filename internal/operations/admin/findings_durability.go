package admin

import (
	"fmt"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// diagnoseDurability reports the settings under which one failure loses saved records.
func diagnoseDurability(status *Status, replies replySet) []Finding {
	findings := append(findingList(CheckCopyCount(status.Configuration)), diagnoseSites(status)...)

	checkProcess := func(name, address string, severity Severity) {
		if process, _ := replies.findProcess(name, address); process != nil && process.MemoryBacked {
			findings.add(severity, "memory_backed", "",
				"the data directory of %s is in memory, so a reboot erases it; stop the process and move the directory to a disk", name)
		}
	}
	for _, member := range status.Members {
		severity := SeverityWarning
		if member.Role == topology.RolePrimary || member.Role == topology.RoleSync {
			severity = SeverityCritical
		}
		checkProcess(member.Name, member.Address, severity)
	}
	for _, witness := range status.Witnesses {
		checkProcess(witness.Name, witness.Address, SeverityWarning)
	}
	return findings
}

// CheckCopyCount warns if a record is saved once it is on a single disk, or on fewer than an operator chose.
func CheckCopyCount(configuration *topology.View) []Finding {
	var findings findingList
	policy := &configuration.Policy
	command := fmt.Sprintf("epochlog policy set sync_standbys %d", max(1, policy.GetNormalSyncStandbys()))
	switch {
	case policy.SyncStandbys == 0:
		if len(configuration.Members) == 1 {
			command = suggestReplica(configuration, "SITE")
		}
		findings.add(SeverityWarning, "single_copy", command,
			"sync_standbys is 0, so no failover is possible, and the loss of the primary's disk loses saved records")
	case policy.SyncStandbys < policy.NormalSyncStandbys:
		findings.add(SeverityWarning, "lowered_sync_standbys", command,
			"an override lowered sync_standbys from %d to %d; raise it once enough standbys run, or set it to %[2]d to keep that value",
			policy.NormalSyncStandbys, policy.SyncStandbys)
	}
	return findings
}
