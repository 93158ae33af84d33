package postgres

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"math/big"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/lab/testenv"
)

// testCertificate is a certificate of a database's own PKI, with its key.
type testCertificate struct {
	t           testing.TB
	certificate *x509.Certificate
	key         crypto.Signer
}

func encodePEM(blockType string, content []byte) string {
	return string(pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content}))
}

func newRootCertificate(t testing.TB, name string) testCertificate {
	return testCertificate{t: t}.issue(name, x509.Certificate{IsCA: true})
}

// issue signs template with a new key. Without a certificate of its own, c makes a self-signed one.
func (c testCertificate) issue(name string, template x509.Certificate) testCertificate {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(c.t, err)
	template.Subject, template.BasicConstraintsValid, template.NotBefore = pkix.Name{CommonName: name}, true, time.Now().Add(-48*time.Hour)
	if template.NotAfter.IsZero() {
		template.NotAfter = time.Now().Add(48 * time.Hour)
	}
	if c.certificate == nil {
		c.certificate, c.key = &template, key
	}
	content, err := x509.CreateCertificate(rand.Reader, &template, c.certificate, key.Public(), c.key)
	require.NoError(c.t, err)
	certificate, err := x509.ParseCertificate(content)
	require.NoError(c.t, err)
	return testCertificate{c.t, certificate, key}
}

func (c testCertificate) formatCertificate() string {
	return encodePEM("CERTIFICATE", c.certificate.Raw)
}

func (c testCertificate) formatKey() string {
	content, err := x509.MarshalPKCS8PrivateKey(c.key)
	require.NoError(c.t, err)
	return encodePEM("PRIVATE KEY", content)
}

// formatList returns a revocation list that was issued age ago, for a day. Without extensions it has version 1, as from `openssl ca`.
func (c testCertificate) formatList(age time.Duration, extensions []pkix.Extension, revoked ...testCertificate) string {
	ecdsaWithSHA256 := pkix.AlgorithmIdentifier{Algorithm: asn1.ObjectIdentifier{1, 2, 840, 10045, 4, 3, 2}}
	issuedAt := time.Now().Add(-age).UTC()
	list := pkix.TBSCertificateList{ //nolint:staticcheck // Its successor cannot have version 1.
		Version: len(extensions), Signature: ecdsaWithSHA256, Issuer: c.certificate.Subject.ToRDNSequence(),
		ThisUpdate: issuedAt, NextUpdate: issuedAt.Add(24 * time.Hour), Extensions: extensions,
	}
	for _, entry := range revoked {
		serialNumber := new(big.Int).Set(entry.certificate.SerialNumber)
		list.RevokedCertificates = append(list.RevokedCertificates, pkix.RevokedCertificate{SerialNumber: serialNumber, RevocationTime: issuedAt})
	}
	content, err := asn1.Marshal(list)
	require.NoError(c.t, err)
	digest := sha256.Sum256(content)
	signature, err := c.key.Sign(rand.Reader, digest[:], crypto.SHA256)
	require.NoError(c.t, err)
	content, err = asn1.Marshal([]any{list, ecdsaWithSHA256, asn1.BitString{Bytes: signature, BitLength: 8 * len(signature)}})
	require.NoError(c.t, err)
	return encodePEM("X509 CRL", content)
}

// newDistributionPoint returns the extension that limits a list to the certificates that name url.
func newDistributionPoint(t testing.TB, url string) []pkix.Extension {
	value := asn1.RawValue{Class: asn1.ClassContextSpecific, Tag: 6, Bytes: []byte(url)}
	for range 2 {
		content, err := asn1.Marshal(value)
		require.NoError(t, err)
		value = asn1.RawValue{Class: asn1.ClassContextSpecific, IsCompound: true, Bytes: content}
	}
	content, err := asn1.Marshal([]asn1.RawValue{value})
	require.NoError(t, err)
	return []pkix.Extension{{Id: asn1.ObjectIdentifier{2, 5, 29, 28}, Critical: true, Value: content}}
}

// newNetscapeType returns the extension nsCertType, in which 0x80 stands for a client and 0x40 for a server.
func newNetscapeType(bits byte) []pkix.Extension {
	return []pkix.Extension{{Id: asn1.ObjectIdentifier{2, 16, 840, 1, 113730, 1, 1}, Value: []byte{asn1.TagBitString, 2, 6, bits}}}
}

func runOpenSSL(t testing.TB, input string, arguments ...string) string {
	command := exec.CommandContext(t.Context(), testenv.FindProgram(t, "openssl"), arguments...)
	command.Stdin = strings.NewReader(input)
	output, err := command.Output()
	require.NoError(t, err)
	return string(output)
}
