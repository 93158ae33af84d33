package access_test

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestEachTeamReachesOnlyItsLogs(t *testing.T) {
	cluster := startCluster(t)
	operator := openAdmin(t, cluster)
	lab, auditor := newUser(t, cluster, pki.RoleWriter, "lab"), newUser(t, cluster, pki.RoleReader, "auditor")
	lab.expectSuccess("append")
	lab.expectFailure("append --log lab-a", "certificate lab", "epochlog access grant lab --log lab-a --rights read,append")

	operator.expectSuccess("access grant lab --log lab-* --rights read,append --dry-run", "no longer reaches `default`")
	lab.expectFailure("read --log lab-a", "has no right on log lab-a")
	operator.expectSuccess("access grant lab --log lab-* --rights read,append", "in force on every process")
	operator.expectSuccess("access grant lab --log lab-* --rights read", "lready")
	operator.expectFailure("access grant auditor --log pharmacy --rights read,append", "cannot exceed")
	operator.expectSuccess("access grant auditor --log pharmacy --rights read")

	lab.expectSuccess("append --log lab-a")
	lab.expectSuccess("read --log lab-a", "lab-a\nrecord\n")
	lab.expectSuccess("status --log lab-a", "main-1")
	lab.expectSuccess("history --log lab-a", "created log lab-a")
	auditor.expectSuccess("read --log pharmacy", "pharmacy\n")
	lab.expectFailure("trim 1 --log lab-a", "lacks the right trim on log lab-a", "--rights trim")
	lab.expectFailure("access list", "requires role admin")
	for _, command := range []string{"append", "read", "status", "history", "trim 1"} {
		lab.expectFailure(command, "access grant lab --log default")
		existing := lab.expectFailure(command+" --log pharmacy", "access grant lab --log pharmacy")
		require.Equal(t, "whether the refusal names the role", strings.Contains(existing, "has role"), false)
		lab.expectFailure(command+" --log pharmacy2", "access grant lab --log pharmacy2")
	}
	if listed := lab.expectSuccess("log list", "lab-a"); strings.Contains(listed, "pharmacy") || strings.Contains(listed, "default") {
		t.Errorf("log list shows lab the logs of others:\n%s", listed)
	}

	operator.expectSuccess("access grant lab --log lab-a --rights trim")
	lab.expectSuccess("trim 1 --log lab-a")
	operator.expectFailure("access revoke lab --log lab-a", "through its grant on lab-*")
	operator.expectFailure("access revoke lba --log lab-a", "has never had a grant")
	operator.expectFailure("access grant lab --log lab-[ --rights read", "malformed")
	operator.expectFailure("access grant lab --log lab-a --rights write", `unknown right "write"`)
	operator.expectFailure("access grant lab --rights read", "--log")
	operator.expectSuccess("access revoke auditor", "reaches no log")
	auditor.expectFailure("read", "on log default")
	operator.expectSuccess("history", "granted read,append on lab-* to lab", "on * from auditor")

	var list admin.GrantList
	require.NoError(t, json.Unmarshal([]byte(cluster.MustRun("", "access", "list", "--json")), &list))
	require.Equal(t, "names without access", list.WithoutAccess, []string{"auditor"})
	require.Equal(t, "grants", list.Grants, []topology.Grant{
		{Name: "lab", Pattern: "lab-*", Rights: topology.RightRead | topology.RightAppend},
		{Name: "lab", Pattern: "lab-a", Rights: topology.RightTrim},
	})
}

func expectForbidden(t *testing.T, action string, err error) {
	t.Helper()
	if !errors.Is(err, client.ErrForbidden) || !strings.Contains(err.Error(), "epochlog access grant lab --log") {
		t.Errorf("%s returned %v, expected ErrForbidden with the command that grants the right", action, err)
	}
}

