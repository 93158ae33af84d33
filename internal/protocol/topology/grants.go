package topology

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/epochlog/epochlog/internal/protocol/version"
)

const (
	// MaxGrantBytes bounds the JSON of Grants, which every process decodes and stores at each change of the cluster's record.
	// It allows a certificate for each of MaxLogCount logs, with names of 12 characters.
	MaxGrantBytes = 512 << 10
	// MaxGrantsPerChange bounds Change.Grants, so that the longest names and patterns fit in one change.
	MaxGrantsPerChange = 32
	// maxSummarizedGrants is how many grants the summary of a change spells out.
	maxSummarizedGrants = 3
)

var grantPattern = regexp.MustCompile(`^[a-z0-9._*?^\[\]-]{1,63}$`)

// Rights is a set of operations on a log. Its text form is a list such as "read,append".
type Rights uint8

// The rights, in the order of rightNames.
const (
	RightRead Rights = 1 << iota
	RightAppend
	RightTrim
	RightFence

	AllRights = RightRead | RightAppend | RightTrim | RightFence
)

var rightNames = []string{"read", "append", "trim", "fence"}

func (r Rights) String() string {
	var names []string
	for index, name := range rightNames {
		if r&(1<<index) != 0 {
			names = append(names, name)
		}
	}
	return strings.Join(names, ",")
}

// MarshalText implements encoding.TextMarshaler.
func (r Rights) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. The empty text is the empty set.
func (r *Rights) UnmarshalText(text []byte) error {
	*r = 0
	if len(text) == 0 {
		return nil
	}
	for name := range strings.SplitSeq(string(text), ",") {
		index := slices.Index(rightNames, strings.TrimSpace(name))
		if index < 0 {
			return fmt.Errorf("unknown right %.40q; expected some of %s, separated by commas", name, AllRights)
		}
		*r |= 1 << index
	}
	return nil
}

// Grant gives every certificate that is issued to Name some rights on the logs that match Pattern.
type Grant struct {
	Name    string `json:"name"`
	Pattern string `json:"pattern"`
	Rights  Rights `json:"rights"`
}

// Validate checks the form of each field.
func (g Grant) Validate() error {
	if err := ValidateName("certificate name", g.Name); err != nil {
		return err
	}
	if !grantPattern.MatchString(g.Pattern) || ValidateLogPattern(g.Pattern) != nil {
		return Refuse("log pattern %.80q is malformed; expected a name, or up to 63 characters with *, ? or [a-z] such as 'lab-*'",
			g.Pattern)
	}
	if g.Rights == 0 {
		return Refuse("the rights of %s on %s are empty; expected some of %s", g.Name, g.Pattern, AllRights)
	}
	return nil
}

// Grants maps a certificate's name and then a log pattern to rights. Neither level is ever modified.
// A name stays after its last grant is revoked, so that it does not regain implicitGrants.
type Grants map[string]map[string]Rights

// IsImplicit reports whether name has never had a grant.
func (g Grants) IsImplicit(name string) bool {
	_, isListed := g[name]
	return !isListed
}

// implicitGrants are those of a name that has never had a grant. They do not cover the requests that need access.Explicit.
var implicitGrants = map[string]Rights{DefaultLogName: AllRights}

func (g Grants) getPatterns(name string) map[string]Rights {
	if patterns, isListed := g[name]; isListed {
		return patterns
	}
	return implicitGrants
}

// FindRights returns what name was granted on a log, which need not exist. Package access also applies the certificate's role.
func (g Grants) FindRights(name, logName string) (rights Rights) {
	for pattern, granted := range g.getPatterns(name) {
		if MatchLogPattern(pattern, logName) {
			rights |= granted
		}
	}
	return rights
}

// ListOf returns the grants of name in order, which are implicit if g does not list it.
func (g Grants) ListOf(name string) (grants []Grant) {
	patterns := g.getPatterns(name)
	for _, pattern := range slices.Sorted(maps.Keys(patterns)) {
		grants = append(grants, Grant{name, pattern, patterns[pattern]})
	}
	return grants
}

// countBytes returns at least the length of the JSON of g, in which no character needs an escape.
func (g Grants) countBytes() (byteCount int) {
	for name, patterns := range g {
		byteCount += len(name) + len(`"":{},`)
		for pattern, rights := range patterns {
			byteCount += len(pattern) + len(rights.String()) + len(`"":"",`)
		}
	}
	return byteCount + len("{}")
}

