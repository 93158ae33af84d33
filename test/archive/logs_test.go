package archive

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/lab/s3test"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

// createLog returns the fixture of a new log, whose records have label.
func (f *fixture) createLog(name, label string, flags ...string) *fixture {
	f.CreateLogs(append([]string{name}, flags...)...)
	return &fixture{Cluster: f.ForLog(name), t: f.t, url: f.url, label: label}
}

func (f *fixture) getLogID() string { return fmt.Sprint(f.GetStatus().Configuration.Log) }

// waitUntilListed waits until `archive list` has these logs, each as its name and end offset.
func (r *restoredCluster) waitUntilListed(arguments []string, expected ...string) {
	r.t.Helper()
	clustertest.WaitUntil(r.t, func() error {
		var list struct {
			Logs []struct {
				Name      string
				Deleted   bool
				EndOffset int `json:"end_offset"`
			}
		}
		require.NoError(r.t, json.Unmarshal([]byte(r.run(0, "", "", append([]string{"archive", "list", "--json"}, arguments...)...)), &list))
		var actual []string
		for _, log := range list.Logs {
			if actual = append(actual, fmt.Sprint(log.Name, " ", log.EndOffset)); log.Deleted {
				actual[len(actual)-1] += " deleted"
			}
		}
		if !slices.Equal(actual, expected) {
			return fmt.Errorf("the archive lists %q, expected %q", actual, expected)
		}
		return nil
	})
}

func (r *restoredCluster) waitUntilLogIsComplete(name string) (status admin.Status) {
	r.t.Helper()
	clustertest.WaitUntil(r.t, func() error {
		status = admin.Status{}
		result := clustertest.RunBinary(r.t, r.directory, "", "status", "--json", "--log", name)
		if json.Unmarshal([]byte(result.Stdout), &status) != nil || status.Archive == nil || !status.Archive.IsComplete {
			return fmt.Errorf("the archive of %s is not complete: %v", name, result)
		}
		return nil
	})
	return status
}

func (f *fixture) killNodes() {
	for _, name := range nodeNames {
		f.Must(f.Kill(name))
	}
}

func TestEveryLogIsRestoredFromADirectory(t *testing.T) {
	f := startWithDirectory(t, newTopology())
	checkRestoreOfEveryLog(f, prepareRestore(t), nil)
}

func TestEveryLogIsRestoredFromS3(t *testing.T) {
	t.Parallel()
	server, f := s3test.Start(t), startFixture(t, newTopology())
	var settingsPath string
	for _, name := range nodeNames {
		settingsPath = filepath.Join(filepath.Dir(f.GetConfigPath(name)), config.ArchiveSettingsFileName)
		s3test.WriteSettings(t, settingsPath, server.Endpoint)
	}
	f.url = "s3://" + s3test.Bucket + "/logs"
	f.MustRun("", "policy", "set", "archive_url", f.url)
	checkRestoreOfEveryLog(f, prepareRestore(t), []string{"--archive-settings", settingsPath})
}

