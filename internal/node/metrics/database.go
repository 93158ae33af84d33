package metrics

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// databaseGauges take the receiver that is streaming, or nil.
var databaseGauges = newGaugeGroup(nil, []gauge[*wire.ReceiverStatus]{
	{"postgres_attached", "For a log of PostgreSQL's WAL, 1 if a receiver streams from the database.",
		func(r *wire.ReceiverStatus) float64 { return convertBool(r != nil) }},
	{"postgres_synchronous", "1 if the database's settings make each COMMIT wait for the log. NaN unless it is attached and they can be read.",
		requireReceiver(func(r *wire.ReceiverStatus) float64 {
			isSynchronous := len(r.ListUnaccepted()) == 0
			if isSynchronous && r.UnverifiedReason != "" {
				return math.NaN()
			}
			return convertBool(isSynchronous)
		})},
	{"postgres_pinned", "1 if the database's synchronous settings are on the server's command line, which a failover after its loss needs. " +
		"NaN unless it is attached and they can be read.",
		requireReceiver(func(r *wire.ReceiverStatus) float64 {
			if r.UnpinnedReason == "" && r.UnverifiedReason != "" {
				return math.NaN()
			}
			return convertBool(r.UnpinnedReason == "")
		})},
	{"postgres_ahead_bytes", "WAL that the database has flushed and the log has not saved. NaN unless it is attached.",
		requireReceiver(func(r *wire.ReceiverStatus) float64 { return float64(r.AheadBytes) })},
})

// latencyGauges take the receiver that is streaming, or nil. Unlike databaseGauges, they exist for each log.
var latencyGauges = newGaugeGroup([]string{"log"}, []gauge[*wire.ReceiverStatus]{
	{"postgres_commit_latency_seconds", "Median time for which the database's recent commits have waited for the log, its link included. " +
		"NaN until it is measured.", requireReceiver(func(r *wire.ReceiverStatus) float64 { return convertMeasured(r.CommitLatency) })},
	{"postgres_link_round_trip_seconds", "Median round trip between the database and the receiver. NaN until it is measured.",
		requireReceiver(func(r *wire.ReceiverStatus) float64 { return convertMeasured(r.RoundTrip) })},
})

var reportingReplicaGauges = newGaugeGroup([]string{"log", "replica", "address"}, []gauge[wire.ReplicaLag]{
	{"postgres_replica_lag_seconds", "Age of the oldest saved WAL that a replica of `postgres serve` has not replayed.",
		func(r wire.ReplicaLag) float64 { return r.Lag.Seconds() }},
	{"postgres_replica_lag_bytes", "Saved WAL that a replica of `postgres serve` has not replayed.",
		func(r wire.ReplicaLag) float64 { return float64(r.LagBytes) }},
})

// collectLatencies takes the samples of primaries, and exports at most maxLogSeries databases and wire.MaxReplicaLags replicas.
func collectLatencies(output chan<- prometheus.Metric, primaries []*replicaSample) {
	databaseCount, replicaCount := 0, 0
	for _, sample := range primaries {
		if !sample.configuration.HasDatabase() {
			continue
		}
		name := sample.configuration.GetName()
		if databaseCount++; databaseCount <= maxLogSeries {
			latencyGauges.collect(output, wire.FindReceiver(sample.receivers, wire.ReceiverStreaming), name)
		}
		for _, replica := range wire.ListReplicaLags(sample.receivers) {
			if replicaCount++; replicaCount <= wire.MaxReplicaLags {
				reportingReplicaGauges.collect(output, replica, name, replica.Name, replica.Address)
			}
		}
	}
}

func convertMeasured(duration time.Duration) float64 {
	if duration == 0 {
		return math.NaN()
	}
	return duration.Seconds()
}

// loginGauges take the receiver that tests its login, or nil.
var loginGauges = newGaugeGroup(nil, []gauge[*wire.ReceiverStatus]{
	{"postgres_login_failed", "For a log of PostgreSQL's WAL, 1 if this sync-eligible standby could not take over the receiver.",
		func(r *wire.ReceiverStatus) float64 { return convertBool(hasLoginFailed(r)) }},
})

func hasLoginFailed(receiver *wire.ReceiverStatus) bool {
	return receiver != nil && receiver.Problem != ""
}

func requireReceiver(getValue func(*wire.ReceiverStatus) float64) func(*wire.ReceiverStatus) float64 {
	return func(receiver *wire.ReceiverStatus) float64 {
		if receiver == nil {
			return math.NaN()
		}
		return getValue(receiver)
	}
}

func collectDatabase(output chan<- prometheus.Metric, node Node, isPrimary bool) {
	if configuration := node.GetConfiguration(); configuration == nil || !configuration.HasDatabase() {
		return
	}
	receivers := node.ListReceivers()
	loginGauges.collect(output, wire.FindReceiver(receivers, wire.ReceiverStandby))
	if isPrimary {
		databaseGauges.collect(output, wire.FindReceiver(receivers, wire.ReceiverStreaming))
	}
}
