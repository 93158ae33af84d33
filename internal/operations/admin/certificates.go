package admin

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// CertificateUse has the certificates that are in use, as far as the processes that have answered know.
type CertificateUse struct {
	// Certificates has those of the processes, and then the last of each client's name on each host, unless that is revoked.
	Certificates []pki.SeenCertificate `json:"certificates"`
	// Failures holds, by name, the error of each process that has not answered.
	Failures map[string]string `json:"failures,omitempty"`
}

// ListCertificatesInUse asks each process that status has reached. It needs a certificate that no grant restricts.
func (c *Client) ListCertificatesInUse(ctx context.Context, status *Status) *CertificateUse {
	c = c.GetClusterClient()
	endpoints := listClusterEndpoints(status.Configuration)
	replies := make([]processReply, len(endpoints))
	var requests sync.WaitGroup
	for index, endpoint := range endpoints {
		if replies[index].err = status.replies[endpoint].err; replies[index].err != nil {
			continue // It is not waited for again.
		}
		requests.Go(func() {
			process, path := &ProcessStatus{}, fmt.Sprintf("%s?clients=true&known_epoch=%d", PathProcess, status.Epoch)
			replies[index] = processReply{process, c.callProcess(ctx, c.ReplyTimeout, endpoint, path, nil, process)}
		})
	}
	requests.Wait()
	use := &CertificateUse{Certificates: []pki.SeenCertificate{}, Failures: map[string]string{}}
	var clients pki.SeenClients
	for index, reply := range replies {
		if reply.err != nil {
			use.Failures[endpoints[index].Name] = reply.err.Error()
			continue
		}
		clients.Merge(reply.process.Clients...)
		if server := reply.process.server; server != nil {
			host, _, _ := net.SplitHostPort(endpoints[index].Address) // The configuration has validated it.
			seen := pki.SeenCertificate{Identity: *server, Host: host, SeenAt: time.Now().UTC()}
			seen.NotAfter = reply.process.CertificateExpiry
			use.Certificates = append(use.Certificates, seen)
		}
	}
	use.Certificates = append(use.Certificates, omitRevoked(clients.List(), status.Configuration.Revocations)...)
	return use
}

// FindRolesInUse returns the roles of the unrevoked certificates that the servers have seen, by name. It may be incomplete.
func (c *Client) FindRolesInUse(ctx context.Context) map[string][]pki.Role {
	status, err := c.collectWitnessStatus(ctx)
	if err != nil {
		return nil
	}
	rolesByName := map[string][]pki.Role{}
	for _, seen := range c.ListCertificatesInUse(ctx, status).Certificates {
		if !seen.Role.IsServer() {
			rolesByName[seen.Name] = append(rolesByName[seen.Name], seen.Role)
		}
	}
	return rolesByName
}

func omitRevoked(certificates []pki.SeenCertificate, revocations []topology.Revocation) []pki.SeenCertificate {
	return slices.DeleteFunc(certificates, func(seen pki.SeenCertificate) bool { return seen.IsRevoked(revocations) })
}

// addClientCertificates adds a finding for the clients whose certificates expire. A process that does not answer has its own.
func (c *Client) addClientCertificates(ctx context.Context, report CheckReport, status *Status, options CheckOptions) CheckReport {
	expiring := slices.DeleteFunc(c.ListCertificatesInUse(ctx, status).Certificates, func(seen pki.SeenCertificate) bool {
		return seen.Role.IsServer() || seen.Serial == options.ClientSerial || seen.NotAfter.After(status.Time.Add(options.CertificateWarning))
	})
	if len(expiring) == 0 {
		return report
	}
	slices.SortStableFunc(expiring, func(left, right pki.SeenCertificate) int { return left.NotAfter.Compare(right.NotAfter) })
	names := make([]string, len(expiring))
	for index, seen := range expiring {
		names[index] = seen.Name + " on " + seen.Host
	}
	first, tense := expiring[0], "expires"
	if first.NotAfter.Before(status.Time) {
		tense = "expired"
	}
	findings := findingList(report.Findings)
	findings.add(SeverityWarning, "client_certificate_expiring", "epochlog cert list --in-use",
		"the client certificates of %s need renewal; the first %s at %s. If it is no longer used, revoke its serial %s",
		formatNames(names), tense, first.NotAfter.UTC().Format(time.RFC3339), first.Serial)
	return gradeFindings(findings, report.Summary)
}
