package witness

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// getFixturePath names a file that every later release must read. A new format
// version gets a new fixture, written with -write-fixture.
func getFixturePath(version int) string {
	return fmt.Sprintf("testdata/format-%d/%s", version, logFileName)
}

var (
	writeFixture = flag.Bool("write-fixture", false, "write the fixture of a new format version")
	testFilePath = filepath.Join(testDirectory, logFileName)
)

func readFixture(t testing.TB) []byte { return readFixtureOfVersion(t, FormatVersion) }

func readFixtureOfVersion(t testing.TB, version int) []byte {
	t.Helper()
	data, err := os.ReadFile(getFixturePath(version))
	require.NoError(t, err)
	return data
}

func openFile(t *testing.T, data []byte, cluster ids.ClusterID) (*Core, *vfs.Memory, error) {
	t.Helper()
	disk := vfs.NewMemory(1)
	require.NoError(t, errors.Join(disk.MkdirAll(testDirectory), vfs.WriteFileAtomic(disk, testFilePath, data)))
	core, err := NewCore(CoreOptions{FS: disk, Directory: testDirectory, Cluster: cluster}, testStart)
	return core, disk, err
}

func TestFixtureOpens(t *testing.T) {
	if *writeFixture {
		c := newHealthyCluster(t, 1)
		for _, name := range c.nodes {
			c.hosts[name].node.setLog(2, 42, 42)
		}
		c.runFor(2 * time.Second)
		_, err := c.submitRequest("w1", Request{Change: topology.Change{Kind: topology.KindRemoveWitness, Name: "w5", Request: "fixture"}})
		require.NoError(t, err)
		c.killHost("main-1")
		c.runFor(time.Second)
		fixturePath := getFixturePath(FormatVersion)
		data, err := vfs.ReadFile(c.hosts["w1"].disk, testFilePath)
		require.NoError(t, errors.Join(err, os.MkdirAll(filepath.Dir(fixturePath), 0o700), os.WriteFile(fixturePath, data, 0o600)))
	}
	for version := 1; version <= FormatVersion; version++ {
		checkFixture(t, readFixtureOfVersion(t, version))
	}
}

func checkFixture(t *testing.T, fixture []byte) {
	t.Helper()
	core, _, err := openFile(t, fixture, testCluster)
	require.NoError(t, err)
	current := core.GetConfiguration()
	if names := strings.Join(current.ListCommitSetNames(), " "); current.Epoch != 6 || current.Term != 5 || names != "main-2 main-3 east-1" || len(current.Witnesses) != 4 {
		t.Errorf("unexpected configuration %+v", current)
	}
	log := core.replica.getDefaultLog()
	if log.RecordedSaved != 42 || log.requests["fixture"] != 4 || len(core.GetHistory()[4].Change.Evidence.Votes) < 3 {
		t.Errorf("unexpected recorded offset %d or history %+v", log.RecordedSaved, core.GetHistory())
	}
	if key := core.replica.GroupKey; current.WitnessKey != nil && (key == nil || !current.WitnessKey.Equal(key.Public())) {
		t.Errorf("the group key of %d bytes is not the private key of the witness key %x", len(key), current.WitnessKey)
	}
}

func TestDamageReadsAsAnOlderOrEmptyDisk(t *testing.T) {
	t.Parallel()
	for version := 1; version <= FormatVersion; version++ {
		t.Run(fmt.Sprint("version=", version), func(t *testing.T) {
			t.Parallel()
			checkBitFlips(t, readFixtureOfVersion(t, version))
		})
	}
}

func checkBitFlips(t *testing.T, fixture []byte) {
	t.Helper()
	intact, _, err := openFile(t, fixture, testCluster)
	require.NoError(t, err)
	payloads, _, err := splitRecords(fixture)
	require.NoError(t, err)
	last := payloads[len(payloads)-1] // Only padding follows it.
	for index := 0; index < bytes.LastIndex(fixture, last)+len(last); index += 7 {
		fixture[index] ^= 0x10
		core, disk, err := openFile(t, fixture, testCluster)
		fixture[index] ^= 0x10
		require.NoError(t, err)
		history := core.GetHistory()
		if len(history) == 0 {
			_, err := vfs.ReadFile(disk, testFilePath+".damaged")
			require.NoError(t, err)
		} else if string(encodeJSON(history)) != string(encodeJSON(intact.GetHistory()[:len(history)])) || core.replica.index >= intact.replica.index {
			t.Fatalf("a flipped bit in byte %d gave a state that is not an earlier one", index)
		}
	}
}

func TestUnusableDirectoryIsRefused(t *testing.T) {
	_, _, otherCluster := openFile(t, readFixture(t), "other")
	_, _, otherVersion := openFile(t, encodeHeader(FormatVersion+1), testCluster)
	core, disk, err := openFile(t, readFixture(t), testCluster)
	require.NoError(t, err)
	_, locked := NewCore(CoreOptions{FS: disk, Directory: testDirectory, Cluster: testCluster}, testStart)
	require.NoError(t, core.Close())
	for expected, actual := range map[string]error{
		"belongs to cluster cluster, not other":           otherCluster,
		fmt.Sprint("format version is ", FormatVersion+1): otherVersion,
		"locked by another process":                       locked,
		"already exists":                                  Bootstrap(disk, testDirectory, core.GetConfiguration(), "w1"),
	} {
		if actual == nil || !strings.Contains(actual.Error(), expected) {
			t.Errorf("expected an error with %q, actual %v", expected, actual)
		}
	}
}