func TestRevocationEndsOpenStreams(t *testing.T) {
	cluster := startCluster(t)
	operator, lab := openAdmin(t, cluster), newUser(t, cluster, pki.RoleWriter, "lab")
	for _, logName := range []string{"default", "lab-a"} {
		operator.expectSuccess("access grant lab --rights read,append --log " + logName)
		ctx, handle := cluster.NewContext(), lab.newClient(logName)
		reader := handle.NewReader(client.ReadOptions{Follow: true})
		_, err := reader.Next(ctx)
		require.NoError(t, err)
		_, err = handle.Append(ctx, []byte("permitted"))
		require.NoError(t, err)
		_, err = reader.Next(ctx)
		require.NoError(t, err)
		response := lab.startRequest(http.MethodGet, "main-1", "/v1/logs/"+logName+"/records?follow=true")
		stream := bufio.NewReader(response.Body)
		_, err = stream.ReadString('\n')
		require.NoError(t, err)

		operator.expectSuccess("access revoke lab --rights read")
		_, err = reader.Next(ctx)
		expectForbidden(t, "an open read", err)
		if rest, _ := io.ReadAll(stream); !strings.Contains(string(rest), `"code":"forbidden"`) {
			t.Errorf("the HTTP stream ends with %q, expected the code forbidden", rest)
		}
		require.NoError(t, response.Body.Close())
		reader.Close()
		_, err = handle.Append(ctx, []byte("still permitted"))
		require.NoError(t, err)

		operator.expectSuccess("access grant lab --rights trim --log " + logName)
		operator.expectSuccess("access revoke lab --rights append")
		_, err = handle.Append(ctx, []byte("refused on an open session"))
		expectForbidden(t, "an append", err)
		operator.expectSuccess("access revoke lab")
		_, err = handle.GetBounds(ctx)
		expectForbidden(t, "GetBounds", err)
		require.Equal(t, "records", cluster.MustRun("", "read", "--log", logName), logName+"\npermitted\nstill permitted\n")
	}
}

func TestGrantedClientFollowsFailoversAndGrantsSurviveRestarts(t *testing.T) {
	cluster := startCluster(t)
	operator, lab := openAdmin(t, cluster), newUser(t, cluster, pki.RoleWriter, "lab")
	operator.expectSuccess("access grant lab --log lab-a --rights read,append")
	expectGrants := func() {
		t.Helper()
		clustertest.WaitUntil(t, func() error {
			if result := lab.run("read --log lab-a --count 1"); result.Status != 0 {
				return fmt.Errorf("the read failed: %v", result)
			}
			return nil
		})
		lab.expectFailure("read --log pharmacy", "on log pharmacy")
		lab.expectFailure("read", "on log default")
	}
	handle := lab.newClient("lab-a")
	_, err := handle.Append(cluster.NewContext(), []byte("before"))
	require.NoError(t, err)
	primary := cluster.ForLog("lab-a").AwaitHealthy().Primary
	cluster.Must(cluster.Kill(primary))
	_, err = handle.Append(cluster.NewContext(), []byte("after"))
	require.NoError(t, err)
	lab.expectSuccess("append --log lab-a")
	cluster.Must(cluster.Start(primary))
	cluster.ForLog("lab-a").AwaitHealthy()
	cluster.AwaitHealthy()

	nodes, witnesses := []string{"main-1", "main-2", "main-3"}, []string{"witness-1", "witness-2", "witness-3"}
	cluster.Must(cluster.Kill(witnesses...))
	expectGrants()
	cluster.Must(cluster.Kill(nodes...))
	cluster.Must(cluster.Start(nodes...))
	lab.expectFailure("read", "on log default")

	cluster.Must(cluster.Wipe(witnesses...))
	cluster.Must(cluster.Start(witnesses...))
	clustertest.WaitUntil(t, func() error {
		if result := operator.run("failover --trust-disks --yes"); result.Status != 0 {
			return fmt.Errorf("the restore failed: %v", result)
		}
		return nil
	})
	expectGrants()
	operator.expectSuccess("access list", "lab-a", "read,append")
}

