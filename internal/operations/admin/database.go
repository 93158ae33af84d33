package admin

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/units"
)

// databaseAheadWarning is the WAL beyond the log's end that is a warning. It is PostgreSQL's default max_wal_size.
const databaseAheadWarning = 1 << 30

// DatabaseStatus describes the PostgreSQL database whose WAL the log holds.
type DatabaseStatus struct {
	// Attached is true if a receiver streams from the database. Otherwise Detail says why not.
	Attached bool   `json:"attached"`
	Detail   string `json:"detail,omitempty"`
	// Receiver names the node, if IsEmbedded, or the certificate of the process that streams from Server.
	Receiver   string `json:"receiver,omitempty"`
	IsEmbedded bool   `json:"is_embedded,omitempty"`
	Server     string `json:"server,omitempty"`
	Timeline   uint32 `json:"timeline,omitempty"`
	// Synchronous is true if commits wait for the log. If it is false, Detail names the
	// setting. It is nil if they cannot all be read, and Detail then says why.
	Synchronous *bool `json:"synchronous"`
	// UnpinnedReason, if set, names the settings that can change without a restart. A fence then needs its shutdown.
	UnpinnedReason string `json:"unpinned_reason,omitempty"`
	// AcceptedExceptions names the settings whose commits do not wait, as the operator has accepted.
	AcceptedExceptions []string `json:"accepted_exceptions,omitempty"`
	// AheadBytes is the WAL that the database has flushed and the log has not saved.
	AheadBytes *uint64 `json:"ahead_bytes"`
	// SavedLSN is the end of the WAL in the log. It is empty unless Attached is true.
	SavedLSN string `json:"saved_lsn,omitempty"`
	// CommitSeconds is how long recent commits have waited for the log, and RoundTripSeconds the part of it
	// on the link between the database and the receiver. Each is nil until it is measured.
	CommitSeconds    *float64 `json:"commit_seconds"`
	RoundTripSeconds *float64 `json:"round_trip_seconds"`
	// Replicas lists the hot standbys that stream from `postgres serve`.
	Replicas []ReportingReplica `json:"replicas,omitempty"`
	// SpareCount is the number of receivers that wait for the replication slot.
	SpareCount int `json:"spare_count"`

	isAsyncAccepted bool
	// isConnecting is true while the receiver of a new primary has found no problem but its predecessor's slot.
	isConnecting bool
	failedLogins []*wire.ReceiverStatus
	// embedded is the report of the receiver in the log's primary, or nil.
	embedded *wire.ReceiverStatus
}

// ReportingReplica is a wire.ReplicaLag.
type ReportingReplica struct {
	Name       string  `json:"name"`
	Address    string  `json:"address"`
	ReplayLSN  string  `json:"replay_lsn"`
	LagBytes   uint64  `json:"lag_bytes"`
	LagSeconds float64 `json:"lag_seconds"`
}

// DescribeLatency returns the latency of the database's commits, or "" if it is unknown.
func (d *DatabaseStatus) DescribeLatency() string {
	if d == nil || d.CommitSeconds == nil || d.RoundTripSeconds == nil {
		return ""
	}
	return fmt.Sprintf("%s for the database's commits, with a round trip of %s on its link",
		formatLatency(*d.CommitSeconds), formatLatency(*d.RoundTripSeconds))
}

func formatLSN(lsn uint64) string { return fmt.Sprintf("%X/%X", lsn>>32, uint32(lsn)) }

func convertMeasured(duration time.Duration) *float64 {
	if duration == 0 {
		return nil
	}
	return new(duration.Seconds())
}

