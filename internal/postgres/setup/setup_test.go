package setup

import (
	"net/netip"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
)

func TestAddStandbyNameKeepsTheOtherStandbysRequired(t *testing.T) {
	for current, expected := range map[string]string{
		"":                        "epochlog",
		"replica":                 "FIRST 2 (epochlog, replica)",
		`ANY 2 (a, "it's ""b""")`: `FIRST 3 (epochlog, a, "it's ""b""")`,
		`"first"`:                 `FIRST 2 (epochlog, "first")`,
		"a, b":                    "",
		"epochlog, b":             "",
		"ANY 1 (a, b)":            "",
		"*":                       "",
	} {
		value, isEquivalent := addStandbyName(current, "epochlog")
		if isEquivalent != (expected != "") || isEquivalent && value != expected || !pgserver.IsStandbyRequired(value, "epochlog") {
			t.Errorf("for %q, the value is %q and isEquivalent is %t, expected %q", current, value, isEquivalent, expected)
		}
	}
}

func TestAccessRuleMatchesAsPostgreSQLDoes(t *testing.T) {
	rule := accessRule{Type: "hostssl", Databases: []string{"all"}, Users: []string{"all"}, Address: "10.1.0.7", Netmask: "255.255.255.0"}
	node := netip.MustParsePrefix("10.1.0.21/32")
	require.Equal(t, "the match of a node", rule.matches("postgres", "epochlog", node, true), true)
	require.Equal(t, "the match without TLS", rule.matches("postgres", "epochlog", node, false), false)
	require.Equal(t, "the match of replication", rule.matches("replication", "epochlog", node, true), false)
	for _, other := range []string{"10.1.1.21/32", "10.1.0.0/16", "::1/128"} {
		require.Equal(t, "the match of "+other, rule.matches("postgres", "epochlog", netip.MustParsePrefix(other), true), false)
	}
	rule.Users = []string{"+group"}
	require.Equal(t, "the match of a group", rule.matches("postgres", "epochlog", node, true), false)
}