func TestClusterWorksWithAGrantForEachOfManyLogs(t *testing.T) {
	const grantCount = 3000
	cluster := startCluster(t)
	operator, lab := openAdmin(t, cluster), newUser(t, cluster, pki.RoleWriter, "lab")
	operator.expectSuccess("access grant lab --log lab-a --rights read,append")
	for count := 1; count < grantCount; {
		change := topology.Change{Kind: topology.KindGrantAccess}
		for ; count < grantCount && len(change.Grants) < topology.MaxGrantsPerChange; count++ {
			name := fmt.Sprintf("clinic-%d", count)
			grant := topology.Grant{Name: name, Pattern: name, Rights: topology.RightRead | topology.RightAppend}
			change.Grants = append(change.Grants, grant)
		}
		_, err := cluster.GetAdmin().Submit(cluster.NewContext(), change)
		require.NoError(t, err)
	}
	primary := cluster.AwaitHealthy().Primary
	cluster.Must(cluster.Kill(primary))
	cluster.Must(cluster.Start(primary))
	operator.expectSuccess("append")
	lab.expectSuccess("append --log lab-a")
	if _, body := lab.sendRequest(http.MethodGet, "witness-1", "/v1/logs/lab-a/configuration"); len(body) > 16<<10 {
		t.Errorf("a client's lookup has %d bytes, expected one without the grants", len(body))
	}
	operator.expectSuccess("access revoke lab")
	lab.expectFailure("append --log lab-a", "on log lab-a")
}

func TestRevokedGrantStaysRevokedWhenTheWitnessesLoseItsEpoch(t *testing.T) {
	cluster := startCluster(t)
	operator, lab := openAdmin(t, cluster), newUser(t, cluster, pki.RoleWriter, "lab")
	operator.expectSuccess("access grant lab --log lab-a --rights read,append,trim")
	witnesses := []string{"witness-1", "witness-2", "witness-3"}
	cluster.Must(cluster.Kill(witnesses...))
	cluster.Must(cluster.SaveImage(witnesses...))
	cluster.Must(cluster.Start(witnesses...))
	cluster.AwaitHealthy()
	operator.expectSuccess("access revoke lab", "in force on every process")

	cluster.Must(cluster.Kill(witnesses...))
	cluster.Must(cluster.RestoreImage(witnesses...))
	cluster.Must(cluster.Start(witnesses...))
	lab.expectFailure("append --log lab-a", "on log lab-a")
	clustertest.WaitUntil(t, func() error {
		result := operator.run("failover --trust-disks --yes")
		if _, body := operator.sendRequest(http.MethodGet, "witness-1", "/v1/access"); !strings.Contains(body, `"without_access":["lab"]`) {
			return fmt.Errorf("the witness has the grants %s after %v", body, result)
		}
		return nil
	})
	lab.expectFailure("trim 1 --log lab-a", "on log lab-a")
	require.Equal(t, "records", cluster.MustRun("", "read", "--log", "lab-a"), "lab-a\n")
}

func TestTeamMonitorsItsLogsWithoutWitnesses(t *testing.T) {
	cluster := startCluster(t)
	operator, lab := openAdmin(t, cluster), newUser(t, cluster, pki.RoleMonitor, "lab")
	operator.expectSuccess("access grant lab --log lab-a --rights read")
	cluster.Must(cluster.Kill("witness-1", "witness-2", "witness-3"))
	lab.expectSuccess("status --log lab-a", "accepted by")
	outputs := lab.expectSuccess("log list", "lab-a") + lab.expectFailure("check", "EPOCHLOG CRITICAL", "witness")
	require.Equal(t, "whether another team's log is shown", strings.Contains(outputs, "pharmacy"), false)
	lab.expectFailure("status --log pharmacy", "on log pharmacy")
	lab.expectFailure("status --log default", "on log default")
}
