package dsn

import (
	"bytes"
	"crypto/rsa"
	"crypto/x509"
	"encoding/asn1"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	// minRSABits is the bound of OpenSSL's default security level.
	minRSABits      = 2048
	serverKeyUsages = x509.KeyUsageDigitalSignature | x509.KeyUsageKeyEncipherment | x509.KeyUsageKeyAgreement

	netscapeServerBitIndex = 1
)

var (
	commonNameID      = asn1.ObjectIdentifier{2, 5, 4, 3}
	serverAuthID      = asn1.ObjectIdentifier{1, 3, 6, 1, 5, 5, 7, 3, 1}
	netscapeTypeID    = asn1.ObjectIdentifier{2, 16, 840, 1, 113730, 1, 1}
	domainNamePattern = regexp.MustCompile(`^[\w-]+(\.[\w-]+)+$`)
)

// trustStore is the content of sslrootcert, sslcrl and sslcrldir.
type trustStore struct {
	// roots is nil for the operating system's. It has only self-signed certificates, since OpenSSL ends a chain at no other.
	roots         *x509.CertPool
	intermediates []*x509.Certificate
	// rootList has the content of roots. skippedBlock describes a block of the file that OpenSSL may take for an authority.
	rootList     []*x509.Certificate
	skippedBlock string
	// revocations is nil unless revocation is checked.
	revocations *revocationLists
}

// loadTrustStore returns nil if the server is not to be verified. In every sslmode, it is verified if the file of sslrootcert exists.
func (p parameters) loadTrustStore() (*trustStore, error) {
	if p["sslrootcert"] == systemRoots {
		return &trustStore{}, nil
	}
	path := p.getPath("sslrootcert", ".postgresql/root.crt")
	if _, err := os.Stat(path); err != nil {
		if strings.HasPrefix(p["sslmode"], "verify-") {
			return nil, fmt.Errorf("sslmode=%s needs a root certificate: %w; provide that file, or set sslrootcert (PGSSLROOTCERT) "+
				"to another or to system", p["sslmode"], err)
		}
		return nil, nil
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("sslrootcert: %w", err)
	}
	store, blocks := &trustStore{roots: x509.NewCertPool()}, decodePEM(content)
	if len(blocks) == 0 {
		return nil, fmt.Errorf("sslrootcert %s has no certificate in PEM form", path)
	}
	for _, block := range blocks {
		certificate, err := parseAuthority(block)
		switch {
		case err != nil && strings.HasSuffix(block.Type, "CERTIFICATE"):
			store.skippedBlock = fmt.Sprintf("%s has a %s that is not supported (%v)", path, block.Type, err)
		case err != nil: // The file may hold revocation lists too.
		case bytes.Equal(certificate.RawIssuer, certificate.RawSubject):
			store.roots.AddCert(certificate)
			store.rootList = append(store.rootList, certificate)
		default:
			store.intermediates = append(store.intermediates, certificate)
		}
	}
	store.revocations, err = p.loadRevocationLists(blocks)
	return store, err
}

// parseAuthority also takes the form of `openssl x509 -trustout`, if its settings mean what a plain certificate does.
func parseAuthority(block *pem.Block) (*x509.Certificate, error) {
	if block.Type != "TRUSTED CERTIFICATE" {
		return x509.ParseCertificate(block.Bytes)
	}
	var encoded asn1.RawValue
	var settings struct {
		Trusted  []asn1.ObjectIdentifier `asn1:"optional"`
		Rejected []asn1.ObjectIdentifier `asn1:"optional,tag:0"`
	}
	rest, err := asn1.Unmarshal(block.Bytes, &encoded)
	if err == nil && len(rest) > 0 {
		_, err = asn1.Unmarshal(rest, &settings)
	}
	if err != nil {
		return nil, err
	}
	certificate, err := x509.ParseCertificate(encoded.FullBytes)
	isPlain := len(settings.Trusted) == 0 || err == nil && bytes.Equal(certificate.RawIssuer, certificate.RawSubject) &&
		slices.ContainsFunc(settings.Trusted, serverAuthID.Equal)
	if err == nil && (!isPlain || len(settings.Rejected) > 0) {
		return nil, errors.New("only a self-signed one can have trust settings, which must include serverAuth and reject nothing")
	}
	return certificate, err
}

