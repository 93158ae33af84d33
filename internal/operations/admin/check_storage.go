package admin

// checkFiles reports the files of a node that need an operator.
func (l *findingList) checkFiles(member *MemberStatus) {
	if !member.Reachable {
		return
	}
	if cause := member.node.MaintenanceError; cause != "" {
		l.add(SeverityWarning, "maintenance_failed", "", "%s cannot delete or prepare a file: %s", member.Name, cause)
	}
	for _, directory := range member.node.DivergedQuarantines {
		l.add(SeverityWarning, "diverged_log", "epochlog inspect --records "+directory,
			"%s had records that an override gave up, and any of them that were acknowledged are lost; they are in %s, whose removal ends this warning",
			member.Name, directory)
	}
	for _, tail := range member.node.TornTails {
		l.add(SeverityWarning, "torn_tail", "",
			"%s cut invalid bytes off its log at offset %d; if disk damage and not a crash left them, acknowledged records from that offset are lost; "+
				"they are in %s, whose deletion ends this warning", member.Name, tail.Offset, tail.Path)
	}
}
