package wal

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// Report is what Inspect found in a directory.
type Report struct {
	// IsQuarantine is set for a directory that Quarantine returned.
	IsQuarantine bool      `json:"is_quarantine"`
	First        ids.Point `json:"first"`
	End          ids.Point `json:"end"`
	// Saved is a lower bound, from the manifest or the journal. A quarantine has none.
	Saved        ids.Point          `json:"saved"`
	LastChecksum record.Checksum    `json:"last_checksum"`
	Terms        record.TermHistory `json:"terms"`
	Segments     []SegmentReport    `json:"segments"`
	Damage       []Range            `json:"damage"`
	// JournalBytes is the log before End that is in the journal alone.
	JournalBytes int64 `json:"journal_bytes,omitempty"`
	// Detached lists the ranges before First. Segments and Damage cover them too.
	Detached []ids.Range `json:"detached,omitempty"`
	// HasTornTail is set if parts of an unfinished flush follow End.
	HasTornTail bool `json:"has_torn_tail"`
	// HasManifest is unset if the manifest file is missing or corrupt.
	HasManifest bool `json:"has_hint"`
	// Quarantines lists the quarantine directories of a data directory.
	Quarantines []string `json:"quarantines"`
}

// SegmentReport describes one segment. The counts include only valid batches.
type SegmentReport struct {
	Name        string    `json:"name"`
	Start       ids.Point `json:"start"`
	Bytes       int64     `json:"bytes"`
	BatchCount  int       `json:"batch_count"`
	RecordCount int       `json:"record_count"`
}

// Inspection reads a stopped node's data directory, the directory of one of its logs, or a quarantine. It changes nothing.
type Inspection struct {
	// Logs has the log that the directory is for, and then the others of a data directory.
	Logs []ids.LogID

	fs vfs.FS
	// root is the directory that was given, and directory the one with the journal, or the quarantine.
	root, directory string
	isQuarantine    bool
	lock            io.Closer
	readJournal     func() (journalImage, error)
}

// Inspect is InspectLog for the log that directory is for.
func Inspect(fileSystem vfs.FS, directory string, visit func(record.Batch) error) (*Report, error) {
	inspection, err := OpenInspection(fileSystem, directory)
	if err != nil {
		return nil, err
	}
	defer inspection.Close()
	return inspection.InspectLog(inspection.Logs[0], visit)
}

// OpenInspection fails with vfs.ErrLocked while a node runs in directory. The caller closes the result.
func OpenInspection(fileSystem vfs.FS, directory string) (*Inspection, error) {
	names, err := fileSystem.List(directory)
	if err != nil {
		return nil, err
	}
	n := &Inspection{Logs: []ids.LogID{ids.DefaultLog}, fs: fileSystem, root: directory, directory: directory}
	n.readJournal = sync.OnceValues(func() (journalImage, error) { return readJournal(fileSystem, n.directory) })
	id, parent, isLog := locateLogDirectory(fileSystem, directory)
	switch {
	case slices.Contains(names, logDirectoryName):
		n.directory = filepath.Join(directory, logDirectoryName)
		err = n.findOtherLogs()
	case isLog: // The end of its log is in the journal, beside it.
		n.Logs, n.directory, n.root = []ids.LogID{id}, parent, filepath.Dir(parent)
		names, err = fileSystem.List(n.root)
	default:
		n.isQuarantine = !slices.Contains(names, manifestName)
	}
	if err != nil || !slices.Contains(names, lockName) {
		return n, err
	}
	// Any other failure, such as a read-only mount, does not prevent reading.
	lock, err := fileSystem.Lock(filepath.Join(n.root, lockName))
	if errors.Is(err, vfs.ErrLocked) {
		return nil, fmt.Errorf("%s belongs to a running process: %w", directory, vfs.ErrLocked)
	} else if err == nil {
		n.lock = lock
	}
	return n, nil
}

// locateLogDirectory recognizes the directory of a named log by its path, which may be relative or a symbolic link.
func locateLogDirectory(fileSystem vfs.FS, directory string) (id ids.LogID, parent string, isLog bool) {
	paths := []string{filepath.Clean(directory)}
	if absolute, err := filepath.Abs(directory); err == nil && fileSystem == vfs.OS {
		resolved, _ := filepath.EvalSymlinks(absolute) // An empty result matches no log.
		paths = append(paths, absolute, resolved)
	}
	for _, path := range paths {
		if id, isLog = parseLogName(filepath.Base(path), logDirectoryFormat); isLog && filepath.Base(filepath.Dir(path)) == logDirectoryName {
			return id, filepath.Dir(path), true
		}
	}
	return 0, "", false
}

