package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/basebackup"
	"github.com/epochlog/epochlog/internal/postgres/datadir"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/archive"
	"github.com/epochlog/epochlog/internal/storage/envelope"
)

const (
	// formatVersion covers the descriptor and the parts.
	formatVersion = 1
	// maxDescriptorBytes holds pg_control and some thousand tablespaces.
	maxDescriptorBytes = 1 << 20

	descriptorName = "backup.json"
	// descriptorCopyName is stored after descriptorName, and deleted before it. So no loss of one object makes a backup pass for incomplete.
	descriptorCopyName = "backup-copy.json"
	// damageName exists from a failed verification until one succeeds.
	damageName = "damaged"
	// deletionPrefix starts the name of a mark of DeleteUnlessLast or Expire. The backup counts, but justifies no other's deletion.
	deletionPrefix = "deleting-"
	// pinPrefix precedes an offset before which the backup needs no record. That object is stored first, and stays.
	// With the directory, which names the cluster and the log, it identifies the backup's WAL.
	pinPrefix = "pin-"
	// verifiedName exists once an expiry has read the whole backup.
	verifiedName = "verified"
	idLayout     = "20060102T150405Z"
)

var (
	keyPattern = regexp.MustCompile(
		`/(\d{8}T\d{6}Z-[A-Z2-7]{6})/(\d{8}\.tar\.zst(?:\.[0-9a-f]{16}\.dare)?|` +
			`backup(?:-copy)?\.json|damaged|verified|deleting-[A-Z2-7]{6}|pin-[0-9a-f]{16})$`)

	// ErrUnknownBackup reports an ID of which the archive has no object.
	ErrUnknownBackup = errors.New("the archive has no such backup")
	// ErrNotRestorable reports a request that no backup can serve.
	ErrNotRestorable = errors.New("cannot be restored")
)

// Repository is the backups of one log, and the WAL with which they are restored.
type Repository struct {
	Snapshot *archive.Snapshot
	// OpenGeneration returns the WAL that Snapshot has of the generation with the given offset.
	OpenGeneration func(context.Context, client.Offset) (*logview.View, error)
	// OpenClusterWAL is nil without a running cluster. Its nodes serve only the last generation, but also what is not archived.
	OpenClusterWAL func(context.Context) (*logview.View, error)
	// Policy must be set to store a backup.
	Policy *PolicyCheck
	// RecoveryWindow is the policy's, 0 if that has none, or UnknownWindow.
	RecoveryWindow time.Duration
	// KeyID is the policy's, for new backups.
	KeyID topology.ArchiveKeyID
}

// HasCluster reports whether the WAL comes from a running cluster.
func (r *Repository) HasCluster() bool { return r.OpenClusterWAL != nil }

// OpenWAL returns the last generation.
func (r *Repository) OpenWAL(ctx context.Context) (*logview.View, error) {
	if r.HasCluster() {
		return r.OpenClusterWAL(ctx)
	}
	return r.OpenGeneration(ctx, r.Snapshot.Branch.TrimOffset)
}

// Descriptor is the object that completes a backup.
type Descriptor struct {
	ID            string             `json:"id"`
	ServerVersion string             `json:"server_version"`
	Timeline      walformat.Timeline `json:"timeline"`
	// The WAL from StartLSN to EndLSN makes the backup consistent. WALDigest is the SHA-256 of its last bytes.
	StartLSN  walformat.LSN `json:"start_lsn"`
	EndLSN    walformat.LSN `json:"end_lsn"`
	WALDigest []byte        `json:"wal_digest"`
	StartedAt time.Time     `json:"started_at,omitzero"`
	// FinishedAt is not before any commit up to EndLSN, so it is the earliest target time.
	FinishedAt time.Time `json:"finished_at"`
	// Tablespaces maps an OID to the directory that it had.
	Tablespaces map[string]string `json:"tablespaces,omitempty"`
	// Control is the content of pg_control.
	Control []byte `json:"control"`
	// ByteCount is the size of the files, and StoredBytes that of the parts.
	PartCount   int   `json:"part_count"`
	ByteCount   int64 `json:"byte_count"`
	StoredBytes int64 `json:"stored_bytes"`
	// Registration is set if another tool keeps the files. There are then no parts, and Control is empty.
	Registration *Registration `json:"registration,omitempty"`
}

// IsRegistered reports whether another tool keeps the backup's files.
func (d *Descriptor) IsRegistered() bool { return d.Registration != nil }