// describeDatabase returns nil unless the log is for PostgreSQL's WAL.
func describeDatabase(status *Status, replies replySet) *DatabaseStatus {
	database := &DatabaseStatus{Detail: "no receiver is running"}
	var receivers []wire.ReceiverStatus
	for _, member := range status.Members {
		if process, _ := replies.findProcess(member.Name, member.Address); process == nil {
			continue
		} else if status.primary != nil && member.Name == status.Primary {
			// A receiver with the settings of an earlier epoch is about to stop.
			receivers = slices.DeleteFunc(slices.Clone(process.Receivers), func(receiver wire.ReceiverStatus) bool {
				return receiver.State == wire.ReceiverFeed || receiver.Database != nil && !receiver.Database.IsEqual(status.Configuration.Database)
			})
			for _, replica := range wire.ListReplicaLags(process.Receivers) {
				database.Replicas = append(database.Replicas,
					ReportingReplica{replica.Name, replica.Address, formatLSN(replica.ReplayLSN), replica.LagBytes, replica.Lag.Seconds()})
			}
		} else if standby := wire.FindReceiver(process.Receivers, wire.ReceiverStandby); standby != nil && standby.Problem != "" {
			database.failedLogins = append(database.failedLogins, standby)
		}
	}
	if !status.Configuration.HasDatabase() && wire.FindReceiver(receivers, wire.ReceiverStreaming) == nil {
		return nil
	}
	if status.primary == nil {
		database.Detail = "the log has no primary"
	}
	for _, receiver := range receivers {
		if receiver.State == wire.ReceiverSpare {
			database.SpareCount++
		}
		if receiver.IsEmbedded {
			database.embedded = &receiver
		}
	}
	if streaming := wire.FindReceiver(receivers, wire.ReceiverStreaming); streaming != nil {
		database.Attached, database.AheadBytes, database.isAsyncAccepted = true, new(streaming.AheadBytes), streaming.IsAsyncAccepted
		database.Receiver, database.IsEmbedded, database.Server, database.Timeline = streaming.Name, streaming.IsEmbedded, streaming.Server, streaming.Timeline
		database.UnpinnedReason, database.SavedLSN = streaming.UnpinnedReason, formatLSN(streaming.SavedLSN)
		database.CommitSeconds, database.RoundTripSeconds = convertMeasured(streaming.CommitLatency), convertMeasured(streaming.RoundTrip)
		database.setSynchronous(streaming)
	} else if len(receivers) > 0 {
		first := cmp.Or(wire.FindReceiver(receivers, wire.ReceiverDetached), &receivers[0])
		database.Detail = "the receiver " + first.Name + " reports: " + cmp.Or(first.Problem, "connecting")
		database.isConnecting = first.Problem == "" || first.State == wire.ReceiverSpare
	} else {
		database.isConnecting = status.Configuration.Database != nil
	}
	return database
}

func (d *DatabaseStatus) setSynchronous(streaming *wire.ReceiverStatus) {
	unaccepted := streaming.ListUnaccepted()
	if d.Detail = cmp.Or(wire.DescribeExceptions(unaccepted), streaming.UnverifiedReason); len(unaccepted) > 0 || d.Detail == "" {
		d.Synchronous = new(len(unaccepted) == 0)
	}
	for _, exception := range streaming.Exceptions {
		if !slices.Contains(unaccepted, exception) {
			d.AcceptedExceptions = append(d.AcceptedExceptions, exception.Name)
		}
	}
}

func diagnoseDatabase(status *Status) (findings findingList) {
	database := status.Database
	switch {
	case database == nil || status.primary == nil: // A missing primary has its own finding.
		return nil
	case !database.Attached:
		var command string
		if status.Configuration.Database == nil {
			command = "epochlog postgres attach --host HOST:PORT"
		}
		findings.add(SeverityCritical, "database_detached", command, "the database is not attached, so its commits wait or are not saved: %s", database.Detail)
		return findings
	case database.Synchronous == nil:
		findings.add(SeverityWarning, "database_unverified", "",
			"the database at %s may be unprotected, and a failover would be refused: %s", database.Server, database.Detail)
	case !*database.Synchronous && database.isAsyncAccepted:
		findings.add(SeverityWarning, "database_async", "", "the database at %s is unprotected, which --async-timeout 0 accepts: %s", database.Server, database.Detail)
	case !*database.Synchronous:
		findings.add(SeverityCritical, "database_async", "", "the database at %s is unprotected: %s", database.Server, database.Detail)
	}
	if database.UnpinnedReason != "" {
		findings.add(SeverityWarning, "database_unpinned", "epochlog postgres wrap --help",
			"unless the database at %s is shut down first, a failover would be refused, since its settings could change unseen: "+
				"%s, expected \"command line\"",
			database.Server, database.UnpinnedReason)
	}
	if *database.AheadBytes > databaseAheadWarning {
		findings.add(SeverityWarning, "database_ahead", "", "the database at %s has %s of WAL that the log lacks",
			database.Server, units.FormatBytes(int64(*database.AheadBytes)))
	}
	for _, standby := range database.failedLogins {
		findings.add(SeverityWarning, "database_login_failed", "", "%s cannot log in to the database, so a failover of the log to it would stop commits: %s",
			standby.Name, standby.Problem)
	}
	return findings
}

