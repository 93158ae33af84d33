package pki

import (
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"slices"
	"sync"
	"time"
)

const maxVerifiedCertificates = 1 << 16

// verifier verifies chains against fixed roots, and caches successes until they expire. That
// saves a signature verification in most handshakes; the peer still proves that it has the key.
type verifier struct {
	roots *x509.CertPool

	mutex      sync.Mutex
	validUntil map[verification]time.Time
}

type verification struct {
	fingerprint [sha256.Size]byte
	usage       x509.ExtKeyUsage
}

func newVerifier(roots []*x509.Certificate) *verifier {
	return &verifier{roots: newPool(roots), validUntil: map[verification]time.Time{}}
}

func newPool(certificates []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate)
	}
	return pool
}

// verifyChain verifies chain[0], using the rest as intermediates.
func (v *verifier) verifyChain(chain []*x509.Certificate, usage x509.ExtKeyUsage) error {
	key := verification{fingerprint: sha256.Sum256(chain[0].Raw), usage: usage}
	v.mutex.Lock()
	validUntil := v.validUntil[key]
	v.mutex.Unlock()
	if time.Now().Before(validUntil) {
		return nil
	}
	verified, err := chain[0].Verify(x509.VerifyOptions{Roots: v.roots, Intermediates: newPool(chain[1:]), KeyUsages: []x509.ExtKeyUsage{usage}})
	if err != nil {
		usageName := map[x509.ExtKeyUsage]string{x509.ExtKeyUsageClientAuth: "clientAuth", x509.ExtKeyUsageServerAuth: "serverAuth"}[usage]
		return fmt.Errorf("certificate %.80q is not valid for %s: %w", chain[0].Subject.CommonName, usageName, err)
	}
	firstToExpire := slices.MinFunc(verified[0], func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if len(v.validUntil) >= maxVerifiedCertificates {
		clear(v.validUntil)
	}
	v.validUntil[key] = firstToExpire.NotAfter
	return nil
}