// findOtherLogs leaves out those whose creation or deletion was interrupted, as recovery does.
func (n *Inspection) findOtherLogs() error {
	subdirectories, err := n.fs.List(n.directory)
	if err != nil {
		return err
	}
	for _, subdirectory := range subdirectories {
		id, isLog := parseLogName(subdirectory, logDirectoryFormat)
		if !isLog {
			continue
		}
		names, err := n.fs.List(n.GetLogDirectory(id))
		if err != nil {
			return err
		}
		if !slices.Contains(names, deletionMarkerName) && hasLogFiles(names) {
			n.Logs = append(n.Logs, id)
		}
	}
	return nil
}

// ListMissingLogs returns, in order, the logs that have metadata in values and no files, unless they are being deleted.
// It returns none for the inspection of one log's directory.
func (n *Inspection) ListMissingLogs(values MetadataValues) (missing []ids.LogID) {
	for key := range values {
		id, isLog := parseLogName(key, logDirectoryFormat)
		if !isLog || n.isQuarantine || n.Logs[0] != ids.DefaultLog || n.root == n.directory || slices.Contains(n.Logs, id) {
			continue
		}
		if names, _ := n.fs.List(n.GetLogDirectory(id)); !slices.Contains(names, deletionMarkerName) { // It may not exist.
			missing = append(missing, id)
		}
	}
	slices.Sort(missing)
	return missing
}

// Close releases the lock.
func (n *Inspection) Close() {
	if n.lock != nil {
		_ = n.lock.Close() // Nothing was written.
	}
}

// IsQuarantine reports whether the directory is one that Quarantine returned, which does not name its log.
func (n *Inspection) IsQuarantine() bool { return n.isQuarantine }

// GetDataDirectory returns the directory that may have the metadata.
func (n *Inspection) GetDataDirectory() string { return n.root }

// GetLogDirectory returns the directory with the segments of one of n.Logs.
func (n *Inspection) GetLogDirectory(id ids.LogID) string {
	return filepath.Join(n.directory, formatSubdirectory(id))
}

// InspectLog verifies every batch of one of n.Logs. It calls visit for each valid batch in order, and stops at its
// first error. Damage is no error.
func (n *Inspection) InspectLog(id ids.LogID, visit func(record.Batch) error) (*Report, error) {
	i := &inspector{fs: n.fs, id: id, directory: n.GetLogDirectory(id), readJournal: n.readJournal, visit: visit, report: Report{
		IsQuarantine: n.isQuarantine, Segments: []SegmentReport{}, Damage: []Range{}, Quarantines: []string{},
	}}
	if !n.isQuarantine {
		if err := i.readMetadata(filepath.Join(n.root, quarantineDirectoryName, formatSubdirectory(id))); err != nil {
			return nil, err
		}
	}
	if err := i.inspectSegments(); err != nil {
		return nil, err
	}
	return &i.report, nil
}

type inspector struct {
	fs          vfs.FS
	id          ids.LogID
	readJournal func() (journalImage, error)
	directory   string
	visit       func(record.Batch) error
	manifest    manifest
	pending     patch
	// mark is that of the doublewrite file, and then the result of selectDurableMark.
	mark   flushMark
	state  State
	report Report
}

func (i *inspector) readMetadata(quarantineDirectory string) (err error) {
	i.manifest, _, err = readManifest(i.fs, i.directory)
	if err != nil && !isManifestLost(err) {
		return err
	}
	i.report.HasManifest, i.report.Saved = err == nil, i.manifest.saved
	if i.pending, i.mark, _, err = readPatch(i.fs, i.directory); err != nil {
		return err
	}
	parents := slices.Compact([]string{quarantineDirectory, filepath.Join(i.directory, quarantineDirectoryName)})
	i.report.Quarantines, err = listQuarantines(i.fs, parents...)
	return err
}