func (p planner) describeDatabaseChange() {
	if database := p.next.Database; database != nil {
		p.addNote("each sync-eligible node must reach %s with sslmode %s, and have the password of %s in its own ~/.pgpass", strings.Join(database.Hosts, ", "), database.SSLMode, database.User)
		p.addNote("the receiver uses the slot %s, and commits wait for it if synchronous_standby_names is '%s'",
			database.Slot, database.ApplicationName)
		if dropped := p.findDroppedSource(); dropped != "" {
			p.addRisk("%s is no longer listed; if the log's database runs there, its commits stop returning, "+
				"and a server of another database (with another system ID) is refused in its place", dropped)
		}
	} else {
		p.addRisk("the database's commits wait until `epochlog postgres receive` runs, and its slot %s retains WAL until you drop it", p.previous.Database.Slot)
	}
}

// findDroppedSource returns a former host whose stream the change may end for good, or "". The status has only the IP address
// of the server that streams, so that may be any host that has a name. While none streams, any host may be merely restarting.
func (p planner) findDroppedSource() string {
	current, hosts := p.status.Database, p.next.Database.Hosts
	if p.previous.Database == nil || current == nil {
		return ""
	}
	isEmpty := p.status.MinSavedOffset == 0
	if current.Attached && (!current.IsEmbedded || slices.Contains(hosts, current.Server)) || !current.Attached && isEmpty {
		return ""
	}
	for _, former := range p.previous.Database.Hosts {
		address, err := netip.ParseAddrPort(former)
		if !slices.Contains(hosts, former) && (!current.Attached || err != nil || address.String() == current.Server) {
			return former
		}
	}
	return ""
}

// assessDatabase waits until the database of a committed change is attached.
func assessDatabase(status *Status, committed *topology.View) Progress {
	adoption := assessAdoption(status, committed.Epoch)
	switch {
	case !status.Configuration.Database.IsEqual(committed.Database):
		return newAbandoned("a later change replaced the database's settings")
	case !adoption.Done || committed.Database == nil:
		return adoption
	case !status.Database.Attached:
		return newPending("the database to attach: %s", status.Database.Detail)
	case status.Database.embedded == nil:
		return newPending("the receiver in %s to start", status.Primary)
	case !status.Database.IsEmbedded && (status.Database.embedded.State != wire.ReceiverSpare || status.Database.embedded.Problem == ""): // A spare names the busy slot.
		return newPending("the database to attach: the receiver in %s reports: %s", status.Primary, cmp.Or(status.Database.embedded.Problem, "connecting"))
	case !status.Database.IsEmbedded:
		return newDone("%s takes over when the receiver %s stops", status.Primary, status.Database.Receiver)
	case status.Database.Detail != "":
		return newDone("%s streams from %s, but %s", status.Primary, status.Database.Server, status.Database.Detail)
	case status.Database.UnpinnedReason != "":
		return newDone("%s streams from %s, whose commits wait for the log; "+
			"unless it is shut down first, a failover would be refused, as `epochlog check` explains", status.Primary, status.Database.Server)
	default:
		return newDone("%s streams from %s, whose commits wait for the log", status.Primary, status.Database.Server)
	}
}
