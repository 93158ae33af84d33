package pki

import (
	"bytes"
	"crypto/x509"
	"slices"
	"time"
)

// maxIssuerCount bounds the signature checks for a chain that a peer presents.
const maxIssuerCount = 8

// FindExpiry returns when chain[0] or the first of its issuers expires. Of an issuer that has been
// renewed, the latest version counts. It also works on a chain that has expired.
func FindExpiry(chain, roots []*x509.Certificate) time.Time {
	candidates := slices.Concat(chain[1:], roots)
	slices.SortFunc(candidates, func(left, right *x509.Certificate) int { return right.NotAfter.Compare(left.NotAfter) })
	current, expiry := chain[0], chain[0].NotAfter
	for range maxIssuerCount {
		index := slices.IndexFunc(candidates, func(issuer *x509.Certificate) bool {
			return bytes.Equal(current.RawIssuer, issuer.RawSubject) && current.CheckSignatureFrom(issuer) == nil
		})
		if index < 0 || slices.Contains(roots, current) {
			break
		}
		if current = candidates[index]; current.NotAfter.Before(expiry) {
			expiry = current.NotAfter
		}
	}
	return expiry
}