func (d *Descriptor) parseSystemID() (walformat.SystemID, error) {
	if d.IsRegistered() {
		return d.Registration.SystemID, nil
	}
	start, err := datadir.ParseRecoveryStart(d.Control)
	if err != nil {
		return 0, err
	}
	return start.SystemID, nil
}

// GetEnd returns the position at which the backup becomes consistent.
func (d *Descriptor) GetEnd() walformat.Position {
	return walformat.Position{Timeline: d.Timeline, LSN: d.EndLSN}
}

// GetBaseBackup returns the form that the checks against the log take.
func (d *Descriptor) GetBaseBackup() (*basebackup.Backup, error) {
	return basebackup.NewBackup(walformat.Span{Timeline: d.Timeline, Begin: d.StartLSN, End: d.EndLSN}, d.Control)
}

// State says whether a backup counts.
type State string

// The states of a backup.
const (
	StateRestorable State = "restorable"
	// StateIncomplete is that of a backup that is running, was interrupted or is being deleted.
	StateIncomplete State = "incomplete"
	StateDamaged    State = "damaged"
	StateLacksWAL   State = "lacks_wal"
	// StateUnreadable is that of a backup which may be intact, but whose key or format this process lacks.
	StateUnreadable State = "unreadable"
)

// Backup is a backup at the moment of a listing. Its Descriptor has only an ID if that object is missing or damaged.
type Backup struct {
	Descriptor
	State State
	// Problem explains any state but StateRestorable.
	Problem string
	// Reach is set for StateRestorable.
	Reach Reach
	// IsInherited is true for the backup of a cluster from which this one was restored.
	IsInherited bool
	// IsBeforeStartOver is true for StateLacksWAL if the archive alone still restores the backup.
	IsBeforeStartOver bool

	// isAheadOfArchive is true for StateLacksWAL if the backup's WAL may be yet to be uploaded.
	isAheadOfArchive bool
	directory        string
	systemID         walformat.SystemID
	// reaches has the generations with the backup's WAL, oldest first, also if its objects are damaged.
	reaches []Reach
	// generation is the first of those, or else that of its pin.
	generation client.Offset
	listing
}

// listing sums up the objects of a backup.
type listing struct {
	partCount                            int
	partBytes                            int64
	keyID                                topology.ArchiveKeyID
	hasDescriptor, hasDescriptorCopy     bool
	isMarkedDamaged, isMarkedForDeletion bool
	isCold, isVerified, hasPin           bool
	pinOffset                            client.Offset
	// writtenAt is the time of the newest object, and completedAt that of the descriptor, by the store's clock.
	writtenAt, completedAt time.Time
}

func (l *listing) add(name string, entry archive.Entry) {
	switch {
	case strings.HasPrefix(name, deletionPrefix):
		l.isMarkedForDeletion = true
	case name == descriptorName:
		l.hasDescriptor, l.completedAt = true, entry.StoredAt
	case name == descriptorCopyName:
		l.hasDescriptorCopy, l.completedAt = true, entry.StoredAt // The descriptor is listed after it.
	case name == verifiedName:
		l.isVerified = true
	case strings.HasPrefix(name, pinPrefix):
		offset, _ := strconv.ParseUint(name[len(pinPrefix):], 16, 64) // It has matched keyPattern.
		l.hasPin, l.pinOffset = true, client.Offset(offset)
	case name == damageName:
		l.isMarkedDamaged = true
	default:
		l.partCount, l.partBytes = l.partCount+1, l.partBytes+entry.ByteCount
		_, l.keyID = archive.ParseEncryptedKey(name)
	}
	if l.isCold = l.isCold || entry.IsCold; entry.StoredAt.After(l.writtenAt) {
		l.writtenAt = entry.StoredAt
	}
}

// GetListedBytes returns the size of the parts that the store has.
func (b *Backup) GetListedBytes() int64 { return b.partBytes }

func (b *Backup) getPartKey(index int) string {
	return archive.FormatEncryptedKey(fmt.Sprintf("%s/%08d.tar.zst", b.directory, index), b.keyID)
}

func (b *Backup) setProblem(state State, format string, arguments ...any) {
	b.State, b.Problem, b.Reach = state, fmt.Sprintf(format, arguments...), Reach{}
}

// SetDamaged changes the state of b in this process, after an error for which IsDamage is true.
func (b *Backup) SetDamaged(err error) {
	damage, _ := errors.AsType[damageError](err)
	b.setProblem(StateDamaged, "%v", damage)
}