func TestUnreadableBlockReadsAsAnOlderOrEmptyDisk(t *testing.T) {
	t.Parallel()
	fixture := readFixture(t)
	intact, disk, err := openFile(t, fixture, testCluster)
	require.NoError(t, err)
	var history []topology.HistoryEntry
	for offset := 0; offset < len(fixture); offset += vfs.MinBlockSize {
		image := disk.Clone(0)
		require.NoError(t, image.MarkUnreadable(testFilePath, int64(offset)))
		core, err := NewCore(CoreOptions{FS: image, Directory: testDirectory, Cluster: testCluster}, testStart)
		require.NoError(t, err)
		if history = core.GetHistory(); len(history) > 0 {
			require.Equal(t, "history", encodeJSON(history), encodeJSON(intact.GetHistory()[:len(history)]))
		}
	}
	require.Equal(t, "the records before the last block are kept", len(history) > 1, true)
}

func TestWitnessCommitsNothingOnceItsFileIsDeleted(t *testing.T) {
	c := newCluster(t, 1, "main")
	only := c.hosts["w1"]
	c.waitUntil("the cluster is healthy", 5*time.Second, c.isHealthy)
	require.NoError(t, only.disk.Remove(testFilePath))
	acknowledged, err := commitUntilFailure(c, only.core, 1)
	require.ErrorIs(t, err, vfs.ErrDetached)
	require.Equal(t, "acknowledged changes", acknowledged, 0)
}

// commitUntilFailure sets max_hold_bytes to 1, 2 and so on, and returns the last
// value that was acknowledged. It drives the Core alone, since the Core may fail.
func commitUntilFailure(c *cluster, core *Core, lastValue int) (acknowledged int, err error) {
	now := c.now
	for value := 1; value <= lastValue && err == nil; value++ {
		_, err = core.Submit(now, newPolicyRequest(value), func(_ Result, err error) {
			require.NoError(c.t, err)
			acknowledged = value
		})
		for acknowledged < value && err == nil {
			now = now.Add(TickInterval)
			err = core.Tick(now)
			for _, name := range c.nodes {
				if core.restart != nil && err == nil {
					err = core.Step(now, wire.Peer{Endpoint: c.hosts[name].Endpoint}, &wire.Control{Announce: &wire.Announce{Nonce: core.restart.nonce}})
				}
			}
		}
	}
	return acknowledged, err
}

// A group of one has no peer to hide a lost write.
func TestPowerLossAtEveryDiskCall(t *testing.T) {
	for failingCall, hasFailed := 0, true; hasFailed; failingCall++ {
		c := newCluster(t, uint64(failingCall), "main")
		only, callCount := c.hosts["w1"], 0
		only.disk.SetFault(func(vfs.Operation, string) error {
			if callCount++; callCount > failingCall {
				return errors.New("power loss")
			}
			return nil
		})
		acknowledged, err := commitUntilFailure(c, only.core, 3)
		hasFailed = err != nil
		only.disk.SetFault(nil)
		c.killHost("w1")
		c.startHost("w1")
		c.waitUntil("the cluster is healthy", 5*time.Second, c.isHealthy)
		if actual := c.newest.Policy.MaxHoldBytes; actual < int64(acknowledged) || !hasFailed && actual != 3 {
			t.Fatalf("a power loss at call %d kept change %d of the %d acknowledged", failingCall, actual, acknowledged)
		}
	}
}

// FuzzFile frames its inputs as valid records, to get past the checksums.
func FuzzFile(f *testing.F) {
	payloads, _, _ := splitRecords(readFixture(f))
	for _, increment := range payloads[1:] {
		f.Add(payloads[0], increment, []byte("torn"))
	}
	f.Fuzz(func(t *testing.T, whole, increment, tail []byte) {
		data := append(appendRecord(appendRecord(encodeHeader(FormatVersion), whole), increment), tail...)
		core, _, err := openFile(t, data, testCluster)
		if err != nil {
			return
		}
		restored, err := restoreReplica(core.replica.exportImage(), nil)
		if require.NoError(t, err); string(encodeJSON(restored.state)) != string(encodeJSON(core.replica.state)) {
			t.Error("the state changed in a round trip through an image")
		}
	})
}

func TestDiskThatFailsEveryReadKeepsTheFile(t *testing.T) {
	disk := vfs.NewMemory(1)
	stored, err := openStorage(disk, filepath.Dir(testFilePath))
	require.NoError(t, err)
	require.NoError(t, vfs.WriteFileAtomic(disk, testFilePath, readFixture(t)))
	disk.SetFault(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationRead {
			return syscall.EIO
		}
		return nil
	})
	_, err = stored.loadReplica(slog.New(slog.DiscardHandler), nil)
	require.ErrorIs(t, err, syscall.EIO)
	disk.SetFault(nil)
	_, err = vfs.ReadFile(disk, testFilePath)
	require.NoError(t, err)
}
