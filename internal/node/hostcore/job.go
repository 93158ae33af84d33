package hostcore

import (
	"cmp"
	"fmt"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/archive"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// Storage is a host's data directory. Only the caller of the Core has it.
type Storage struct {
	Store      *wal.Store
	Identities *replication.IdentityFile
}

// StoredLog is the result of opening a log.
type StoredLog struct {
	ID ids.LogID
	// Log is nil if Err is set.
	Log      *wal.Log
	Identity replication.Identity
	Err      error
	// isEmptied is true if the log had an identity and no files.
	isEmptied bool
	// pastRemovals, which belong to the host, come with ids.DefaultLog.
	pastRemovals pastRemovals
}

// LoadLogs returns the argument of NewCore. It fails only for ids.DefaultLog, which comes first.
func (s *Storage) LoadLogs(boot ids.BootID) ([]StoredLog, error) {
	var openings []opening
	for _, log := range s.Store.ListLogIDs() {
		openings = append(openings, opening{StoredLog: StoredLog{ID: log}})
	}
	s.openLogs(boot, openings, s.Store.ListLogs())
	logs := make([]StoredLog, len(openings))
	for index := range openings {
		logs[index] = openings[index].StoredLog
	}
	if cluster := logs[0].Identity.ClusterRecord; cluster != nil {
		s.Store.GetMetadata().SetClusterVersion(cluster.GetActiveVersion())
	}
	var err error
	logs[0].pastRemovals, err = loadPastRemovals(s.Store.GetMetadata())
	return logs, cmp.Or(logs[0].Err, err)
}

// Job closes, deletes and opens logs. The caller runs Execute on any goroutine, and then passes the job to HandleJob.
type Job struct {
	// Stopped holds the replicas whose logs it closes. The caller must first end its own use of those, such as transfers.
	Stopped []*Replica
	// ArchiveDeletions holds the deleted logs that have an archive. The caller must store them before Execute, and record them there.
	ArchiveDeletions []archive.Deletion

	boot ids.BootID
	// closings holds the slots of Stopped that it does not delete.
	closings  []*slot
	deletions []deletion
	openings  []opening
	// removals has the pastRemovals of deletions.
	removals wal.MetadataValues
}

type deletion struct {
	log ids.LogID
	err error
}

type opening struct {
	StoredLog
	incarnation ids.Incarnation
}

// Execute blocks until the disk has done the work.
func (j *Job) Execute(storage *Storage) {
	var stopped, deleted []ids.LogID
	for _, r := range j.Stopped {
		stopped = append(stopped, r.Log.GetID())
	}
	storage.Store.CloseLogs(stopped)
	for _, entry := range j.deletions {
		deleted = append(deleted, entry.log)
	}
	if len(j.removals) > 0 {
		_ = storage.Store.GetMetadata().Commit(j.removals) // A full disk needs the deletion, and the next commit includes these.
	}
	for index, err := range storage.Store.DeleteLogs(deleted) {
		j.deletions[index].err = err
	}
	storage.openLogs(j.boot, j.openings, nil)
}

// openLogs needs no I/O for those among recovered.
func (s *Storage) openLogs(boot ids.BootID, openings []opening, recovered []*wal.Log) {
	recoveredByID := map[ids.LogID]*wal.Log{}
	for _, log := range recovered {
		recoveredByID[log.GetID()] = log
	}
	var pending []*opening
	var logIDs []ids.LogID
	for index := range openings {
		entry := &openings[index]
		if entry.Log = recoveredByID[entry.ID]; entry.Log != nil {
			entry.Identity, entry.Err = s.Identities.GetIdentity(entry.ID)
		} else if entry.Err = s.prepareIdentity(boot, entry); entry.Err == nil {
			pending, logIDs = append(pending, entry), append(logIDs, entry.ID)
		}
	}
	if len(pending) == 0 {
		return
	}
	logs, logErrors := s.Store.OpenLogs(logIDs)
	for index, entry := range pending {
		entry.Log, entry.Err = logs[index], logErrors[index]
	}
}

// prepareIdentity gives a member that has lost the files of this log another disk ID, before it has new files.
// The witnesses would otherwise take its empty log for that of the disk in the commit set.
func (s *Storage) prepareIdentity(boot ids.BootID, entry *opening) (err error) {
	hasFiles, listError := s.Store.HasLog(entry.ID) // First, because it may finish the deletion of the identity.
	if entry.Identity, err = s.Identities.GetIdentity(entry.ID); err != nil {
		return err
	}
	if listError != nil || entry.Identity.Member == 0 {
		return listError
	}
	if hasFiles { // The replica takes this identity for stored, and its predecessor may have failed to store it.
		return s.Store.GetMetadata().RepeatFailedCommit()
	}
	entry.isEmptied, entry.Identity.Disk = true, ids.DiskID(fmt.Sprintf("%s.%d", boot, entry.incarnation))
	return s.Identities.StoreIdentity(entry.ID, entry.Identity)
}