// CheckRestorable returns ErrNotRestorable with the cause, or nil.
func (b *Backup) CheckRestorable() error {
	if b.State == StateRestorable {
		return nil
	}
	return fmt.Errorf("backup %s %w: %s", b.ID, ErrNotRestorable, b.Problem)
}

// CheckStored fails for a backup that only another tool can restore.
func (b *Backup) CheckStored() error {
	if !b.IsRegistered() {
		return nil
	}
	return fmt.Errorf("another tool keeps the files of backup %s, as %q; restore them with that tool, "+
		"and set restore_command to `epochlog postgres restore-wal %%f %%p`", b.ID, b.Registration.Name)
}

func (r *Repository) getStore() archive.Store { return r.Snapshot.GetStore() }

func generateSuffix() string { return rand.Text()[:6] }

func (r *Repository) getOwnDirectory() string {
	directories := r.Snapshot.ListBackupDirectories()
	return directories[len(directories)-1]
}

func (r *Repository) newBackup(now time.Time) *Backup {
	id := now.UTC().Format(idLayout) + "-" + generateSuffix()
	b := &Backup{Descriptor: Descriptor{ID: id, StartedAt: now.UTC()}, directory: r.getOwnDirectory() + "/" + id}
	b.keyID = r.KeyID
	return b
}

// listObjects returns the backups with only their listings. It ignores any other key.
func (r *Repository) listObjects(ctx context.Context) ([]*Backup, error) {
	return listDirectories(ctx, r.getStore(), r.Snapshot.ListBackupDirectories()...)
}

// listDirectories takes those of the ancestors first.
func listDirectories(ctx context.Context, store archive.Store, directories ...string) (backups []*Backup, err error) {
	for index, directory := range directories {
		for entry, err := range archive.ListEntries(ctx, store, directory) {
			if err != nil {
				return nil, err
			}
			match := keyPattern.FindStringSubmatch(entry.Key)
			if match == nil || entry.Key != directory+match[0] {
				continue
			}
			if len(backups) == 0 || backups[len(backups)-1].directory != path.Dir(entry.Key) {
				b := &Backup{Descriptor: Descriptor{ID: match[1]}, IsInherited: index < len(directories)-1, directory: path.Dir(entry.Key)}
				backups = append(backups, b)
			}
			backups[len(backups)-1].add(match[2], entry)
		}
	}
	return backups, nil
}

// List returns every backup with its state, in the order of their ends in the log. Those without an end are first in their generation.
// It fails only if the store or the cluster does.
func (r *Repository) List(ctx context.Context) ([]*Backup, error) {
	backups, err := r.listObjects(ctx)
	if err != nil {
		return nil, err
	}
	return r.assessListed(ctx, backups)
}

// assessListed completes the result of listObjects.
func (r *Repository) assessListed(ctx context.Context, backups []*Backup) ([]*Backup, error) {
	s, err := r.newAssessor(ctx)
	if err != nil {
		return nil, err
	}
	for _, b := range backups {
		b.generation = s.generations[s.findPinIndex(b)]
		err := r.checkObjects(ctx, b)
		if err == nil && b.EndLSN != 0 {
			err = s.assess(ctx, b)
		}
		if err != nil {
			return nil, fmt.Errorf("backup %s: %w", b.ID, err)
		}
	}
	slices.SortFunc(backups, func(a, b *Backup) int {
		return cmp.Or(cmp.Compare(a.generation, b.generation), a.GetEnd().Compare(b.GetEnd()), strings.Compare(a.ID, b.ID))
	})
	return backups, nil
}

// isComplete reports whether an object shows that the backup has finished. The copy alone is what a deletion by 0.4.0 leaves.
func (l *listing) isComplete() bool {
	return l.hasDescriptor || (l.hasDescriptorCopy || l.isVerified && !l.isMarkedForDeletion) && (l.hasPin || l.partCount > 0)
}

