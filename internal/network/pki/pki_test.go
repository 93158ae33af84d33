package pki_test

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/pki/pkitest"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// runHandshake returns the client's identity as the server saw it, and the errors of both sides.
func runHandshake(client, server *tls.Config) (pki.Identity, error) {
	clientSocket, serverSocket := net.Pipe()
	clientError := make(chan error)
	go func() {
		err := tls.Client(clientSocket, client).Handshake()
		_, _ = io.Copy(io.Discard, clientSocket)
		clientError <- err
	}()
	connection := tls.Server(serverSocket, server)
	_ = connection.SetDeadline(time.Now().Add(10 * time.Second))
	err := connection.Handshake()
	serverSocket.Close()
	if err = errors.Join(err, <-clientError); err != nil {
		return pki.Identity{}, err
	}
	return pki.IdentifyPeer(new(connection.ConnectionState()))
}

func writeBundle(t *testing.T, directory string, bundle pki.Bundle) pki.Files {
	t.Helper()
	files := pki.Files{Authority: filepath.Join(directory, "authority.pem"), Certificate: filepath.Join(directory, "certificate.pem"), Key: filepath.Join(directory, "key.pem")}
	require.NoError(t, errors.Join(os.WriteFile(files.Authority, bundle.Authority, 0o600),
		os.WriteFile(files.Certificate, bundle.Certificate, 0o600), os.WriteFile(files.Key, bundle.Key, 0o600)))
	return files
}

func TestRolePermits(t *testing.T) {
	permitted := map[pki.Role]string{
		"node": "node", "witness": "witness", "admin": "admin writer reader monitor", "writer": "writer reader monitor",
		"reader": "reader monitor", "monitor": "monitor", "root": "",
	}
	for role, included := range permitted {
		for required := range permitted {
			if expected := strings.Contains(included, string(required)); role.Permits(required) != expected {
				t.Errorf("%s.Permits(%s) is %v", role, required, !expected)
			}
		}
	}
}

func TestAuthorityOfTheSameNameWithAnotherKeyIsRefused(t *testing.T) {
	genuine := pkitest.NewAuthority(t)
	forger, err := pki.NewAuthority(genuine.Cluster)
	require.NoError(t, err)
	bundle, err := forger.Issue(pki.Request{Role: pki.RoleNode, Name: "main-1"})
	require.NoError(t, err)
	bundle.Authority = append(genuine.IssueBundle(pki.RoleReader, "any").Authority, bundle.Authority...)
	forged, err := pki.NewCredentials(bundle)
	require.NoError(t, err)
	node := genuine.IssueCredentials(pki.RoleNode, "main-1")

	_, err = runHandshake(node.NewClientTLS("main-1"), node.NewServerTLS()) // Caches the genuine certificate.
	require.NoError(t, err)
	_, err = runHandshake(forged.NewClientTLS("main-1"), node.NewServerTLS())
	require.ErrorContains(t, err, "not valid for clientAuth: x509: certificate signed by unknown authority")
	_, err = runHandshake(node.NewClientTLS("main-1"), forged.NewServerTLS())
	require.ErrorContains(t, err, "not valid for serverAuth: x509: certificate signed by unknown authority")
}

// An external authority may set no extended key usage, which leaves only the role to check.
func TestClientCertificateWithoutUsagesCannotServe(t *testing.T) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), nil)
	require.NoError(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), URIs: []*url.URL{{Scheme: "epochlog", Host: "C", Path: "/admin/main-1"}}}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	certificatePEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	admin, err := pki.NewCredentials(pki.Bundle{Authority: certificatePEM, Certificate: certificatePEM, Key: pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})})
	require.NoError(t, err)
	_, err = runHandshake(admin.NewClientTLS("main-1"), admin.NewServerTLS())
	require.ErrorContains(t, err, "has role admin, expected node or witness")
}

func TestCachedCertificateStillNeedsItsKeyAndExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority := pkitest.NewAuthority(t)
		client := authority.IssueCredentials(pki.RoleAdmin, "admin")
		time.Sleep(pki.DefaultValidity - time.Minute)
		server := authority.IssueCredentials(pki.RoleNode, "main-1").NewServerTLS()
		peer, err := runHandshake(client.NewClientTLS(""), server)
		if err != nil || peer != client.GetIdentity() {
			t.Fatalf("the peer is %+v, %v; expected %+v", peer, err, client.GetIdentity())
		}

		copied, err := client.NewClientTLS("").GetClientCertificate(nil)
		require.NoError(t, err)
		impostor := authority.IssueCredentials(pki.RoleReader, "impostor").NewClientTLS("")
		own, err := impostor.GetClientCertificate(nil)
		require.NoError(t, err)
		own.Certificate = copied.Certificate
		_, err = runHandshake(impostor, server)
		require.ErrorContains(t, err, "invalid signature by the client certificate")

		time.Sleep(2 * time.Minute)
		_, err = runHandshake(client.NewClientTLS(""), server)
		require.ErrorContains(t, err, "certificate has expired")
	})
}

func TestCredentialsFollowValidChangesOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, directory := pkitest.NewAuthority(t), t.TempDir()
		first, second := authority.IssueBundle(pki.RoleWriter, "app"), authority.IssueBundle(pki.RoleWriter, "app")
		credentials, err := pki.Load(writeBundle(t, directory, first))
		require.NoError(t, err)
		client, server := credentials.NewClientTLS(""), authority.IssueCredentials(pki.RoleNode, "main-1").NewServerTLS()
		for _, step := range []struct{ written, expected pki.Bundle }{
			{pki.Bundle{Authority: first.Authority, Certificate: first.Certificate, Key: second.Key}, first},
			{pki.Bundle{}, first},
			{authority.IssueBundle(pki.RoleAdmin, "app"), first},
			{second, second},
		} {
			writeBundle(t, directory, step.written)
			time.Sleep(time.Second)
			_, expected, err := pki.ParseChain(step.expected.Certificate)
			require.NoError(t, err)
			if actual, err := runHandshake(client, server); err != nil || actual != expected {
				t.Fatalf("the client presented %+v, %v; expected %+v", actual, err, expected)
			}
		}
	})
}

func TestLoadNamesTheFileAndTheCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority := pkitest.NewAuthority(t)
		expired := authority.IssueBundle(pki.RoleWriter, "app")
		time.Sleep(pki.DefaultValidity + time.Second)
		valid, foreign := authority.IssueBundle(pki.RoleWriter, "app"), pkitest.NewAuthority(t).IssueBundle(pki.RoleWriter, "app")
		for expected, bundle := range map[string]pki.Bundle{
			"certificate has expired":                     expired,
			"private key does not match":                  {Authority: valid.Authority, Certificate: valid.Certificate, Key: foreign.Key},
			"signed by unknown authority":                 {Authority: foreign.Authority, Certificate: valid.Certificate, Key: valid.Key},
			"authority: no PEM block of type CERTIFICATE": {Authority: valid.Key, Certificate: valid.Certificate, Key: valid.Key},
			"URI:epochlog://CLUSTER/ROLE/NAME":            {Authority: valid.Authority, Certificate: valid.Authority, Key: valid.Key},
		} {
			files := writeBundle(t, t.TempDir(), bundle)
			_, err := pki.Load(files)
			require.ErrorContains(t, err, expected)
			require.ErrorContains(t, err, files.Certificate)
		}
	})
}

func TestPEMFilesSavedOnWindows(t *testing.T) {
	bundle := pkitest.NewAuthority(t).IssueBundle(pki.RoleWriter, "app")
	for _, content := range []*[]byte{&bundle.Authority, &bundle.Certificate, &bundle.Key} {
		*content = append([]byte("\ufeff"), bytes.ReplaceAll(*content, []byte("\n"), []byte("\r\n"))...)
	}
	_, err := pki.NewCredentials(bundle)
	require.NoError(t, err)
}

func TestIssueRefusesNamesThatChangeTheIdentity(t *testing.T) {
	authority, err := pki.NewAuthority("CLUSTER")
	require.NoError(t, err)
	for expected, request := range map[string]pki.Request{
		`name "../admin/x"`: {Role: pki.RoleReader, Name: "../admin/x"},
		`role "admin/x"`:    {Role: "admin/x", Name: "x"},
		`host "log:7400"`:   {Role: pki.RoleNode, Name: "x", Hosts: []string{"log:7400"}},
	} {
		_, err := authority.Issue(request)
		require.ErrorContains(t, err, expected)
	}
}

type closeCounter struct{ count int }

func (c *closeCounter) Close() error {
	c.count++
	return nil
}

func TestRevocationClosesOnlyTrackedMatches(t *testing.T) {
	credentials, now := pkitest.NewAuthority(t).IssueCredentials(pki.RoleNode, "main-1"), time.Now()
	revocations := []topology.Revocation{{Serial: "a1"}, {Name: "app", IssuedBefore: now}}
	for peer, isRevoked := range map[pki.Identity]bool{
		{Name: "other", Serial: "a1", IssuedAt: now}:                      true,
		{Name: "app", Serial: "b", IssuedAt: now.Add(-time.Microsecond)}:  true,
		{Name: "app", Serial: "d", IssuedAt: now}:                         true,
		{Name: "app", Serial: "c", Supersedes: now}:                       false,
		{Name: "app2", Serial: "a", IssuedAt: now.Add(-time.Microsecond)}: false,
	} {
		var tracked, untracked closeCounter
		credentials.SetRevocations(nil)
		require.NoError(t, errors.Join(credentials.TrackPeer(&tracked, &peer), credentials.TrackPeer(&untracked, &peer)))
		credentials.UntrackPeer(&untracked)
		credentials.SetRevocations(revocations)
		isRefused := credentials.TrackPeer(&closeCounter{}, &peer) != nil
		if (tracked.count > 0) != isRevoked || isRefused != isRevoked || untracked.count != 0 {
			t.Errorf("%+v: closed %d and %d times, refused %v; expected revoked %v", peer, tracked.count, untracked.count, isRefused, isRevoked)
		}
	}
}
