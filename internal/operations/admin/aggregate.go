package admin

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/witness"
)

// describeMissingReplica explains why a node that answers has no status of a log. failure may be empty.
func describeMissingReplica(failure string) string {
	if failure == "" {
		return "it has no open replica of the log"
	}
	return "its replica has failed: " + failure
}

// processReply is the result of one status request.
type processReply struct {
	process *ProcessStatus
	err     error
}

// replySet holds the replies by endpoint, not by name: a removed process may
// still run under its name at its old address.
type replySet map[wire.Endpoint]processReply

// findProcess returns the status of an endpoint, or the reason for its absence.
func (r replySet) findProcess(name, address string) (process *ProcessStatus, problem string) {
	reply, found := r[wire.Endpoint{Name: name, Address: address}]
	switch {
	case !found:
		return nil, "no reply yet"
	case reply.err != nil:
		return nil, reply.err.Error()
	case reply.process.Node == nil && reply.process.Witness == nil:
		return nil, describeMissingReplica(reply.process.ReplicaFailure)
	default:
		return reply.process, ""
	}
}

// findReplicaFailure returns why the node of member, which has answered, cannot run its replica. It returns "" otherwise.
func (r replySet) findReplicaFailure(member *MemberStatus) string {
	if reply := r[wire.Endpoint{Name: member.Name, Address: member.Address}]; reply.process != nil {
		return reply.process.ReplicaFailure
	}
	return ""
}

// buildStatus aggregates replies under configuration, the newest one known.
func buildStatus(configuration *topology.View, replies replySet, now time.Time) *Status {
	status := &Status{
		Cluster:       configuration.ClusterID,
		Log:           configuration.GetName(),
		LogID:         configuration.Log,
		Time:          now,
		Epoch:         configuration.Epoch,
		Term:          configuration.Term,
		Configuration: configuration,
		replies:       replies,
	}
	status.addWitnesses(replies)
	status.addPrimary(replies)
	for index := range configuration.Members {
		member := &configuration.Members[index]
		status.addMember(member, replies)
		status.Members[index].Build = status.findBuild(member.Name, member.Address)
	}
	slices.SortStableFunc(status.Members, func(left, right MemberStatus) int {
		return cmp.Or(cmp.Compare(rankRole(left.Role), rankRole(right.Role)), cmp.Compare(left.Site, right.Site))
	})
	status.explainBottleneck()
	status.addForecasts()
	status.Database = describeDatabase(status, replies)
	status.Archive = describeArchive(status)
	if status.primary != nil {
		status.Consumers = status.primary.Primary.Consumers
	}
	status.History = describeHistory(status)
	status.Findings = sortFindings(append(diagnoseStatus(status), diagnoseDurability(status, replies)...))
	status.explainProtocolMismatch()
	return status
}

func rankRole(role topology.Role) int {
	switch role {
	case topology.RolePrimary:
		return 0
	case topology.RoleSync:
		return 1
	default:
		return 2
	}
}

func (s *Status) addWitnesses(replies replySet) {
	for _, member := range s.Configuration.Witnesses {
		entry := WitnessStatus{Name: member.Name, Site: member.Site, Address: member.Address, Learner: member.Learner}
		entry.Build = s.findBuild(member.Name, member.Address)
		var process *ProcessStatus
		process, entry.Detail = replies.findProcess(member.Name, member.Address)
		if process != nil && process.Witness != nil {
			report := new(*process.Witness)
			if s.LogID != ids.DefaultLog && !report.IsVoting() { // Only an override of the cluster restores a vote.
				addLogFlags(topology.DefaultLogName, &report.Command, &report.WaitingFor)
			}
			entry.report, entry.Reachable, entry.CertificateExpiry = report, true, process.CertificateExpiry
			entry.Epoch, entry.Detail, entry.NeedsTrustDisks = new(report.Epoch), report.WaitingFor, report.NeedsTrustDisks
			entry.Leader = report.State == witness.StateLeader
			entry.Voting = !member.Learner && report.IsVoting()
		}
		s.Witnesses = append(s.Witnesses, entry)
	}
	s.WitnessMajority = s.countVoting(s.Configuration) >= s.Configuration.GetMajority()
}