// verifyChain checks the certificates that the server sent, but not their names.
func (s *trustStore) verifyChain(sent []*x509.Certificate) error {
	options := x509.VerifyOptions{Roots: s.roots, Intermediates: x509.NewCertPool()}
	for _, certificate := range slices.Concat(s.intermediates, sent[1:]) {
		options.Intermediates.AddCert(certificate)
	}
	chains, err := sent[0].Verify(options)
	if err != nil {
		return s.describeFailure(sent, fmt.Errorf("the server's certificate failed verification against sslrootcert: %w", err))
	}
	if err := checkServerPurpose(sent[0]); err != nil {
		return err
	}
	// OpenSSL builds one chain, so a revocation in any must count.
	for _, chain := range chains {
		for index, certificate := range chain {
			if key, isRSA := certificate.PublicKey.(*rsa.PublicKey); isRSA && key.N.BitLen() < minRSABits {
				return fmt.Errorf("the certificate %q has an RSA key of %d bits, expected %d", certificate.Subject, key.N.BitLen(), minRSABits)
			}
			// crypto/x509 takes anyExtendedKeyUsage for serverAuth, and OpenSSL does not.
			if usages := certificate.ExtKeyUsage; len(usages) > 0 && !slices.Contains(usages, x509.ExtKeyUsageServerAuth) {
				return fmt.Errorf("the extended key usage of the certificate %q lacks serverAuth", certificate.Subject)
			}
			if err := checkCommonNameConstraints(sent[0], certificate); err != nil {
				return err
			}
			if s.revocations == nil {
				continue
			}
			if err := s.revocations.checkCertificate(certificate, chain[min(index+1, len(chain)-1)]); err != nil {
				return err
			}
		}
	}
	return nil
}

// untrustedError is a failure of the verification that OpenSSL has too.
type untrustedError struct{ error }

func (e untrustedError) Unwrap() error { return e.error }

func isUntrustedByLibpq(err error) bool { return errors.As(err, new(untrustedError)) }

// describeFailure returns err as an untrustedError if the server's certificate has expired, or none of the roots has signed its chain.
func (s *trustStore) describeFailure(sent []*x509.Certificate, err error) error {
	mayBeIssuer := func(root *x509.Certificate) bool {
		return slices.ContainsFunc(slices.Concat(sent, s.intermediates), func(issued *x509.Certificate) bool {
			err := root.CheckSignature(issued.SignatureAlgorithm, issued.RawTBSCertificate, issued.Signature)
			return err == nil || errors.Is(err, x509.ErrUnsupportedAlgorithm) || errors.As(err, new(x509.InsecureAlgorithmError))
		})
	}
	switch {
	case time.Now().After(sent[0].NotAfter):
		return untrustedError{err}
	case s.skippedBlock != "":
		return fmt.Errorf("%w; %s", err, s.skippedBlock)
	case s.roots != nil && !slices.ContainsFunc(s.rootList, mayBeIssuer):
		return untrustedError{err}
	default:
		return err
	}
}

// checkServerPurpose checks the extensions of a server's own certificate that crypto/x509 ignores.
func checkServerPurpose(leaf *x509.Certificate) error {
	if leaf.KeyUsage != 0 && leaf.KeyUsage&serverKeyUsages == 0 {
		return fmt.Errorf("the key usage of the certificate %q is not that of a TLS server", leaf.Subject)
	}
	for _, extension := range leaf.Extensions {
		if !extension.Id.Equal(netscapeTypeID) {
			continue
		}
		var types asn1.BitString
		if _, err := asn1.Unmarshal(extension.Value, &types); err != nil || types.At(netscapeServerBitIndex) == 0 {
			return fmt.Errorf("the nsCertType of the certificate %q is not that of a TLS server", leaf.Subject)
		}
	}
	return nil
}

// checkCommonNameConstraints applies an authority's name constraints to a common name that stands for a DNS name. crypto/x509 ignores it.
func checkCommonNameConstraints(leaf, authority *x509.Certificate) error {
	name := strings.ToLower(getFirstCommonName(leaf))
	if len(leaf.DNSNames) > 0 || !domainNamePattern.MatchString(name) {
		return nil
	}
	isWithin := func(domain string) bool {
		domain = strings.ToLower(domain)
		return domain == "" || name == domain || strings.HasSuffix(name, "."+strings.TrimPrefix(domain, "."))
	}
	permitted := authority.PermittedDNSDomains
	if len(permitted) > 0 && !slices.ContainsFunc(permitted, isWithin) || slices.ContainsFunc(authority.ExcludedDNSDomains, isWithin) {
		return fmt.Errorf("the server's name %q is not permitted by the constraints of %q", name, authority.Subject)
	}
	return nil
}

// getFirstCommonName returns the name that libpq uses. Subject.CommonName is the last.
func getFirstCommonName(certificate *x509.Certificate) string {
	for _, attribute := range certificate.Subject.Names {
		if attribute.Type.Equal(commonNameID) {
			return fmt.Sprint(attribute.Value)
		}
	}
	return ""
}

// verifyHostName differs from Certificate.VerifyHostname in that an IP address may match a DNS name,
// and that the common name counts if the certificate has no alternative name of the host's type.
func verifyHostName(certificate *x509.Certificate, host string) error {
	address, names := net.ParseIP(host), slices.Clone(certificate.DNSNames)
	if slices.ContainsFunc(certificate.IPAddresses, address.Equal) {
		return nil
	}
	if address == nil && len(names) == 0 || address != nil && len(certificate.IPAddresses) == 0 {
		names = append(names, getFirstCommonName(certificate))
	}
	label, domain, _ := strings.Cut(host, ".")
	for _, name := range names {
		if strings.EqualFold(name, host) || label != "" && domain != "" && strings.EqualFold(name, "*."+domain) {
			return nil
		}
	}
	return fmt.Errorf("the server's certificate for %q and %v does not match the host name %q", names, certificate.IPAddresses, host)
}
