package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// reloadInterval bounds how often the files are checked for a renewed certificate.
const reloadInterval = time.Second

// Files names the PEM files of one identity.
type Files struct {
	// Authority holds the trusted root certificates.
	Authority string `toml:"authority"`
	// Certificate holds the identity's certificate, then any intermediates.
	Certificate string `toml:"certificate"`
	Key         string `toml:"key"`
}

// Credentials are an identity and the authorities that it trusts. They are safe for
// concurrent use, and follow changes to their files without a goroutine of their own.
type Credentials struct {
	files       Files
	current     atomic.Pointer[snapshot]
	revocations revocationList
	seen        SeenClients

	reloadMutex sync.Mutex
	lastReload  time.Time
	lastFailure string
}

// snapshot is one parsed version of the files.
type snapshot struct {
	bundle      Bundle
	identity    Identity
	certificate tls.Certificate
	roots       []*x509.Certificate
	verifier    *verifier
}

// A renewal replaces the key and then the certificate, with a flush for each.
const (
	keyMismatchTimeout    = time.Second
	keyMismatchRetryDelay = 50 * time.Millisecond
)

// keyMismatchError reports a key that is not that of the certificate.
type keyMismatchError struct{ error }

// Load reads and checks credentials. It waits for a renewal that has replaced only one of the files.
func Load(files Files) (*Credentials, error) {
	credentials := &Credentials{files: files, lastReload: time.Now()}
	for {
		err := credentials.reloadFiles()
		if err == nil {
			return credentials, nil
		} else if !errors.As(err, new(keyMismatchError)) || time.Since(credentials.lastReload) >= keyMismatchTimeout {
			return nil, err
		}
		time.Sleep(keyMismatchRetryDelay)
	}
}

// NewCredentials returns credentials that are held in memory and never change.
func NewCredentials(bundle Bundle) (*Credentials, error) {
	parsed, err := parseBundle(bundle)
	if err != nil {
		return nil, err
	}
	credentials := &Credentials{}
	credentials.current.Store(parsed)
	return credentials, nil
}

// GetIdentity returns the identity in the current certificate. Its NotAfter is that of the whole chain.
func (c *Credentials) GetIdentity() Identity { return c.getSnapshot().identity }

// HasHosts reports whether the current certificate names a host, by which a client of
// another protocol can verify it as a server.
func (c *Credentials) HasHosts() bool {
	leaf := c.getSnapshot().certificate.Leaf
	return len(leaf.DNSNames)+len(leaf.IPAddresses) > 0
}

// getSnapshot returns the newest valid version of the files. Only one caller waits for the
// disk; the others use the previous version meanwhile.
func (c *Credentials) getSnapshot() *snapshot {
	if c.files == (Files{}) || !c.reloadMutex.TryLock() {
		return c.current.Load()
	}
	defer c.reloadMutex.Unlock()
	if time.Since(c.lastReload) >= reloadInterval {
		failure := ""
		if err := c.reloadFiles(); err != nil {
			if failure = err.Error(); failure != c.lastFailure {
				slog.Warn("cannot reload the certificate; the previous one stays in use", "error", err)
			}
		}
		c.lastReload, c.lastFailure = time.Now(), failure
	}
	return c.current.Load()
}

func (c *Credentials) reloadFiles() error {
	authority, authorityError := os.ReadFile(c.files.Authority)
	certificate, certificateError := os.ReadFile(c.files.Certificate)
	key, keyError := ReadKeyFile(c.files.Key)
	if err := errors.Join(authorityError, certificateError, keyError); err != nil {
		return err
	}
	previous := c.current.Load()
	if previous != nil && bytes.Equal(authority, previous.bundle.Authority) &&
		bytes.Equal(certificate, previous.bundle.Certificate) && bytes.Equal(key, previous.bundle.Key) {
		return nil
	}
	next, err := parseBundle(Bundle{Authority: authority, Certificate: certificate, Key: key})
	if err != nil {
		return fmt.Errorf("certificate %s with key %s and authority %s: %w", c.files.Certificate, c.files.Key, c.files.Authority, err)
	}
	if previous != nil {
		if before, after := previous.identity, next.identity; before.Cluster != after.Cluster || before.Role != after.Role || before.Name != after.Name {
			return fmt.Errorf("certificate %s is now for %s %s of cluster %s, expected %s %s of cluster %s",
				c.files.Certificate, after.Role, after.Name, after.Cluster, before.Role, before.Name, before.Cluster)
		}
	}
	c.current.Store(next)
	return nil
}

// parseBundle makes the checks that a peer would, because a peer can only report a failure
// as a TLS alert, which names no cause.
func parseBundle(bundle Bundle) (*snapshot, error) {
	roots, err := ParseCertificates(bundle.Authority)
	if err != nil {
		return nil, fmt.Errorf("authority: %w", err)
	}
	chain, identity, err := ParseChain(bundle.Certificate)
	if err != nil {
		return nil, err
	}
	identity.NotAfter = FindExpiry(chain, roots)
	parsed := &snapshot{bundle: bundle, identity: identity, roots: roots, verifier: newVerifier(roots)}
	if parsed.certificate, err = tls.X509KeyPair(trimByteOrderMark(bundle.Certificate), trimByteOrderMark(bundle.Key)); err != nil {
		return nil, keyMismatchError{err}
	}
	if err := parsed.verifier.verifyChain(chain, x509.ExtKeyUsageClientAuth); err != nil || !parsed.identity.Role.IsServer() {
		return parsed, err
	}
	return parsed, parsed.verifier.verifyChain(chain, x509.ExtKeyUsageServerAuth)
}

// ParseChain returns the certificates in a PEM file and the identity in the first, unverified.
func ParseChain(content []byte) ([]*x509.Certificate, Identity, error) {
	chain, err := ParseCertificates(content)
	if err != nil {
		return nil, Identity{}, err
	}
	identity, err := parseIdentity(chain[0])
	return chain, identity, err
}

// ParseCertificates returns the certificates in a PEM file: at least one.
func ParseCertificates(content []byte) ([]*x509.Certificate, error) {
	var encoded []byte
	for block, rest := pem.Decode(trimByteOrderMark(content)); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "CERTIFICATE" {
			encoded = append(encoded, block.Bytes...)
		}
	}
	if len(encoded) == 0 {
		return nil, errors.New("no PEM block of type CERTIFICATE")
	}
	return x509.ParseCertificates(encoded)
}

func trimByteOrderMark(content []byte) []byte { return bytes.TrimPrefix(content, []byte("\ufeff")) }
