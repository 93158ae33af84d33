package metrics

import (
	"math"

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

// loginGauges take the receiver that tests its login, or nil.
var loginGauges = newGaugeGroup(nil, []gauge[*wire.ReceiverStatus]{
	{"postgres_login_failed", "For a log of PostgreSQL's WAL, 1 if this synchronous standby could not take over the receiver.",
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
