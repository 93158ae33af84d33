package fence

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
)

// maxSuccessorHosts keeps the stored state within one record.
const maxSuccessorHosts = 16

// describeSuccessor returns what the next fence needs to find and judge the replica, should no receiver have reached it by then.
func (r *replica) describeSuccessor(ctx context.Context) (logview.Successor, error) {
	row, err := r.QueryRow(ctx,
		"SELECT ("+pgserver.StartTimeQuery+"), pg_catalog.current_setting('listen_addresses'), pg_catalog.current_setting('port')", 3)
	if err != nil {
		return logview.Successor{}, err
	}
	successor := logview.Successor{Hosts: []string{pgserver.IdentifyHost(r.Host)}, StartedAt: string(row[0]), IsPinned: r.isPinned}
	if !r.Host.IsLocal() {
		return successor, nil
	}
	interfaceAddresses, err := listInterfaceAddresses()
	successor.Hosts = append(successor.Hosts, listListeningHosts(string(row[1]), string(row[2]), interfaceAddresses)...)
	successor.Hosts = successor.Hosts[:min(len(successor.Hosts), maxSuccessorHosts)]
	return successor, err
}

// listInterfaceAddresses returns those of this machine that another one may reach.
func listInterfaceAddresses() (addresses []string, err error) {
	networks, err := net.InterfaceAddrs()
	for _, network := range networks {
		if prefix, err := netip.ParsePrefix(network.String()); err == nil && prefix.Addr().IsGlobalUnicast() {
			addresses = append(addresses, prefix.Addr().String())
		}
	}
	return addresses, err
}

// listListeningHosts returns the addresses at which other machines reach a server with these settings.
func listListeningHosts(listenAddresses, port string, interfaceAddresses []string) (hosts []string) {
	for name := range strings.SplitSeq(listenAddresses, ",") {
		names := []string{strings.Trim(name, ` "`)}
		if address := net.ParseIP(names[0]); names[0] == "*" || address.IsUnspecified() {
			names = interfaceAddresses
		} else if names[0] == "" || names[0] == "localhost" || address.IsLoopback() {
			continue
		}
		for _, name := range names {
			if host := net.JoinHostPort(name, port); !slices.Contains(hosts, host) {
				hosts = append(hosts, host)
			}
		}
	}
	return hosts
}

// storeSuccessor makes the replica the last of the stored successors, since the next fence may come before any receiver has checked it.
// It fails with client.ErrConflict if the log has grown since oldPrimary was assessed.
func (r *replica) storeSuccessor(ctx context.Context, log logview.ReceiverLog, oldPrimary *assessment) error {
	successor, err := r.describeSuccessor(ctx)
	if err != nil {
		return err
	}
	stored := oldPrimary.stored
	stored.Successors = append(slices.DeleteFunc(slices.Clone(stored.Successors), r.isSuccessor), successor)
	if stored.EncodeJSON() == oldPrimary.stored.EncodeJSON() {
		return nil
	}
	return oldPrimary.view.AppendSourceState(ctx, log, stored)
}

// isSuccessor reports whether r, which may be nil, is the replica of an earlier fence.
func (r *replica) isSuccessor(successor logview.Successor) bool {
	return r != nil && slices.Contains(successor.Hosts, pgserver.IdentifyHost(r.Host))
}

// listSuccessorHosts returns the addresses, apart from the old primary's, at which a server may have been promoted since an earlier fence.
func (a *assessment) listSuccessorHosts(hadFence bool, candidate *replica) ([]string, error) {
	var hosts []string
	// Without a replica, a promoted server that no fence has named is the one that takes over, as a restore is.
	if hadFence && candidate != nil {
		hosts = slices.Clone(a.ListedHosts)
	}
	for _, successor := range a.stored.Successors {
		if candidate.isSuccessor(successor) {
			continue
		}
		ownAddresses, err := listInterfaceAddresses()
		if err != nil {
			return nil, err
		}
		for index, host := range successor.Hosts {
			// Some addresses exist on every machine, as that of a container bridge does.
			if name, _, _ := net.SplitHostPort(host); index == 0 || !slices.Contains(ownAddresses, name) {
				hosts = append(hosts, host)
			}
		}
	}
	slices.Sort(hosts)
	return slices.DeleteFunc(slices.Compact(hosts), func(host string) bool { return host == a.stored.Host }), nil
}

// addSuccessorFindings treats each server that may have been promoted as an old primary: it must pass a check if it answers,
// and otherwise have been pinned. hosts is the result of listSuccessorHosts.
func (a *assessment) addSuccessorFindings(hosts []string, probes map[string]hostProbe, candidate *replica) {
	// A server that one of its addresses has shown needs no login at the others.
	isIdentified := func(host string) bool {
		probe := probes[host]
		return probe.Err == nil && (probe.IsSuccessor || probe.standbyStartedAt != "")
	}
	identifiedHosts := slices.Clone(a.CheckedHosts)
	for _, successor := range a.stored.Successors {
		if slices.ContainsFunc(successor.Hosts, isIdentified) {
			identifiedHosts = append(identifiedHosts, successor.Hosts...)
		}
	}
	for host, probe := range probes {
		if probe.IsSuccessor && probe.UnpinnedReason != "" {
			a.setUnverified(false, "%s", describeUnpinned("the promoted server "+host, probe.UnpinnedReason))
		}
	}
	for _, host := range hosts {
		probe := probes[host]
		if probe.IsSuccessor {
			for _, exception := range probe.Exceptions {
				exception.Reason = "on the promoted server " + host + ", " + exception.Reason
				logview.AddException(a.ReceiverStatus, exception)
			}
		}
		if probe.Err != nil && !probe.IsSource && (probe.IsSuccessor || !slices.Contains(identifiedHosts, host)) {
			a.setUnverified(true, "%s may have been promoted since an earlier fence, and could not be checked: %v", host, probe.Err)
		}
	}
	for _, successor := range a.stored.Successors {
		isStillStandby := slices.ContainsFunc(successor.Hosts, func(host string) bool {
			return probes[host].standbyStartedAt == successor.StartedAt
		})
		if !successor.IsPinned && !isStillStandby && !candidate.isSuccessor(successor) {
			a.setUnverified(a.isStreaming(), "no receiver has checked %s, which may have been promoted since an earlier fence, "+
				"and it has not been pinned since then", successor.Hosts[0])
		}
	}
}
