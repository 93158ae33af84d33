package access

import (
	"testing"

	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestRightsFollowFromRoleAndGrants(t *testing.T) {
	grants := topology.Grants{"lab": {"lab-*": topology.AllRights}, "sensor": {"lab-a": topology.RightAppend}, "former": {}}
	const all = "read,append,trim,fence"
	for _, test := range []struct {
		role                    pki.Role
		name, logName, expected string
		canSee                  bool
	}{
		{pki.RoleWriter, "new", "default", all, true},
		{pki.RoleWriter, "new", "lab-a", "", false},
		{pki.RoleReader, "new", "default", "read", true},
		{pki.RoleWriter, "lab", "lab-a", all, true},
		{pki.RoleWriter, "lab", "default", "", false},
		{pki.RoleReader, "lab", "lab-a", "read", true},
		{pki.RoleWriter, "sensor", "lab-a", "append", true},
		{pki.RoleReader, "sensor", "lab-a", "", false},
		{pki.RoleWriter, "former", "default", "", false},
		{pki.RoleAdmin, "former", "ward", all, true},
		{pki.RoleMonitor, "new", "ward", "", true},
		{pki.RoleMonitor, "lab", "lab-a", "", true},
		{pki.RoleMonitor, "lab", "ward", "", false},
		{pki.RoleNode, "lab", "ward", "", true},
	} {
		caller := Caller{Role: test.role, Name: test.name, Grants: grants}
		var actual topology.Rights
		for right := topology.RightRead; right <= topology.RightFence; right <<= 1 {
			if caller.Check(test.logName, right) == nil {
				actual |= right
			}
		}
		if canSee := caller.CanSee(test.logName); actual.String() != test.expected || canSee != test.canSee {
			t.Errorf("%+v: actual rights are %q, and canSee is %t", test, actual, canSee)
		}
	}
}
