package archive

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
)

// A restored cluster is lost after it has added a record to one log, and before it has archived anything of three others.
func TestSecondRestoreKeepsTheLogsThatTheFirstHadNotArchivedYet(t *testing.T) {
	f, first, second := startWithDirectory(t, newTopology()), prepareRestore(t), prepareRestore(t)
	logs, directories := map[string]*fixture{"default": f}, map[string]string{"default": "log-0"}
	for _, name := range []string{"added", "absent", "named", "deleted"} {
		logs[name] = f.createLog(name, name)
		directories[name] = "log-" + logs[name].getLogID()
	}
	for _, log := range logs {
		log.appendRecords(3)
		log.awaitArchived()
	}
	f.killNodes()
	first.run(0, "", "", "init", "topology.toml", "--from-archive", f.url)
	stopProcesses := first.startProcesses()
	first.run(0, "3", logs["added"].formatRecords(3, 4), "append", "--log", "added")
	logs["added"].end++
	first.waitUntilLogIsComplete("deleted")
	first.run(0, "", "", "log", "delete", "deleted", "--yes")
	restoredID := string(first.waitUntilLogIsComplete("default").Cluster)
	first.waitUntilListed([]string{f.url, "--archive-cluster", restoredID}, "absent 3", "added 4", "default 3", "deleted 3 deleted", "named 3")
	stopProcesses()
	for _, path := range []string{
		directories["default"], "../clusters/" + restoredID + ".json", directories["absent"], "catalog/" + directories["absent"], directories["named"],
	} {
		f.Must(os.RemoveAll(filepath.Join(f.getDirectory(), restoredID, path)))
	}

	second.run(0, "", "", "init", "topology.toml", "--from-archive", f.url, "--archive-cluster", restoredID)
	second.startProcesses()
	delete(logs, "deleted")
	for name, log := range logs {
		second.waitUntilLogIsComplete(name)
		actual := second.run(0, "", "", "read", "--log", name, "--from", "0")
		require.Equal(t, "whether "+name+" has all records", actual == log.formatRecords(0, log.end), true)
	}
	second.run(0, "", "", "log", "create", "deleted")
	second.run(0, "0", "first\n", "append", "--log", "deleted")
}