// checkRestoreOfEveryLog takes logs through a failover, a move, a deletion and the loss of the cluster. The log default stays empty.
func checkRestoreOfEveryLog(f *fixture, r *restoredCluster, settingsFlags []string) {
	t, source := f.t, append([]string{f.url}, settingsFlags...)
	orders := f.createLog("orders", "order", "--replicas", "main=3", "--set", "sync_standbys=1", "--set", "archive_age=35d")
	deleted := f.createLog("billing", "deleted")
	f.createLog("empty", "")
	orders.appendRecords(2 * windowRecords)
	deleted.appendRecords(7)
	deleted.awaitArchived()
	deletedID := deleted.getLogID()
	f.DeleteLogs("billing")
	billing := f.createLog("billing", "bill")
	billing.appendRecords(5)

	primary := orders.GetStatus().Primary
	f.Must(f.Kill(primary))
	orders.appendRecords(windowRecords)
	f.Must(f.Start(primary))
	f.MustRun("", "log", "place", "orders", "--replicas", "main=2,east=1", "--wait", "--yes")
	orders.appendRecords(windowRecords)
	orders.awaitComplete()
	orders.awaitReleased(0, "east-1")
	orders.requireRead(0, "--from", "0", "--node", "east-1")
	orders.requireResult(0, "The archive is intact from offset 0", "verify")
	cursor := orders.readCursor(orders.end - 1)
	r.waitUntilListed(source, "billing 7 deleted", "billing 5", "default 0", "empty 0", fmt.Sprint("orders ", orders.end))
	billingID := billing.getLogID()
	f.killNodes()

	run := func(status int, text string, arguments ...string) {
		r.run(status, text, "", append(arguments, source...)...)
	}
	run(0, fmt.Sprint("starts at offset 0 and ends at offset ", orders.end), "archive", "show", "--log", "orders")
	run(1, "of a log named unknown", "archive", "show", "--log", "unknown")
	run(1, "the deleted log billing (ID "+deletedID, "archive", "show", "--log", "billing")
	run(1, "  log billing (ID "+billingID, "archive", "show", "--log", "billing")
	run(0, "ends at offset 7", "archive", "show", "--archive-log-id", deletedID)
	run(1, "is named billing, not orders", "archive", "show", "--archive-log-id", deletedID, "--log", "orders")
	run(3, "no record that log billing", "archive", "purge", "--archive-log-id", billingID, "--yes")
	run(3, "pass --yes", "archive", "purge", "--archive-log-id", deletedID)

	run(0, "log orders gets sync_standbys = 0 instead of 1", "init", "topology.toml", "--from-archive")
	if settingsFlags != nil {
		settings, err := os.ReadFile(settingsFlags[1])
		f.Must(err)
		f.Must(os.WriteFile(filepath.Join(r.directory, ".epochlog", "node", config.ArchiveSettingsFileName), settings, 0o600))
	}
	r.startProcesses()
	for name, log := range map[string]*fixture{"orders": orders, "billing": billing, "empty": {}, "default": {}} {
		r.run(0, fmt.Sprint(log.end), "restored\n", "append", "--log", name)
		r.waitUntilLogIsComplete(name)
		if actual := r.run(0, "", "", "read", "--log", name, "--include-archive"); actual != log.formatRecords(0, log.end)+"restored\n" {
			t.Fatalf("log %s has %d records from %.20q, expected %d", name, strings.Count(actual, "\n"), actual, log.end+1)
		}
	}
	require.Equal(t, "records after a cursor", r.run(0, "", "", "read", "--log", "orders", "--after", cursor.String()), "restored\n")
	r.run(0, "35d", "", "policy", "show", "--log", "orders")

	source = append(source, "--archive-cluster", string(cursor.Cluster))
	run(0, "of the deleted log billing", "archive", "purge", "--archive-log-id", deletedID, "--yes")
	run(0, "Deleted 0 objects", "archive", "purge", "--archive-log-id", deletedID)
	r.waitUntilListed(source, "billing 5", "default 0", "empty 0", fmt.Sprint("orders ", orders.end))
	run(0, "ends at offset 5", "archive", "show", "--log", "billing")
}

// The log default of the restored cluster alone would pass for a drill.
func TestSecondRestoreDoesNotDropTheRecordsOfANamedLog(t *testing.T) {
	f, first, second := startWithDirectory(t, newTopology()), prepareRestore(t), prepareRestore(t)
	orders := f.createLog("orders", "order")
	for _, log := range []*fixture{f, orders} {
		log.appendRecords(3)
		log.awaitArchived()
	}
	f.killNodes()
	first.run(0, "", "", "init", "topology.toml", "--from-archive", f.url)
	first.startProcesses()
	first.run(0, "3", "added\n", "append", "--log", "orders")
	first.waitUntilLogIsComplete("default")
	restoredID := string(first.waitUntilLogIsComplete("orders").Cluster)
	first.waitUntilListed([]string{f.url, "--archive-cluster", restoredID}, "default 3", "orders 4")

	second.run(1, "found the archives of 2 clusters", "", "init", "topology.toml", "--from-archive", f.url)
	second.run(0, "", "", "init", "topology.toml", "--from-archive", f.url, "--archive-cluster", restoredID)
	second.startProcesses()
	second.waitUntilLogIsComplete("orders")
	actual := second.run(0, "", "", "read", "--log", "orders", "--include-archive")
	require.Equal(t, "whether the log has the records of both clusters", actual == orders.formatRecords(0, 3)+"added\n", true)
}

