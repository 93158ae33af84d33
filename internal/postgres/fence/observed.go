package fence

import (
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// MergeUnconfirmed adds to report the exceptions that storeObserved is about to store. stored is the log's state.
func MergeUnconfirmed(a *logview.View, report *wire.ReceiverStatus, stored logview.SourceState) {
	for _, unconfirmed := range report.UnconfirmedServers {
		if walformat.SystemID(unconfirmed.SystemID) == a.SystemID && walformat.Timeline(unconfirmed.Timeline) == a.Last.Timeline && stored.IsOfServer(unconfirmed.Host, unconfirmed.StartedAt) {
			for _, exception := range unconfirmed.Exceptions {
				logview.AddException(report, exception)
			}
		}
	}
}
