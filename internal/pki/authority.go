package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net/netip"
	"net/url"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/ids"
	"github.com/epochlog/epochlog/internal/topology"
	"github.com/epochlog/epochlog/internal/units"
)

const (
	// DefaultValidity is the lifetime of a certificate whose Request sets none.
	DefaultValidity   = 730 * units.Day
	authorityValidity = 20 * 365 * units.Day
	// maxClockSkew backdates certificates, for hosts whose clock is behind the authority's.
	maxClockSkew = time.Hour
)

// Bundle holds the PEM content of Files.
type Bundle struct {
	Authority, Certificate, Key []byte
}

// Authority issues the certificates of one cluster.
type Authority struct {
	cluster        ids.ClusterID
	certificatePEM []byte
	certificate    *x509.Certificate
	key            crypto.PrivateKey
}

// Request describes a certificate to issue.
type Request struct {
	Role Role
	Name string
	// Hosts lists the DNS names and IP addresses by which HTTP clients verify a server.
	Hosts []string
	// Validity is DefaultValidity if zero.
	Validity time.Duration
}

// NewAuthority creates a self-signed authority for cluster.
func NewAuthority(cluster ids.ClusterID) (*Authority, error) {
	key, err := generateKey()
	if err != nil {
		return nil, err
	}
	now := time.Now()
	template := &x509.Certificate{
		Subject:   pkix.Name{Organization: []string{"epochlog"}, CommonName: "epochlog authority " + string(cluster)},
		NotBefore: now.Add(-maxClockSkew), NotAfter: now.Add(authorityValidity),
		KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
		IsCA:     true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}
	bundle, err := signCertificate(template, key, template, key)
	if err != nil {
		return nil, err
	}
	return ParseAuthority(cluster, bundle.Certificate, bundle.Key)
}

// ParseAuthority restores an authority from what Encode returned.
func ParseAuthority(cluster ids.ClusterID, certificatePEM, keyPEM []byte) (*Authority, error) {
	pair, err := tls.X509KeyPair(certificatePEM, keyPEM)
	if err != nil {
		return nil, err
	}
	if !pair.Leaf.IsCA {
		return nil, fmt.Errorf("certificate %q is not a certificate authority", pair.Leaf.Subject.CommonName)
	}
	return &Authority{cluster: cluster, certificatePEM: certificatePEM, certificate: pair.Leaf, key: pair.PrivateKey}, nil
}

// Encode returns the authority's certificate and private key.
func (a *Authority) Encode() (certificatePEM, keyPEM []byte, err error) {
	keyPEM, err = encodeKey(a.key)
	return a.certificatePEM, keyPEM, err
}

// Issue creates a key and its certificate. Only a server role gets the serverAuth usage, so
// no TLS library accepts a client's certificate from a server.
func (a *Authority) Issue(request Request) (Bundle, error) {
	if _, err := ParseRole(string(request.Role)); err != nil {
		return Bundle{}, err
	}
	if err := topology.ValidateName("name", request.Name); err != nil {
		return Bundle{}, err
	}
	if request.Validity == 0 {
		request.Validity = DefaultValidity
	}
	now := time.Now()
	template := &x509.Certificate{
		Subject:   pkix.Name{OrganizationalUnit: []string{string(request.Role)}, CommonName: request.Name},
		URIs:      []*url.URL{formatURI(a.cluster, request.Role, request.Name, now)},
		NotBefore: now.Add(-maxClockSkew), NotAfter: now.Add(min(request.Validity, a.certificate.NotAfter.Sub(now))),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}, BasicConstraintsValid: true,
	}
	if request.Role.IsServer() {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		addHosts(template, append([]string{request.Name}, request.Hosts...))
	}
	key, err := generateKey()
	if err != nil {
		return Bundle{}, err
	}
	bundle, err := signCertificate(template, key, a.certificate, a.key)
	bundle.Authority = a.certificatePEM
	return bundle, err
}

func addHosts(template *x509.Certificate, hosts []string) {
	slices.Sort(hosts)
	for _, host := range slices.Compact(hosts) {
		if address, err := netip.ParseAddr(host); err == nil {
			template.IPAddresses = append(template.IPAddresses, address.AsSlice())
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
}

// generateKey uses P-256: see journal/tls.md for the comparison of key types.
func generateKey() (*ecdsa.PrivateKey, error) { return ecdsa.GenerateKey(elliptic.P256(), rand.Reader) }

func signCertificate(template *x509.Certificate, key crypto.Signer, issuer *x509.Certificate, issuerKey crypto.PrivateKey) (Bundle, error) {
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer, key.Public(), issuerKey)
	if err != nil {
		return Bundle{}, fmt.Errorf("sign certificate %q: %w", template.Subject.CommonName, err)
	}
	keyPEM, err := encodeKey(key)
	return Bundle{Certificate: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), Key: keyPEM}, err
}

func encodeKey(key crypto.PrivateKey) ([]byte, error) {
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}), err
}
