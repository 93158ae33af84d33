package admin

// checkTornTails reports the one loss that a node can suspect but not prove.
func (l *findingList) checkTornTails(member *MemberStatus) {
	if !member.Reachable {
		return
	}
	for _, tail := range member.node.TornTails {
		l.add(SeverityWarning, "torn_tail", "",
			"%s cut invalid bytes off its log at offset %d; if disk damage and not a crash left them, acknowledged records from that offset are lost; "+
				"they are in %s, whose deletion ends this warning", member.Name, tail.Offset, tail.Path)
	}
}
