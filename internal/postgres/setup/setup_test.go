package setup

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
	"github.com/epochlog/epochlog/internal/protocol/topology"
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

func newTestState(standbyNames string) *state {
	return &state{
		Settings: map[string]setting{standbyNamesSetting: {Value: standbyNames}}, status: new(admin.Status),
		options: Options{
			Database: topology.Database{User: "epochlog", ApplicationName: "epochlog"},
			Password: "secret", ClientAddresses: []netip.Prefix{netip.MustParsePrefix("10.1.0.21/32")},
		},
	}
}

func TestPinKeepsTheOtherSynchronousStandbys(t *testing.T) {
	require.Equal(t, "the number of commands for a quorum", len(checkPinned(newTestState("ANY 1 (a, b)")).Lines), 0)
	const expected = `pg_ctl_options = '-o --synchronous_commit=on -o ''--synchronous_standby_names=FIRST -o 2 -o (epochlog, -o a)'''`
	if advice := checkPinned(newTestState("a")).Advice; !strings.HasSuffix(advice, expected) {
		t.Errorf("the advice is %q, expected it to end with %q", advice, expected)
	}
}

func TestMD5PasswordIsConvertedOnlyForSCRAM(t *testing.T) {
	for method, isConverted := range map[string]bool{"md5": false, scramMethod: true} {
		s := newTestState("")
		require.NoError(t, json.Unmarshal(fmt.Appendf(nil, `{"Role": {"Verifier": %q}}`, computeMD5Verifier("secret", "epochlog")), s))
		s.Rules = []accessRule{{Type: "host", Databases: loginDatabases, Users: []string{"all"}, Address: "all", Method: method}}
		if finding := checkPassword(s); (finding != nil) != isConverted || isConverted && finding.statements == nil {
			t.Errorf("for the method %s, the finding is %+v, expected a conversion: %t", method, finding, isConverted)
		}
	}
}

func TestAnyEditThatIsNotReloadedStopsTheCorrections(t *testing.T) {
	for _, test := range []struct {
		current, file       string
		isAttached, isFound bool
	}{
		{"", "", false, false},
		{"", "epochlog", false, true},
		{"", "ANY 1 (epochlog, replica)", false, true},
		{"", "replica", true, true},
		{"epochlog", "", true, true},
		{"replica", "FIRST 2 (epochlog, replica)", true, false},
	} {
		s := newTestState(test.current)
		s.FileStandbyNames, s.status.Database = test.file, &admin.DatabaseStatus{Attached: test.isAttached}
		require.Equal(t, fmt.Sprintf("a finding for %+v", test), checkPendingReload(s) != nil, test.isFound)
	}
}

func TestCommitLevelIsRaisedOnlyIfTheRequiredStandbysAreConnected(t *testing.T) {
	for synchronousCount, isAutomatic := range []bool{false, true} {
		s := newTestState("replica")
		s.Settings[commitLevelSetting], s.SynchronousCount = setting{Value: "local"}, synchronousCount
		require.Equal(t, fmt.Sprintf("an automatic correction with %d standbys", synchronousCount), checkCommitLevel(s).statements != nil, isAutomatic)
	}
}
