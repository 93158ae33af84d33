package pki

import (
	"errors"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestRevocationByNameCoversAnEarlierReleasesCertificateFromAClockThatWasAhead(t *testing.T) {
	now := time.Now()
	identity := Identity{Name: "reports", Serial: "a1", IssuedAt: now.Add(30 * time.Minute)}
	var err error
	if !identity.IsRevoked([]topology.Revocation{{Name: "reports", IssuedBefore: now}}) {
		err = errors.New("the certificate is not revoked")
	}
	knownbug.ExpectFailure(t, "A revocation by name can miss an earlier release's certificate", "is not revoked", err)
}