// editGrants calls edit for each element of change.Grants, with a private copy of that name's patterns.
func editGrants(c *View, change Change, edit func(current Grants, grant Grant) (map[string]Rights, error)) error {
	if len(change.Grants) == 0 || len(change.Grants) > MaxGrantsPerChange {
		return Refuse("the change has %d grants, expected 1 to %d", len(change.Grants), MaxGrantsPerChange)
	}
	next, hasChanged := Grants{}, false
	maps.Copy(next, c.Grants)
	for _, grant := range change.Grants {
		if err := grant.Validate(); err != nil {
			return err
		}
		patterns, err := edit(next, grant)
		if err != nil {
			return err
		}
		if previous, isListed := next[grant.Name]; !isListed || !maps.Equal(previous, patterns) {
			next[grant.Name], hasChanged = patterns, true
		}
	}
	if !hasChanged {
		return ErrAlreadyDone
	}
	if byteCount := next.countBytes(); byteCount > MaxGrantBytes {
		return Refuse("the grants would take %d bytes, and the limit is %d; replace several grants of a name with one pattern",
			byteCount, MaxGrantBytes)
	}
	c.Grants = next
	return nil
}

func grantAccess(c *View, change Change) error {
	return editGrants(c, change, func(current Grants, grant Grant) (map[string]Rights, error) {
		if c.FindNode(grant.Name) != nil || c.FindWitnessByName(grant.Name) != nil {
			return nil, Refuse("%s is a process of the cluster; only the certificates of clients take grants", grant.Name)
		}
		patterns := map[string]Rights{}
		maps.Copy(patterns, current[grant.Name])
		patterns[grant.Pattern] |= grant.Rights
		return patterns, nil
	})
}

func revokeAccess(c *View, change Change) error {
	return editGrants(c, change, func(current Grants, revoked Grant) (map[string]Rights, error) {
		if current.IsImplicit(revoked.Name) && !MatchLogPattern(revoked.Pattern, DefaultLogName) {
			return nil, Refuse("%s has never had a grant, so none on %s can be revoked; check the name in `epochlog access list`. "+
				"A monitor sees every log until it is granted some", revoked.Name, revoked.Pattern)
		}
		if current.IsImplicit(revoked.Name) && version.GateImplicitGrants.IsOpen(c.GetActiveVersion()) {
			revoked.Rights |= RightTrim | RightFence // As grants, these would permit more than they did.
		}
		patterns := map[string]Rights{}
		for _, grant := range current.ListOf(revoked.Name) {
			switch {
			case grant.Rights&revoked.Rights == 0:
			case includesPattern(revoked.Pattern, grant.Pattern):
				grant.Rights &^= revoked.Rights
			case mayOverlap(revoked.Pattern, grant.Pattern): // To succeed would say that the access has ended.
				return nil, Refuse("%s would keep %s on %s through its grant on %s; revoke that one, then grant the logs that remain",
					revoked.Name, grant.Rights&revoked.Rights, revoked.Pattern, grant.Pattern)
			}
			if grant.Rights != 0 {
				patterns[grant.Pattern] = grant.Rights
			}
		}
		return patterns, nil
	})
}

// splitPattern returns the text of pattern before its first wildcard, and the rest.
func splitPattern(pattern string) (prefix, rest string) {
	if index := strings.IndexAny(pattern, "*?["); index >= 0 {
		return pattern[:index], pattern[index:]
	}
	return pattern, ""
}

// includesPattern is true only if outer matches every name that inner does.
func includesPattern(outer, inner string) bool {
	outerPrefix, outerRest := splitPattern(outer)
	innerPrefix, innerRest := splitPattern(inner)
	return outer == inner || innerRest == "" && MatchLogPattern(outer, inner) ||
		outerRest == "*" && strings.HasPrefix(innerPrefix, outerPrefix)
}

// mayOverlap is false only if no name matches both patterns.
func mayOverlap(left, right string) bool {
	leftPrefix, leftRest := splitPattern(left)
	rightPrefix, rightRest := splitPattern(right)
	switch {
	case leftRest == "":
		return MatchLogPattern(right, left)
	case rightRest == "":
		return MatchLogPattern(left, right)
	default:
		return strings.HasPrefix(leftPrefix, rightPrefix) || strings.HasPrefix(rightPrefix, leftPrefix)
	}
}

// summarizeGrants formats the rights, the pattern and the name of the first grants.
func summarizeGrants(format string, grants []Grant) string {
	var parts []string
	for _, grant := range grants[:min(len(grants), maxSummarizedGrants)] {
		parts = append(parts, fmt.Sprintf(format, grant.Rights, grant.Pattern, grant.Name))
	}
	if len(grants) > maxSummarizedGrants {
		parts = append(parts, fmt.Sprintf("and %d more", len(grants)-maxSummarizedGrants))
	}
	return strings.Join(parts, "; ")
}
