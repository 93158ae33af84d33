package replication

import (
	"strings"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// newJournalFixture returns an idle primary whose next flush goes to the journal.
func newJournalFixture(t *testing.T) *kindFixture {
	f := newKindFixture(t)
	for more := true; more; {
		var err error
		more, err = f.log.Maintain()
		require.NoError(t, err)
	}
	return f
}

// takeRequest returns the write that the node starts, which must be one of kind and no other. It completes the reads.
func (f *kindFixture) takeRequest(kind DiskRequestKind) (write *DiskRequest) {
	f.t.Helper()
	var kinds []DiskRequestKind
	for hasRead := true; hasRead; {
		var ready Ready
		f.node.TakeReady(f.now, &ready)
		hasRead = false
		for _, request := range ready.DiskRequests {
			if request.Kind == DiskRead || request.Kind == DiskReplay {
				hasRead = true
				f.completeRequest(request, nil)
			} else {
				write, kinds = request, append(kinds, request.Kind)
			}
		}
	}
	require.Equal(f.t, "kinds of writes", kinds, []DiskRequestKind{kind})
	return write
}

// completeRequest executes request, unless it is to fail with err.
func (f *kindFixture) completeRequest(request *DiskRequest, err error) {
	if request.Err = err; err == nil {
		request.Execute(&f.disk)
	}
	f.node.HandleDiskCompletion(f.now, request)
}

// renewTerm appoints the same process again, so the commit set stays the same. The new term's marker needs a flush.
func (f *kindFixture) renewTerm() {
	f.configuration.Epoch++
	f.configuration.Term = ids.Term(f.configuration.Epoch)
	f.node.HandleAnnouncement(f.now, Announcement{Cluster: new(f.configuration.Cluster), Configuration: new(f.configuration.Configuration)})
}

func TestNewTermIsStoredBeforeItsLogUnlessTheDiskRefuses(t *testing.T) {
	for _, err := range []error{nil, syscall.ENOSPC} {
		f := newJournalFixture(t)
		f.renewTerm()
		f.completeRequest(f.takeRequest(DiskStoreIdentity), err)
		f.takeRequest(DiskJournal)
	}
}

func TestFlushIsRepeatedAfterAFullDisk(t *testing.T) {
	f := newJournalFixture(t)
	f.renewTerm()
	f.completeRequest(f.takeRequest(DiskStoreIdentity), nil)
	f.completeRequest(f.takeRequest(DiskJournal), wal.ErrNoSpace)
	f.handleReady()
	require.Equal(t, "log waits during the delay", f.node.getUnflushedBytes() > 0, true)
	f.now = f.now.Add(flushRetryDelay)
	f.handleReady()
	require.Equal(t, "unflushed bytes", f.node.getUnflushedBytes(), 0)
}

func TestFailedStoreHaltsTheNode(t *testing.T) {
	f := newJournalFixture(t)
	f.renewTerm()
	f.completeRequest(f.takeRequest(DiskStoreIdentity), nil)
	f.completeRequest(f.takeRequest(DiskJournal), nil)
	f.now = f.now.Add(lazyFlushInterval)
	f.completeRequest(f.takeRequest(DiskStore), syscall.EIO)
	require.ErrorIs(t, f.node.ready.Halt, syscall.EIO)
}

func TestFullDiskThatRefusesATermTakesNoAppendInIt(t *testing.T) {
	f := newJournalFixture(t)
	f.memory.SetFault(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationWrite && strings.Contains(path, wal.MetadataName) {
			return syscall.ENOSPC
		}
		return nil
	})
	f.renewTerm()
	f.runMaintenance()
	require.Equal(t, "unflushed bytes of the start marker", f.node.getUnflushedBytes(), 0)
	request := f.newRequest("record")
	f.node.Submit(f.now, &request)
	f.runMaintenance()
	require.Equal(t, "the result before the term is stored", f.result, nil)

	f.memory.SetFault(nil)
	f.runFor(identityRetryDelay)
	require.Equal(t, "the result", f.result.Code, wire.CodeOK)
}
