package hostcore

import (
	"maps"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/node/authority"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// maxMessageRecords bounds the records or changes in one message, each of about 1.5 KB.
const maxMessageRecords = 32

// HandleControl handles a message from a witness.
func (c *Core) HandleControl(now time.Time, from wire.Peer, message *wire.Control) {
	isCurrent := c.witnesses.HasProcess(from)
	delete(c.refusingWitnesses, from.Name)
	switch {
	case !from.IsWitness || c.isHalted:
	case message.Probe != nil && isCurrent:
		c.answerProbe(now, from.Endpoint, message.Probe)
	case message.Probe != nil && c.witnesses.MayIntroduceMembers(from):
		c.send(from.Endpoint, &wire.Control{Poll: c.newClusterPoll()})
	case message.Survey != nil && isCurrent:
		c.answerSurvey(from.Endpoint, message.Survey)
	case message.Poll != nil:
		c.answerPoll(from.Endpoint, message.Poll)
	case message.Announce != nil && isCurrent:
		c.handleAnnounce(now, from.Endpoint, message.Announce)
	case message.Announce != nil && c.witnesses.MayIntroduceMembers(from) && c.witnesses.IsEndorsed(from.Name, message.Announce):
		c.startEvent(c.defaultReplica).HandleIntroduction(now, message.Announce)
	case message.Announce != nil && c.defaultReplica.Node.GetView() == nil && c.witnesses.IsIsolated() && !c.hasWarnedOfSeeds:
		c.hasWarnedOfSeeds = true
		c.logger.Warn("the disk is empty, and no witness of the configuration file answers; "+
			"if they were replaced, list the current ones under [[witnesses]] and restart", "unlisted_witness", from.Name)
	}
}

// HandleRejection handles the error with which an authenticated peer ended a connection.
func (c *Core) HandleRejection(now time.Time, by wire.Peer, refusal *wire.Error) {
	c.witnesses.RecordRevocation(by, refusal.RevokedEpoch)
	c.followDefaultReplica(now)
}

func (c *Core) answerProbe(now time.Time, from wire.Endpoint, probe *wire.Probe) {
	if probe.CanCommit {
		c.witnesses.RecordContact(now, from.Name)
	}
	c.reviewStalledJob(now)
	unfitCount := min(len(c.unfitLogs), wire.MaxUnfitLogs)
	reply := &wire.ProbeReply{
		Nonce: probe.Nonce, Boot: c.options.Replica.Boot, IsDraining: c.drainStatus != nil,
		MinVersion: c.defaultReplica.Node.GetStoredMinVersion(),
		UnfitLogs:  slices.Clone(c.unfitLogs[:unfitCount]), HasMoreUnfitLogs: unfitCount < len(c.unfitLogs),
	}
	for _, log := range probe.Logs[:min(len(probe.Logs), wire.MaxProbeLogs)] {
		switch s := c.slots[log]; {
		case s == nil:
		case s.phase == phaseRunning:
			reply.Reports = append(reply.Reports, s.replica.Node.GetLogReport(now))
		case s.failure != nil:
			reply.Reports = append(reply.Reports, wire.LogReport{Log: log})
		case s.isStalled && c.isAppointedUnopened(s): // An empty report would say that this opening has ended.
			reply.Reports = append(reply.Reports, wire.LogReport{Log: log, Report: topology.Report{Process: s.record.Primary()}})
		}
	}
	c.savedOffsets.FillReply(probe, reply)
	c.send(from, &wire.Control{ProbeReply: reply})
}

func (c *Core) setUnfit(s *slot, isUnfit bool) {
	if index, wasUnfit := slices.BinarySearch(c.unfitLogs, s.log); isUnfit && !wasUnfit {
		c.unfitLogs = slices.Insert(c.unfitLogs, index, s.log)
	} else if wasUnfit && !isUnfit {
		c.unfitLogs = slices.Delete(c.unfitLogs, index, index+1)
	}
}

// answerPoll lets witnesses whose disks were rolled back recover the records, or learn of their removal.
func (c *Core) answerPoll(from wire.Endpoint, poll *wire.Poll) {
	var newer []*topology.Configuration
	for _, log := range slices.Sorted(maps.Keys(poll.Epochs)) {
		if s := c.slots[log]; s != nil && s.getEpoch() > poll.Epochs[log] {
			newer = append(newer, s.getRecord())
		}
	}
	for records := range slices.Chunk(newer, maxMessageRecords) {
		announce := &wire.Announce{Logs: records, Nonce: poll.Nonce}
		if records[0].Log == ids.DefaultLog {
			announce.Cluster = c.defaultReplica.Node.GetCluster()
		}
		c.send(from, &wire.Control{Announce: announce})
	}
	if len(newer) == 0 && poll.Nonce != (wire.Nonce{}) {
		c.send(from, &wire.Control{Announce: &wire.Announce{Nonce: poll.Nonce}})
	}
}

func (c *Core) handleAnnounce(now time.Time, from wire.Endpoint, announce *wire.Announce) {
	announcement := replication.Announcement{
		Cluster: announce.Cluster, Configuration: announce.FindLog(ids.DefaultLog),
		ReadTime: c.getReadTime(announce.Nonce), IsHalted: announce.IsHalted,
	}
	if err := c.checkVersions(announce, !announcement.ReadTime.IsZero()); err != nil {
		c.handleHalt(now, c.defaultReplica, err)
		return
	}
	if announcement.Configuration != nil { // First, because it decides what the host does with the rest.
		if c.startEvent(c.defaultReplica).HandleAnnouncement(now, announcement) {
			c.witnesses.RecordAnswer()
		}
		c.observeReplica(now, c.defaultReplica)
	}
	for _, record := range announce.Logs {
		if record != nil && record.Log != ids.DefaultLog {
			announcement.Configuration = record
			c.handleRecord(now, announcement)
		}
	}
	isAnswer := !announcement.ReadTime.IsZero()
	c.handleRemovals(now, from, announce.Removals, isAnswer)
	for _, log := range announce.UnknownLogs {
		if s := c.slots[log]; s != nil && log != ids.DefaultLog && isAnswer && s.readReason == authority.ReadMembership {
			c.logger.Warn("the witnesses do not know a log on this disk; keeping its files, and not serving it",
				"log_id", log, "log", s.getName())
			s.isUnknown = true
			c.setReadReason(now, s, authority.ReadNone)
		}
	}
	if announce.Buckets != 0 && c.exclusion == "" {
		c.send(from, &wire.Control{Poll: c.inventory.NewPoll(announce.Buckets)})
	}
	c.isReadDue = c.isReadDue || isAnswer
}

// handleRecord takes the record of a log other than ids.DefaultLog.
func (c *Core) handleRecord(now time.Time, announcement replication.Announcement) {
	record := announcement.Configuration
	if record.IsDeleted || record.Cluster != c.cluster.ClusterID || len(record.CommitSet) == 0 {
		return
	}
	s := c.slots[record.Log]
	switch {
	case s != nil && s.phase == phaseRunning:
		s.isUnknown = false
		c.startEvent(s.replica).HandleAnnouncement(now, announcement)
		c.observeReplica(now, s.replica)
	case s != nil:
		if record.Epoch > s.getEpoch() {
			c.setRecord(s, record)
			c.cancelObsoleteRemoval(s)
		}
		if !announcement.ReadTime.IsZero() {
			c.setReadReason(now, s, authority.ReadNone)
		}
	case c.isMember && !announcement.IsHalted && record.FindMemberByName(c.getName()) != nil && !c.pastRemovals.supersedes(record):
		s = c.addSlot(record.Log)
		c.setRecord(s, record)
		c.enqueueSlot(s)
	}
}
