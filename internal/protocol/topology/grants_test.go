package topology

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"
)

func newGrantView(grants Grants) *View {
	return &View{Cluster: Cluster{Grants: grants}, Configuration: Configuration{Epoch: 1}}
}

func TestRevocationOfAccessRemovesTheRightOrIsRefused(t *testing.T) {
	patterns := []string{"*", "lab-*", "lab-?", "lab-[ab]", "*-a", "l*", "lab-a", "lab-ab", "ward", "default"}
	names := []string{"lab-a", "lab-b", "lab-c", "lab-ab", "ward", "ward-a", "default"}
	for _, granted := range patterns {
		for _, revoked := range patterns {
			before := Grants{"team": {granted: RightRead | RightAppend}}
			view := newGrantView(before)
			err := revokeAccess(view, Change{Grants: []Grant{{"team", revoked, RightRead}}})
			if _, isRefused := errors.AsType[*RefusalError](err); isRefused {
				if revoked == granted || revoked == "*" {
					t.Errorf("revoking %s from a grant on %s is refused: %v", revoked, granted, err)
				}
				continue
			}
			for _, name := range names {
				expected := before.FindRights("team", name)
				if MatchLogPattern(revoked, name) {
					expected &^= RightRead
				}
				if actual := view.Grants.FindRights("team", name); actual != expected {
					t.Errorf("after revoking read on %s from a grant on %s, %s has %q, expected %q", revoked, granted, name, actual, expected)
				}
			}
			if before["team"][granted] != RightRead|RightAppend {
				t.Fatalf("revoking %s modified the previous record", revoked)
			}
		}
	}
}

func TestNameWithoutGrantsKeepsNoAccessThroughEncoding(t *testing.T) {
	view := newGrantView(nil)
	if err := revokeAccess(view, Change{Grants: []Grant{{"team", "*", AllRights}}}); err != nil {
		t.Fatal(err)
	}
	var decoded Cluster
	if data, err := json.Marshal(view.Cluster); err != nil || json.Unmarshal(data, &decoded) != nil || !decoded.Equal(&view.Cluster) {
		t.Fatalf("the record %s does not decode to itself (%v)", data, err)
	}
	actual := []Rights{decoded.Grants.FindRights("team", "default"), decoded.Grants.FindRights("other", "default")}
	if expected := []Rights{0, AllRights}; !reflect.DeepEqual(actual, expected) {
		t.Errorf("rights of team and other on `default` are %q, expected %q", actual, expected)
	}
}

func TestLimitOfGrantsRefusesAGrantButNoRevocation(t *testing.T) {
	view := newGrantView(Grants{})
	for index := range MaxGrants {
		view.Grants[fmt.Sprint("team-", index)] = map[string]Rights{"lab-a": RightRead}
	}
	err := grantAccess(view, Change{Grants: []Grant{{"team-0", "ward", RightRead}}})
	if err == nil || !strings.Contains(err.Error(), "the limit is") {
		t.Errorf("a grant past the limit returned %v, expected a refusal", err)
	}
	if err := revokeAccess(view, Change{Grants: []Grant{{"team-0", "*", AllRights}}}); err != nil {
		t.Errorf("a revocation at the limit returned %v", err)
	}
}