// checkObjects reads the descriptor, and sets the state if the listing contradicts it.
func (r *Repository) checkObjects(ctx context.Context, b *Backup) error {
	err := archive.ErrNotFound
	if b.isComplete() {
		if err = r.readDescriptor(ctx, b, descriptorName); isObjectFailure(err) && b.hasDescriptorCopy {
			if copyErr := r.readDescriptor(ctx, b, descriptorCopyName); !isObjectFailure(copyErr) {
				err = copyErr
			}
		}
	}
	_, isOfFormat := errors.AsType[formatError](err)
	switch {
	case errors.Is(err, archive.ErrNotFound) && (!b.isComplete() || b.isMarkedForDeletion):
		b.setProblem(StateIncomplete, "it is running or was interrupted; its last object is of %s", b.writtenAt.UTC().Format(time.RFC3339))
	case isObjectFailure(err):
		b.setProblem(StateDamaged, "its %s cannot be read: %v", descriptorName, err)
	case isOfFormat:
		b.setProblem(StateUnreadable, "%v", err)
	case err != nil:
		return err
	case b.partCount != b.PartCount || b.partBytes != b.StoredBytes:
		b.setProblem(StateDamaged, "it has %d parts with %d bytes, expected %d with %d",
			b.partCount, b.partBytes, b.PartCount, b.StoredBytes)
	case b.isCold:
		b.setProblem(StateDamaged, "some of its objects are %v", archive.ErrCold)
	case b.isMarkedDamaged:
		b.setProblem(StateDamaged, "its last verification found a damaged part")
	case b.keyID != "" && !r.HasCluster(): // With a cluster, a command that only lists needs no key.
		if err := r.Snapshot.CheckObjectKey(ctx, b.getPartKey(0)); err != nil {
			b.setProblem(StateUnreadable, "%v", err)
		}
	}
	return nil
}

// formatError reports an intact descriptor that this build does not understand.
type formatError struct{ error }

// isObjectFailure tells the failure of one object from that of the store.
func isObjectFailure(err error) bool {
	return errors.Is(err, archive.ErrDamaged) || errors.Is(err, archive.ErrNotFound) || errors.Is(err, archive.ErrCold)
}

func (r *Repository) readDescriptor(ctx context.Context, b *Backup, name string) error {
	key, buffer := b.directory+"/"+name, make([]byte, maxDescriptorBytes)
	byteCount, err := r.Snapshot.ReadObject(ctx, key, buffer)
	if err != nil {
		return err
	}
	var descriptor Descriptor
	if err = envelope.ParseJSON(buffer[:byteCount], formatVersion, &descriptor); err == nil {
		b.systemID, err = descriptor.parseSystemID()
	}
	switch {
	case errors.Is(err, envelope.ErrCorrupt):
		return fmt.Errorf("%w %s: %w", archive.ErrDamaged, key, err)
	case err != nil:
		return formatError{fmt.Errorf("read %s: %w", key, err)}
	case descriptor.ID != b.ID:
		return fmt.Errorf("%w %s: it describes backup %q", archive.ErrDamaged, key, descriptor.ID)
	}
	b.Descriptor = descriptor
	return nil
}

// writeDescriptor stores the objects with the given names, in that order.
func (r *Repository) writeDescriptor(ctx context.Context, b *Backup, names ...string) error {
	encoded, err := envelope.SealJSON(formatVersion, b.Descriptor)
	if err != nil {
		return err
	} else if len(encoded) > maxDescriptorBytes {
		return fmt.Errorf("the backup's descriptor has %d bytes, expected at most %d", len(encoded), maxDescriptorBytes)
	}
	for _, name := range names {
		if err := r.createObject(ctx, b.directory+"/"+name, encoded); err != nil {
			return err
		}
	}
	return nil
}

// writePin keeps an expiry from the WAL that b may need.
func (r *Repository) writePin(ctx context.Context, b *Backup, offset client.Offset) error {
	return r.createObject(ctx, fmt.Sprintf("%s/%s%016x", b.directory, pinPrefix, uint64(offset)), []byte("\n"))
}

// createObject takes an existing object for its own, after a lost response: the key has the backup's random ID.
func (r *Repository) createObject(ctx context.Context, key string, content []byte) error {
	if err := archive.CreateObject(ctx, r.getStore(), key, content); err != nil && !errors.Is(err, archive.ErrExists) {
		return fmt.Errorf("store %s: %w", key, err)
	}
	return nil
}

// Find returns the backup with the given ID.
func Find(backups []*Backup, id string) (*Backup, error) {
	if index := slices.IndexFunc(backups, func(b *Backup) bool { return b.ID == id }); index >= 0 {
		return backups[index], nil
	}
	return nil, fmt.Errorf("%w as %q; `epochlog postgres backup list` shows the IDs", ErrUnknownBackup, id)
}

// FindCurrent returns the newest backup from which a restore reaches the log's end, or nil.
func FindCurrent(backups []*Backup) *Backup {
	for _, b := range slices.Backward(backups) {
		if b.Reach.IsLogEnd {
			return b
		}
	}
	return nil
}

// ListStored returns those of backups whose files are in the archive.
func ListStored(backups []*Backup) []*Backup {
	return slices.DeleteFunc(slices.Clone(backups), func(b *Backup) bool { return b.IsRegistered() })
}
