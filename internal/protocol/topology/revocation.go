package topology

import "slices"

func revokeCertificate(c *Configuration, change Change) error {
	revocation := change.Revocation
	if revocation.Name != "" && revocation.IssuedBefore.IsZero() {
		revocation.IssuedBefore = change.Time
	}
	revocation.IssuedBefore = revocation.IssuedBefore.UTC()
	sameSubject := func(other Revocation) bool { return other.Serial == revocation.Serial && other.Name == revocation.Name }
	existing := findElement(c.Revocations, sameSubject)
	switch {
	case (revocation.Serial == "") == (revocation.Name == ""):
		return Refuse("a revocation needs either a serial number or a name")
	case len(revocation.Serial)+len(revocation.Name) > 128:
		return Refuse("the serial number or name of a revocation is limited to 128 bytes")
	case c.FindMemberByName(revocation.Name) != nil || c.FindWitnessByName(revocation.Name) != nil:
		return Refuse("%s is part of the cluster; remove it first, or renew its certificate and revoke the old serial number", revocation.Name)
	case existing != nil && !revocation.IssuedBefore.After(existing.IssuedBefore):
		return ErrAlreadyDone
	case existing == nil && len(c.Revocations) >= MaxRevocations:
		return Refuse("the cluster already has the maximum of %d revocations", MaxRevocations)
	}
	c.Revocations = append(slices.DeleteFunc(c.Revocations, sameSubject), revocation)
	return nil
}
