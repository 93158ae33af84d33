// Package pkitest issues in-memory credentials for tests.
package pkitest

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// Authority is the authority of a new cluster. Its methods fail the test on an error.
type Authority struct {
	// Supersedes is that of each later pki.Request.
	Supersedes time.Time
	Cluster    ids.ClusterID

	t         testing.TB
	authority *pki.Authority
}

// NewAuthority returns the authority of a cluster with a random ID.
func NewAuthority(t testing.TB) *Authority {
	t.Helper()
	cluster := ids.NewClusterID()
	authority, err := pki.NewAuthority(cluster)
	if err != nil {
		t.Fatal(err)
	}
	return &Authority{Cluster: cluster, t: t, authority: authority}
}

// IssueBundle returns a new key and certificate. A server's is valid for 127.0.0.1.
func (a *Authority) IssueBundle(role pki.Role, name string) pki.Bundle {
	a.t.Helper()
	return a.issueExpiringBundle(role, name, pki.DefaultValidity)
}

func (a *Authority) issueExpiringBundle(role pki.Role, name string, validity time.Duration) pki.Bundle {
	a.t.Helper()
	bundle, err := a.authority.Issue(pki.Request{Role: role, Name: name, Hosts: []string{"127.0.0.1"}, Validity: validity, Supersedes: a.Supersedes})
	if err != nil {
		a.t.Fatal(err)
	}
	return bundle
}

// IssueCredentials returns the credentials of a new bundle.
func (a *Authority) IssueCredentials(role pki.Role, name string) *pki.Credentials {
	a.t.Helper()
	return a.IssueExpiringCredentials(role, name, pki.DefaultValidity)
}

// IssueExpiringCredentials is IssueCredentials for a certificate that expires after validity.
func (a *Authority) IssueExpiringCredentials(role pki.Role, name string, validity time.Duration) *pki.Credentials {
	a.t.Helper()
	credentials, err := pki.NewCredentials(a.issueExpiringBundle(role, name, validity))
	if err != nil {
		a.t.Fatal(err)
	}
	return credentials
}
