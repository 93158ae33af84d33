package admin

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// lastUnreportedProtocol is the highest version whose processes do not report it.
const lastUnreportedProtocol = 5

// codesOfLostContact name the findings that a protocol mismatch can cause, and whose causes and advice are then wrong.
var codesOfLostContact = []string{
	"member_disconnected", "no_primary", "no_witness_majority", "not_writable", "primary_isolated", "primary_suspected",
	"sync_set_unmet", "witness_learner", "witness_not_voting", "witnesses_halted",
}

// findProtocols returns the version of each member and witness that has answered, or 0 if nobody knows it.
func (s *Status) findProtocols() map[string]int {
	versions := map[string]int{}
	for _, endpoint := range listEndpoints(s.Configuration) {
		if process := s.replies[endpoint].process; process != nil {
			versions[endpoint.Name] = process.Protocol
		}
	}
	// The earlier builds among the processes show their versions only to their peers.
	for _, reply := range s.replies {
		if reply.process == nil {
			continue
		}
		for name, version := range reply.process.IncompatiblePeers {
			if own, hasAnswered := versions[name]; hasAnswered && own == 0 && version <= lastUnreportedProtocol {
				versions[name] = version
			}
		}
	}
	return versions
}

func describeProtocol(version int) string {
	if version == 0 {
		return fmt.Sprintf("version %d or earlier", lastUnreportedProtocol)
	}
	return fmt.Sprintf("version %d", version)
}

// explainProtocolMismatch replaces what the processes conclude from each other's silence, if they speak different versions.
func (s *Status) explainProtocolMismatch() {
	versions, namesByVersion := s.findProtocols(), map[int][]string{}
	for _, name := range slices.Sorted(maps.Keys(versions)) {
		namesByVersion[versions[name]] = append(namesByVersion[versions[name]], name)
	}
	if len(namesByVersion) < 2 {
		return
	}
	var groups []string
	for _, version := range slices.Sorted(maps.Keys(namesByVersion)) {
		groups = append(groups, describeProtocol(version)+" on "+formatNames(namesByVersion[version]))
	}
	s.protocols = strings.Join(groups, "; ")
	for index := range s.Witnesses {
		if witness := &s.Witnesses[index]; witness.Reachable && (witness.Detail != "" || !witness.Voting) {
			witness.Detail = "speaks protocol " + describeProtocol(versions[witness.Name])
		}
	}
	for index := range s.Members {
		if member := &s.Members[index]; member.Reachable && !member.Connected {
			member.Detail = "speaks protocol " + describeProtocol(versions[member.Name])
		}
	}
	severity, consequence := SeverityWarning, ""
	if !s.Writable {
		severity, consequence = SeverityCritical, "writes wait; "
		if s.primary != nil && !s.primary.HasConflict && s.primary.FreeBytes > 0 { // Its own reason takes the silent standbys for stopped.
			s.Reason = "the primary " + s.Primary + " waits for its standbys, and some processes speak another protocol version"
		}
	} else if !s.WitnessMajority {
		severity, consequence = SeverityCritical, "changes and failover wait; "
	}
	var findings findingList
	findings.add(severity, "protocol_mismatch", "",
		"%sprocesses that run cannot talk to each other, because their protocols differ (%s); "+
			"install the newer release on every host, and restart its processes",
		consequence, s.protocols)
	isExplained := func(finding Finding) bool { return slices.Contains(codesOfLostContact, finding.Code) }
	s.Findings = sortFindings(append(findings, slices.DeleteFunc(s.Findings, isExplained)...))
}

// warnOfProtocolMismatch belongs in the plan of every override.
func (p planner) warnOfProtocolMismatch() {
	if p.status.protocols != "" {
		p.addRisk("running processes are silent because their protocols differ (%s); upgrade them instead, which loses nothing",
			p.status.protocols)
	}
}
