package setup

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/epochlog/epochlog/internal/postgres/datadir"
	"github.com/epochlog/epochlog/internal/postgres/dsn"
)

const (
	reloadStatement = "SELECT pg_reload_conf()"
	// scramMethod is that of the appended rules.
	scramMethod = "scram-sha-256"
)

// passwordMethods compare the password in pg_authid.
var passwordMethods = []string{scramMethod, "md5", "password"}

// loginDatabases are those of the stream and of the receiver's checks.
var loginDatabases = []string{dsn.ReplicationDatabase, "postgres"}

// accessRule is a row of pg_hba_file_rules.
type accessRule struct {
	Line                                  int
	Type, Address, Netmask, Method, Error string
	Databases, Users                      []string
}

// matches is false for what it cannot evaluate, such as a host name or a group. The appended rule is then redundant, and harmless.
func (r accessRule) matches(database, user string, client netip.Prefix, usesTLS bool) bool {
	hasType := r.Type == "host" || r.Type == "hostnogssenc" || r.Type == "hostssl" && usesTLS || r.Type == "hostnossl" && !usesTLS
	hasDatabase := slices.Contains(r.Databases, database) || slices.Contains(r.Databases, "all") && database != dsn.ReplicationDatabase
	if !hasType || !hasDatabase || !slices.Contains(r.Users, user) && !slices.Contains(r.Users, "all") {
		return false
	}
	address, err := netip.ParseAddr(r.Address)
	mask, maskErr := netip.ParseAddr(r.Netmask)
	if err != nil || maskErr != nil {
		return r.Address == "all"
	}
	bitCount, totalCount := net.IPMask(mask.AsSlice()).Size()
	return totalCount > 0 && bitCount <= client.Bits() && netip.PrefixFrom(address, bitCount).Contains(client.Addr())
}

// findRule returns the rule that decides a login of the receiver's role, or nil.
func (s *state) findRule(database string, client netip.Prefix) *accessRule {
	index := slices.IndexFunc(s.Rules, func(rule accessRule) bool {
		return rule.matches(database, s.options.Database.User, client, s.usesTLS())
	})
	if index < 0 {
		return nil
	}
	return &s.Rules[index]
}

func (s *state) usesTLS() bool {
	return s.getValue("ssl") == "on" && s.options.Database.SSLMode != "disable"
}

func (s *state) hasRemoteClient() bool {
	return slices.ContainsFunc(s.options.ClientAddresses, func(client netip.Prefix) bool { return !client.Addr().IsLoopback() })
}

// needsMethod reports whether a rule for the receiver's role has one of methods, or is missing. methods must include scramMethod.
func (s *state) needsMethod(methods ...string) bool {
	for _, client := range s.options.ClientAddresses {
		for _, database := range loginDatabases {
			if rule := s.findRule(database, client); rule == nil || slices.Contains(methods, rule.Method) {
				return true
			}
		}
	}
	return false
}

// checkAccessRules only appends, so it never overrides a rule of the operator.
func checkAccessRules(s *state) *Finding {
	path, ruleType := s.getValue("hba_file"), "host"
	if index := slices.IndexFunc(s.Rules, func(rule accessRule) bool { return rule.Error != "" }); index >= 0 {
		return &Finding{
			Problem: fmt.Sprintf("line %d of %s is invalid, so no reload applies the file: %s", s.Rules[index].Line, path, s.Rules[index].Error),
			Advice:  "Correct that line.",
		}
	}
	if s.usesTLS() {
		ruleType = "hostssl"
	}
	var refusing *accessRule
	var clients, lines []string
	for _, client := range s.options.ClientAddresses {
		isAdmitted := true
		for _, database := range loginDatabases {
			if rule := s.findRule(database, client); rule == nil || rule.Method == "reject" || rule.Method == "ident" {
				isAdmitted, refusing = false, cmp.Or(refusing, rule)
			}
		}
		if !isAdmitted {
			clients = append(clients, client.String())
			lines = append(lines, fmt.Sprintf("%s %s %s %s %s",
				ruleType, strings.Join(loginDatabases, ","), quoteIdentifier(s.options.Database.User), client, scramMethod))
		}
	}
	finding := &Finding{Lines: lines, Problem: fmt.Sprintf("pg_hba.conf does not admit the role %s from %s to both replication and postgres",
		quoteIdentifier(s.options.Database.User), strings.Join(clients, ", "))}
	switch {
	case lines == nil:
		return nil
	case s.patroni != nil:
		finding.Advice = "On each host, put these rules first in Patroni's postgresql.pg_hba, or without that in pg_hba.conf, and reload:"
	case refusing != nil:
		finding.Advice = fmt.Sprintf("Insert these rules before line %d of %s, whose method is %s, and reload:", refusing.Line, path, refusing.Method)
	default:
		finding.Advice = fmt.Sprintf("Append these rules to %s, and reload:", path)
		finding.statements = []string{formatAppendStatement(path, lines), reloadStatement}
	}
	return finding
}

// formatAppendStatement makes the server append to its file. SQL's other ways to write one truncate it first,
// so a full disk could leave no rule at all. The empty line ends a last line that has no newline.
func formatAppendStatement(path string, lines []string) string {
	rows := []string{"('')", "('# Added by epochlog postgres setup.')"}
	for _, line := range lines {
		rows = append(rows, "("+quoteLiteral(line)+")")
	}
	return fmt.Sprintf("COPY (VALUES %s) TO PROGRAM %s", strings.Join(rows, ", "), quoteLiteral("cat >> "+datadir.ShellQuote(path)))
}
