package pki

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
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
	// Hosts lists the DNS names and IP addresses by which HTTP and PostgreSQL clients
	// verify a server. Of the client roles, only a reader gets them, for `postgres serve`.
	Hosts []string
	// Validity is DefaultValidity if zero.
	Validity time.Duration
	// IssuedAt is the current time if zero.
	IssuedAt time.Time
	// Supersedes is the IssuedBefore of the latest revocation of Name, if any. Every later one covers the certificate.
	Supersedes time.Time
	// Generation is that of the same revocation.
	Generation uint64
	// NextAuthority and IsTemporary are those of Identity.
	NextAuthority string
	IsTemporary   bool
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

// GetID returns the Identity.Authority of its certificates.
func (a *Authority) GetID() string { return hex.EncodeToString(a.certificate.SubjectKeyId) }

// Encode returns the authority's certificate and private key.
func (a *Authority) Encode() (certificatePEM, keyPEM []byte, err error) {
	keyPEM, err = encodeKey(a.key)
	return a.certificatePEM, keyPEM, err
}

// Issue creates a key and its certificate. Only a server role or a reader with hosts gets
// the serverAuth usage, so no TLS library accepts any other certificate from a server.
func (a *Authority) Issue(request Request) (Bundle, error) {
	template, key, err := request.buildTemplate(a.cluster)
	if err != nil {
		return Bundle{}, err
	}
	now := time.Now()
	query := request.buildQuery()
	// Earlier releases compare only this parameter with a revocation.
	query.Set(issuedParameter, strconv.FormatInt(max(cmp.Or(request.IssuedAt, now).UnixMicro(), request.encodeSupersedes()), 10))
	if request.NextAuthority != "" {
		query.Set(nextAuthorityParameter, request.NextAuthority)
	}
	if request.IsTemporary {
		query.Set(temporaryParameter, "1")
	}
	template.URIs[0].RawQuery = query.Encode()
	template.NotBefore = now.Add(-maxClockSkew)
	template.NotAfter = now.Add(min(cmp.Or(request.Validity, DefaultValidity), a.certificate.NotAfter.Sub(now)))
	bundle, err := signCertificate(template, key, a.certificate, a.key)
	bundle.Authority = a.certificatePEM
	return bundle, err
}

// CreateSigningRequest creates a key, and a PKCS #10 request for another authority to sign.
func CreateSigningRequest(cluster ids.ClusterID, request Request) (requestPEM, keyPEM []byte, err error) {
	template, key, err := request.buildTemplate(cluster)
	if err != nil {
		return nil, nil, err
	}
	if !request.Supersedes.IsZero() { // Otherwise the name stays plain, for authorities that admit no query.
		template.URIs[0].RawQuery = request.buildQuery().Encode()
	}
	encoded, err := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{
		Subject: template.Subject, URIs: template.URIs, DNSNames: template.DNSNames, IPAddresses: template.IPAddresses,
	}, key)
	if err != nil {
		return nil, nil, fmt.Errorf("create the signing request of %s: %w", request.Name, err)
	}
	keyPEM, err = encodeKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE REQUEST", Bytes: encoded}), keyPEM, err
}

// buildQuery returns the URI parameters that name the superseded revocation.
func (r *Request) buildQuery() url.Values {
	query := url.Values{supersedesParameter: {strconv.FormatInt(r.encodeSupersedes(), 10)}}
	if r.Generation > 0 {
		query.Set(generationParameter, strconv.FormatUint(r.Generation, 10))
	}
	return query
}

// encodeSupersedes returns Supersedes in Unix microseconds, rounded up.
func (r *Request) encodeSupersedes() int64 {
	return max(r.Supersedes.Add(time.Microsecond-1).UnixMicro(), 0)
}

// ParseSigningRequest returns the identity that a result of CreateSigningRequest asks for. It has no serial number.
func ParseSigningRequest(requestPEM []byte) (Identity, error) {
	block, _ := pem.Decode(requestPEM)
	if block == nil {
		return Identity{}, errors.New("no PEM block of type CERTIFICATE REQUEST")
	}
	request, err := x509.ParseCertificateRequest(block.Bytes)
	if err != nil {
		return Identity{}, err
	}
	return parseIdentity(&x509.Certificate{Subject: request.Subject, URIs: request.URIs})
}

func (r *Request) buildTemplate(cluster ids.ClusterID) (*x509.Certificate, *ecdsa.PrivateKey, error) {
	_, roleError := ParseRole(string(r.Role))
	if err := cmp.Or(roleError, topology.ValidateName("name", r.Name)); err != nil {
		return nil, nil, err
	}
	for _, host := range r.Hosts {
		if topology.ValidateAddress(net.JoinHostPort(host, "1")) != nil || strings.Contains(host, ":") && !isIPAddress(host) {
			return nil, nil, fmt.Errorf("host %.80q of %s must be a DNS name or an IP address, without a port", host, r.Name)
		}
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{OrganizationalUnit: []string{string(r.Role)}, CommonName: r.Name},
		URIs:        []*url.URL{{Scheme: uriScheme, Host: string(cluster), Path: "/" + string(r.Role) + "/" + r.Name}},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}, BasicConstraintsValid: true,
	}
	hosts := slices.Clone(r.Hosts)
	if r.Role.IsServer() {
		hosts = append(hosts, r.Name)
	}
	if r.Role.IsServer() || r.Role == RoleReader && len(hosts) > 0 {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		addHosts(template, hosts)
	}
	key, err := generateKey()
	return template, key, err
}

func isIPAddress(host string) bool {
	_, err := netip.ParseAddr(host)
	return err == nil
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
