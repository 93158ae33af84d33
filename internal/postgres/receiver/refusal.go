package receiver

import (
	"errors"
	"slices"

	"github.com/epochlog/epochlog/internal/postgres/dsn"
	"github.com/epochlog/epochlog/internal/postgres/lineage"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// listRefusingHosts returns the hosts that may be running as a primary, and answer without allowing a check, or lack the WAL that
// continues the log.
// It returns those that are shutting down separately.
func listRefusingHosts(e pgserver.HostErrors, hosts []pgserver.Host) (refusing, stopping []string) {
	for index, err := range e {
		if pgserver.IsShuttingDown(err) {
			stopping = append(stopping, pgserver.IdentifyHost(hosts[index]))
		} else if pgserver.MayBePrimary(err) && !isChecked(err) || errors.Is(err, lineage.ErrUnproven) {
			refusing = append(refusing, pgserver.IdentifyHost(hosts[index]))
		}
	}
	return refusing, stopping
}

// listCheckedHosts returns the hosts that accepted the login, and are standbys or may not continue the log.
func listCheckedHosts(e pgserver.HostErrors, hosts []pgserver.Host) (checked []string) {
	for index, err := range e {
		if isChecked(err) {
			checked = append(checked, pgserver.IdentifyHost(hosts[index]))
		}
	}
	return checked
}

// reportCheckedHost reports host ahead of the other hosts' results, so that a fence need not wait for the timeout of a silent one.
// A host that also counts as refusing must be reported as both at once.
func (r *receiver) reportCheckedHost(host pgserver.Host, rejection error) {
	if refusing, _ := listRefusingHosts(pgserver.HostErrors{rejection}, []pgserver.Host{host}); len(refusing) > 0 || !isChecked(rejection) {
		return
	}
	r.reports.updateStatus(func(status *wire.ReceiverStatus) {
		if hostID := pgserver.IdentifyHost(host); !slices.Contains(status.CheckedHosts, hostID) {
			status.CheckedHosts = append(slices.Clip(status.CheckedHosts), hostID)
		}
	})
}

func isChecked(err error) bool {
	return errors.Is(err, dsn.ErrStandbyServer) || isServerRefused(err) && !errors.Is(err, errUnchecked)
}

func isServerRefused(err error) bool {
	return errors.Is(err, lineage.ErrFenced) || errors.Is(err, walformat.ErrMismatch) || errors.Is(err, errNotFencedIn)
}