func (i *inspector) inspectSegments() error {
	segments, _, err := listFiles(i.fs, i.directory)
	if err != nil {
		return err
	}
	if len(segments) == 0 && i.report.IsQuarantine {
		return fmt.Errorf("%s is neither a data node's directory nor a quarantine: it has no %s directory and no segment",
			i.directory, logDirectoryName)
	}
	detached, segments := i.manifest.splitDetached(segments)
	for _, run := range detached {
		i.report.Detached = append(i.report.Detached, run.getRange())
		if err := i.inspectRun(run.segments, run.end.Position); err != nil {
			return err
		}
	}
	for _, bounds := range i.manifest.detached {
		missing := Range{bounds.first, bounds.end.Position}
		if index := slices.IndexFunc(detached, func(run segmentRun) bool { return run.end == bounds.end }); index >= 0 {
			missing.To = detached[index].segments[0].start.Position
		}
		if missing.From < missing.To {
			i.report.Damage = insertRange(i.report.Damage, missing)
		}
	}
	i.state = State{}
	segments = i.manifest.addMissingSegments(segments[:countSegmentsBefore(segments, i.manifest.getLimit())])
	segments = segments[i.manifest.countReleased(segments):]
	if len(segments) > 0 {
		i.mark = i.manifest.selectDurableMark(segments[len(segments)-1], i.mark)
	}
	if err := i.inspectRun(segments, noLimit); err != nil {
		return err
	}
	if len(segments) > 0 {
		i.report.First = segments[0].start
		if i.state.End.Position < i.mark.end.Position {
			i.state.End, i.state.LastChecksum = i.mark.end, i.mark.checksum
		}
		if i.state.End.Position < i.report.First.Position {
			i.state.End = i.report.First
		}
		if err := i.inspectJournal(); err != nil {
			return err
		}
	}
	i.report.End, i.report.LastChecksum = i.state.End, i.state.LastChecksum
	i.report.Terms = append(record.TermHistory{}, mergeTerms(i.state.Terms, i.manifest.recentTerms)...)
	return nil
}

// inspectRun scans contiguous segments up to end, which is noLimit for the end of the log.
func (i *inspector) inspectRun(segments []segment, end ids.Position) error {
	for index, current := range segments {
		segmentEnd := end
		if index+1 < len(segments) {
			segmentEnd = segments[index+1].start.Position
		}
		if err := withScanner(i.fs, i.directory, current, i.pending, func(s *scanner) { i.inspectSegment(s, segmentEnd) }); err != nil {
			return err
		}
	}
	return nil
}

// inspectJournal reports the log that the next start would add to the segments.
func (i *inspector) inspectJournal() error {
	image, err := i.readJournal()
	content := selectContent(image.entries[i.id], i.manifest.fence)
	for batch := range record.CheckedBatches(content.selectBatches(i.state)) {
		i.state.replay(batch)
		i.report.JournalBytes += int64(batch.Length)
		if err := i.visit(batch); err != nil {
			return err
		}
	}
	if content.hasGap(i.state, &i.manifest) {
		i.report.Damage = append(i.report.Damage, Range{i.state.End.Position, content.mark.end.Position})
		i.state.End, i.state.LastChecksum = content.mark.end, content.mark.checksum
	}
	if saved := content.selectSaved(&i.manifest); saved.Position > i.report.Saved.Position {
		i.report.Saved = saved
	}
	return err
}

// inspectSegment scans a segment up to end, which is noLimit for the last one.
func (i *inspector) inspectSegment(s *scanner, end ids.Position) {
	s.isSalvaging = true
	summary := SegmentReport{Name: s.formatName(), Start: s.start}
	visit := func(batch record.Batch) {
		if i.state.End.Position == batch.Start.Position && len(i.report.Segments) > 0 && i.state.checkSuccessor(batch.Header) != nil {
			i.report.Damage = append(i.report.Damage, Range{batch.Start.Position, batch.End().Position})
		}
		i.state.replay(batch)
		summary.BatchCount++
		summary.RecordCount += batch.RecordCount
		s.err = i.visit(batch)
	}
	var damage []Range
	switch {
	case end != noLimit:
		_, damage = s.scan(end, end, visit)
	case i.report.IsQuarantine:
		// All of a quarantine was durable, so it has no torn tail.
		end, damage = s.scan(max(s.findStaleEnd(s.start.Position), s.start.Position+1), noLimit, visit)
	default:
		end, damage = s.scanTail(i.mark.end.Position, i.manifest.getLimit(), visit)
		i.report.HasTornTail = s.findStaleEnd(end) != end
	}
	summary.Bytes = s.getFileOffset(end)
	i.report.Segments = append(i.report.Segments, summary)
	i.report.Damage = append(i.report.Damage, damage...)
}
