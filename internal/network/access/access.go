// Package access decides what a certificate may do with a log, and ends the streams that lose their right.
package access

import (
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// AnyRight is what it takes to see a log: its existence, location, bounds, status and history.
	AnyRight = topology.AllRights
	// Explicit is added to a right to exclude the implicit grants. It marks a request that acts against the log's other clients.
	Explicit topology.Rights = 1 << 7
)

// Caller is a certificate under the grants of one cluster epoch.
type Caller struct {
	Role   pki.Role
	Name   string
	Grants topology.Grants
}

// NewCaller returns peer under the grants of configuration, which is nil if the process knows none.
func NewCaller(peer *pki.Identity, configuration *topology.View) Caller {
	caller := Caller{Role: peer.Role, Name: peer.Name}
	if configuration != nil {
		caller.Grants = configuration.Grants
	}
	return caller
}

// GetRoleRights returns the most that a grant can give to role. A monitor's topology.RightRead covers only the status.
func GetRoleRights(role pki.Role) topology.Rights {
	if role.Permits(pki.RoleWriter) {
		return topology.AllRights
	}
	return topology.RightRead
}

// SeesAllLogs reports whether grants do not apply to the caller.
func (c Caller) SeesAllLogs() bool {
	if c.Role == pki.RoleMonitor {
		return c.Grants.IsImplicit(c.Name)
	}
	return c.Role == pki.RoleAdmin || c.Role.IsServer()
}

// CanSee reports whether the caller may learn anything of the log.
func (c Caller) CanSee(logName string) bool { return c.Check(logName, AnyRight) == nil }

// Check decides every request for a log. It returns a refusal unless the caller has right, which is one right or AnyRight.
// The result does not depend on whether the log exists.
func (c Caller) Check(logName string, right topology.Rights) *wire.Error {
	needsGrant := right&Explicit != 0
	right &^= Explicit
	requiredRole := pki.RoleWriter
	if right == topology.RightRead {
		requiredRole = pki.RoleReader
	}
	switch {
	case right != AnyRight && !c.Role.Permits(requiredRole):
		return wire.NewError(wire.CodeForbidden, "certificate %s has role %s, and the right %s on log %s needs role %s",
			c.Name, c.Role, right, logName, requiredRole)
	case c.SeesAllLogs():
		return nil
	case needsGrant && logName == topology.DefaultLogName && c.Grants.IsImplicit(c.Name):
		// The first grant ends the implicit ones, so the suggested one repeats what a writer cannot do without.
		return c.newRefusal("has never had a grant, and this request needs one of the right "+right.String(), logName,
			topology.RightRead|topology.RightAppend|right)
	case c.Grants.FindRights(c.Name, logName)&GetRoleRights(c.Role)&right != 0:
		return nil
	case right != AnyRight:
		return c.newRefusal("lacks the right "+right.String(), logName, right)
	default:
		return c.newRefusal("has no right", logName, GetRoleRights(c.Role)&(topology.RightRead|topology.RightAppend))
	}
}

func (c Caller) newRefusal(problem, logName string, suggested topology.Rights) *wire.Error {
	return wire.NewError(wire.CodeForbidden,
		"certificate %s %s on log %s; an admin can run `epochlog access grant %[1]s --log %[3]s --rights %[4]s`",
		c.Name, problem, logName, suggested)
}
