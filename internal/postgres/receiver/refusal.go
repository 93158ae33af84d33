package receiver

import (
	"errors"

	"github.com/epochlog/epochlog/internal/postgres/dsn"
	"github.com/epochlog/epochlog/internal/postgres/lineage"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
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

func isChecked(err error) bool {
	return errors.Is(err, dsn.ErrStandbyServer) || isServerRefused(err) && !errors.Is(err, errUnchecked)
}

func isServerRefused(err error) bool {
	return errors.Is(err, lineage.ErrFenced) || errors.Is(err, walformat.ErrMismatch) || errors.Is(err, errNotFencedIn)
}
