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
					t.Errorf("after revoking read on %s from a grant on %s, %s has %q, expected %q",
						revoked, granted, name, actual, expected)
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
	newGrant := func(index int) Grant {
		return Grant{fmt.Sprint("clinic-", index), fmt.Sprint("clinic-", index), RightRead | RightAppend}
	}
	var err error
	for index := 0; err == nil; index += MaxGrantsPerChange {
		var change Change
		for offset := range MaxGrantsPerChange {
			change.Grants = append(change.Grants, newGrant(index+offset))
		}
		err = grantAccess(view, change)
	}
	data, _ := json.Marshal(view.Grants)
	if !strings.Contains(err.Error(), "the limit is") || len(view.Grants) < MaxLogCount || len(data) > MaxGrantBytes {
		t.Errorf("%d grants of %d bytes were followed by %v, expected the limit after %d", len(view.Grants), len(data), err, MaxLogCount)
	}
	if err := revokeAccess(view, Change{Grants: []Grant{newGrant(0)}}); err != nil {
		t.Errorf("a revocation at the limit returned %v", err)
	}
}
