//nolint:staticcheck // x509.ParseRevocationList refuses lists of version 1, which `openssl ca` writes by default.
package dsn

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"
)

var (
	// hashedListPattern matches the names that `openssl rehash` gives to revocation lists.
	hashedListPattern   = regexp.MustCompile(`^[0-9a-f]{8}\.r\d+$`)
	distributionPointID = asn1.ObjectIdentifier{2, 5, 29, 28}
	authorityKeyID      = asn1.ObjectIdentifier{2, 5, 29, 35}
)

type revocationLists struct{ lists []*pkix.CertificateList }

// distributionPoint is the extension that limits the scope of a list (RFC 5280, section 5.2.5).
type distributionPoint struct {
	Name struct {
		FullName []asn1.RawValue `asn1:"optional,tag:0"`
	} `asn1:"optional,tag:0"`
	HasOnlyUsers       bool           `asn1:"optional,tag:1"`
	HasOnlyAuthorities bool           `asn1:"optional,tag:2"`
	Reasons            asn1.BitString `asn1:"optional,tag:3"`
	IsIndirect         bool           `asn1:"optional,tag:4"`
	HasOnlyAttributes  bool           `asn1:"optional,tag:5"`
}

// loadRevocationLists returns nil if there is neither sslcrldir nor a file of lists. rootBlocks is the content of sslrootcert.
func (p parameters) loadRevocationLists(rootBlocks []*pem.Block) (*revocationLists, error) {
	directory, path := p["sslcrldir"], p["sslcrl"]
	if directory == "" {
		path = p.getPath("sslcrl", ".postgresql/root.crl")
	}
	// libpq ignores a file that it cannot load.
	content, _ := os.ReadFile(path)
	blocks := decodePEM(content)
	if len(blocks) == 0 && directory == "" {
		return nil, nil
	}
	for _, directory := range filepath.SplitList(directory) {
		entries, _ := os.ReadDir(directory) // Without its list, each certificate is refused.
		for _, entry := range entries {
			if hashedListPattern.MatchString(entry.Name()) {
				content, err := os.ReadFile(filepath.Join(directory, entry.Name()))
				if err != nil {
					return nil, fmt.Errorf("sslcrldir: %w", err)
				}
				blocks = append(blocks, decodePEM(content)...)
			}
		}
	}
	loaded := &revocationLists{}
	for _, block := range slices.Concat(blocks, rootBlocks) {
		if block.Type == "X509 CRL" {
			list, err := x509.ParseDERCRL(block.Bytes)
			if err != nil {
				return nil, fmt.Errorf("a revocation list of sslcrl or sslcrldir is malformed: %w", err)
			}
			loaded.lists = append(loaded.lists, list)
		}
	}
	return loaded, nil
}

// checkCertificate consults the newest of the issuer's lists that is valid now, and fails if there is none.
func (r *revocationLists) checkCertificate(certificate, issuer *x509.Certificate) error {
	var newest *pkix.TBSCertificateList
	now := time.Now()
	for _, signed := range r.lists {
		list := &signed.TBSCertList
		isCurrent := !list.ThisUpdate.After(now) && (list.NextUpdate.IsZero() || now.Before(list.NextUpdate))
		if isCurrent && isIssuedBy(signed, issuer) && isInScope(certificate, list) && (newest == nil || list.ThisUpdate.After(newest.ThisUpdate)) {
			newest = list
		}
	}
	if newest == nil {
		return fmt.Errorf("sslcrl and sslcrldir have no unexpired revocation list of %q that covers the certificate %q",
			issuer.Subject, certificate.Subject)
	}
	for _, revoked := range newest.RevokedCertificates {
		if revoked.SerialNumber.Cmp(certificate.SerialNumber) == 0 {
			return fmt.Errorf("the certificate %q with serial number %X is revoked", certificate.Subject, certificate.SerialNumber)
		}
	}
	return nil
}

func isIssuedBy(list *pkix.CertificateList, issuer *x509.Certificate) bool {
	var subject pkix.RDNSequence
	_, err := asn1.Unmarshal(issuer.RawSubject, &subject)
	maySign := issuer.KeyUsage == 0 || issuer.KeyUsage&x509.KeyUsageCRLSign != 0
	return err == nil && maySign && subject.String() == list.TBSCertList.Issuer.String() && issuer.CheckCRLSignature(list) == nil
}

// isInScope reports whether list would name certificate if that were revoked. A delta list would not, and has a critical extension.
func isInScope(certificate *x509.Certificate, list *pkix.TBSCertificateList) bool {
	for _, extension := range list.Extensions {
		if !extension.Id.Equal(distributionPointID) {
			if extension.Critical && !extension.Id.Equal(authorityKeyID) {
				return false
			}
			continue
		}
		var point distributionPoint
		_, err := asn1.Unmarshal(extension.Value, &point)
		isNamed := len(point.Name.FullName) == 0 || slices.ContainsFunc(point.Name.FullName, func(name asn1.RawValue) bool {
			return slices.Contains(certificate.CRLDistributionPoints, string(name.Bytes))
		})
		isPartial := point.Reasons.BitLength > 0 || point.IsIndirect || point.HasOnlyAttributes
		if err != nil || !isNamed || isPartial || point.HasOnlyUsers && certificate.IsCA || point.HasOnlyAuthorities && !certificate.IsCA {
			return false
		}
	}
	return true
}