func TestDeletionDuringAnOutageOfTheStoreIsRecordedAfterARestart(t *testing.T) {
	f, r := startWithDirectory(t, newTopology()), prepareRestore(t)
	orders := f.createLog("orders", "order", "--replicas", "all")
	orders.appendRecords(3)
	orders.awaitArchived()
	id := orders.getLogID()
	f.Must(os.Rename(f.getDirectory(), f.getDirectory()+".unmounted"))
	f.DeleteLogs("orders")
	clustertest.WaitUntil(t, func() error {
		for _, name := range nodeNames {
			if _, err := os.Stat(filepath.Join(filepath.Dir(f.GetConfigPath(name)), "data", "log", "log-"+id)); err == nil {
				return fmt.Errorf("%s still has the log", name)
			}
		}
		return nil
	})
	f.killNodes()
	f.Must(os.Rename(f.getDirectory()+".unmounted", f.getDirectory()))
	r.waitUntilListed([]string{f.url}, "default 0", "orders 3")
	f.Must(f.Start("east-1"))
	r.waitUntilListed([]string{f.url}, "default 0", "orders 3 deleted")
}

func TestLogsInTwoStoresAreRestoredTogether(t *testing.T) {
	f, r := startWithDirectory(t, newTopology()), prepareRestore(t)
	moved, kept := f.createLog("moved", "moved"), f.createLog("kept", "kept")
	for _, log := range []*fixture{moved, kept} {
		log.appendRecords(3)
		log.awaitArchived()
	}
	otherURL := "file://" + t.TempDir()
	moved.MustRun("", "policy", "set", "archive_url", otherURL, "--yes")
	for _, log := range []*fixture{moved, kept} {
		log.appendRecords(2)
		log.awaitComplete()
	}
	r.waitUntilListed([]string{otherURL}, "moved 5")
	keptID := kept.getLogID()
	f.killNodes()
	f.Must(os.RemoveAll(filepath.Join(f.getDirectory(), string(f.GetStatus().Cluster), "catalog", "log-"+keptID)))

	r.run(1, "whose name is lost", "", "archive", "show", f.url, "--log", "moved")
	r.run(0, "has lost the settings of log log-"+keptID, "", "init", "topology.toml", "--from-archive", f.url, "--from-archive", otherURL)
	r.startProcesses()
	for name, log := range map[string]*fixture{"moved": moved, "log-" + keptID: kept} {
		status := r.waitUntilLogIsComplete(name)
		require.Equal(t, "whether "+name+" has the other store", status.Archive.URL == otherURL, log == moved)
		actual := r.run(0, "", "", "read", "--log", name, "--from", "0")
		require.Equal(t, "whether it has all records", actual == log.formatRecords(0, 5), true)
	}
}

func TestAllLogsMoveToAnotherStoreAndRepairIt(t *testing.T) {
	f, r := startWithDirectory(t, newTopology()), prepareRestore(t)
	logs := []*fixture{f, f.createLog("billing", "bill"), f.createLog("orders", "order")}
	for _, log := range logs {
		log.appendRecords(3)
		log.awaitArchived()
	}
	f.url = "file://" + t.TempDir()
	f.MustRun("", "policy", "set", "--log", "*", "archive_url", f.url, "--yes")
	for _, log := range logs {
		log.AwaitFullStatus("the log has the new store", func(status *admin.Status) bool { return status.Archive.URL == f.url })
		log.awaitComplete()
	}
	// The rename is atomic, so no uploader writes into a directory that is being removed.
	f.Must(os.Rename(filepath.Join(f.getDirectory(), string(f.GetStatus().Cluster)), filepath.Join(t.TempDir(), "removed")))
	r.waitUntilListed([]string{f.url}, "billing 3", "default 3", "orders 3")
	f.requireResult(0, "", "verify", "--log", "*")
}
