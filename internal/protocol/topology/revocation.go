package topology

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"time"
)

// minRevocationStep exceeds the microsecond to which a certificate rounds the revocation that it supersedes.
const minRevocationStep = time.Millisecond

var serialPattern = regexp.MustCompile(`^(?:serial=)?(?:0x)?([0-9a-f]{1,128})$`)

// NormalizeSerial returns a hexadecimal serial number, as any tool prints it, in lower case and without leading zeros.
// It returns any other text unchanged, and false.
func NormalizeSerial(text string) (serial string, isValid bool) {
	match := serialPattern.FindStringSubmatch(strings.ToLower(strings.ReplaceAll(strings.TrimSpace(text), ":", "")))
	if match == nil {
		return text, false
	}
	return cmp.Or(strings.TrimLeft(match[1], "0"), "0"), true
}

func revokeCertificate(c *View, change Change) error {
	revocation := change.Revocation
	if revocation.Name != "" && revocation.IssuedBefore.IsZero() {
		revocation.IssuedBefore = change.Time
	}
	revocation.IssuedBefore = revocation.IssuedBefore.UTC()
	var isSerial bool
	if revocation.Serial, isSerial = NormalizeSerial(revocation.Serial); isSerial {
		revocation.IssuedBefore = time.Time{}
	}
	sameSubject := func(other Revocation) bool { return other.Serial == revocation.Serial && other.Name == revocation.Name }
	existing := findElement(c.Revocations, sameSubject)
	switch {
	case (revocation.Serial == "") == (revocation.Name == ""):
		return Refuse("a revocation needs either a serial number or a name")
	case revocation.Serial != "" && !isSerial:
		return Refuse("serial %.80q must be a hexadecimal number of at most 128 digits", revocation.Serial)
	case revocation.Name != "" && !namePattern.MatchString(revocation.Name):
		return ValidateName("name", revocation.Name)
	case c.FindNode(revocation.Name) != nil || c.FindWitnessByName(revocation.Name) != nil:
		return Refuse("%s is part of the cluster; remove it first, or renew its certificate and revoke the old serial number", revocation.Name)
	case existing != nil && revocation.IssuedBefore.Equal(existing.IssuedBefore):
		return ErrAlreadyDone
	case existing != nil && revocation.IssuedBefore.Sub(existing.IssuedBefore) < minRevocationStep:
		// Whatever the clocks say, this must cover the certificates that supersede the existing one.
		revocation.IssuedBefore = existing.IssuedBefore.Add(minRevocationStep)
	case existing == nil && len(c.Revocations) >= MaxRevocations:
		return Refuse("the cluster already has the maximum of %d revocations", MaxRevocations)
	}
	switch {
	case isSerial:
		revocation.Generation = 0
	case existing == nil:
		revocation.Generation = 1
	default:
		revocation.Generation = existing.Generation + 1
	}
	c.Revocations = append(slices.DeleteFunc(c.Revocations, sameSubject), revocation)
	return nil
}