// addPrimary decides whether the cluster is writable. Only the process that the
// newest configuration appoints is trusted, and only after it has confirmed
// its term: a deposed primary that has just resumed still claims to be writable.
func (s *Status) addPrimary(replies replySet) {
	if s.Term == 0 {
		s.Reason = "no primary has been appointed yet"
		return
	}
	appointed := s.Configuration.Primary()
	member := s.Configuration.FindMember(appointed.Member)
	s.Primary = member.Name
	process, problem := replies.findProcess(member.Name, member.Address)
	switch {
	case process == nil || process.Node == nil:
		s.Reason = fmt.Sprintf("the primary %s is unreachable (%s)", member.Name, problem)
		return
	case !process.Node.Report.Process.IsSameOpening(appointed):
		s.Reason = fmt.Sprintf("the primary %s restarted, which ended term %d", member.Name, s.Term)
		return
	case process.Node.Primary == nil || process.Node.Term != s.Term:
		s.Reason = fmt.Sprintf("%s is appointed for term %d but does not lead it yet", member.Name, s.Term)
		s.isAppointeeFull = process.Node.FreeBytes <= 0
		return
	}
	s.primary = process.Node
	s.WriteBytesPerSecond = new(s.primary.Primary.WriteBytesPerSecond)
	s.Bottleneck = newBottleneck(s.primary.Primary.Bottleneck)
	if process.Bounds != nil {
		s.SavedOffset, s.MinSavedOffset = new(process.Bounds.SavedOffset), process.Bounds.SavedOffset
	}
	switch {
	case !s.primary.Primary.Writable:
		s.Reason = s.primary.Primary.Reason
	case process.Bounds == nil:
		s.Reason = fmt.Sprintf("the primary %s could not confirm that it still leads term %d", member.Name, s.Term)
	default:
		s.Writable = true
	}
}

func (s *Status) addMember(member *topology.Member, replies replySet) {
	entry := MemberStatus{
		Name: member.Name, Site: member.Site, Address: member.Address,
		ID: member.ID, Role: s.Configuration.GetRole(member), Retiring: member.Retiring,
	}
	if view := s.findStandbyView(member.ID); view != nil {
		entry.Connected, entry.Relay, entry.HeldBytes = view.Connected, view.Relay, new(view.HeldBytes)
		entry.ReceiveBytesPerSecond, entry.RejoinObstacle = new(view.ReceiveBytesPerSecond), view.RejoinObstacle
		entry.Throttle = view.Throttle
		entry.setLag(view.Lag)
	} else if s.primary != nil && entry.Role == topology.RolePrimary {
		entry.Connected, entry.HeldBytes = true, new(int64(0))
		entry.setLag(wire.Lag{})
	}
	var process *ProcessStatus
	process, entry.Detail = replies.findProcess(member.Name, member.Address)
	if process != nil && process.Node != nil {
		entry.CertificateExpiry, entry.Drain = process.CertificateExpiry, process.Node.Drain
		entry.setOwnReport(process.Node)
		own := &process.Node.Backfill
		entry.Complete = own.IsComplete && own.PolicyWindow == s.Configuration.Policy.History && reflect.DeepEqual(own.OwnWindow, member.History)
		if entry.Detail == "" && s.primary != nil && !entry.Connected {
			entry.Detail = "not connected to the primary"
		}
		// What a node saved before a forced failover may have been discarded.
		if s.Configuration.KeepsSavedLogOf(process.Node.Report.LastTerm) && s.SavedOffset == nil {
			s.MinSavedOffset = max(s.MinSavedOffset, process.Node.Report.Saved.Offset)
		}
	}
	s.Members = append(s.Members, entry)
}

func (m *MemberStatus) setLag(lag wire.Lag) {
	m.LagRecords, m.LagBytes, m.LagSeconds = new(lag.Records), new(lag.Bytes), lag.GetSeconds()
}

// setOwnReport adds what only the member knows. Its lag in records and bytes is
// not used, because a member that is cut off does not know what it lacks.
func (m *MemberStatus) setOwnReport(node *wire.NodeStatus) {
	m.node, m.Reachable, m.Readable, m.Detail = node, true, node.Readable, node.Reason
	m.FirstOffset, m.FreeBytes = new(node.FirstOffset), new(max(node.FreeBytes, 0))
	m.RetainedBytes = new(getRetainedBytes(node))
	m.LagSeconds = node.Lag.GetSeconds()
	m.setHistory(node)
}
