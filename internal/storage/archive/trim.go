package archive

import (
	"context"
	"fmt"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// trimNameFormat has the complements of the fields of a trimRecord, so that the newest sorts first.
const trimNameFormat = "%016x-%016x.json"

// trimRecord is a trim that hides nothing in the archive. It keeps the nodes of a restored cluster from copying the log before offset.
type trimRecord struct {
	forcedTerm ids.Term
	offset     ids.Offset
}

func (r trimRecord) getKey(l *Log) string {
	return l.getDirectory() + "/trims/" + fmt.Sprintf(trimNameFormat, ^uint64(r.forcedTerm), ^uint64(r.offset))
}

// findNewestTrim returns the zero value if there is none.
func (l *Log) findNewestTrim(ctx context.Context) (trimRecord, error) {
	for fields, err := range listDocuments(ctx, l.archive.store, l.getDirectory()+"/trims", trimNameFormat) {
		return trimRecord{ids.Term(^fields[0]), ids.Offset(^fields[1])}, err
	}
	return trimRecord{}, nil
}

// ReadNodeTrimOffset returns the last Task.NodeTrimOffset that was stored.
func (l *Log) ReadNodeTrimOffset(ctx context.Context) (ids.Offset, error) {
	newest, err := l.findNewestTrim(ctx)
	return newest.offset, err
}

// pendingTrim is a trim that the records before requiredEnd justify.
type pendingTrim struct {
	trimRecord
	requiredEnd ids.Offset
}

// storeTrim records a trim only once the archive has the log that preceded it, such as the application's snapshot.
func (u *Uploader) storeTrim(ctx context.Context, l *Log, _ Source, task *Task) error {
	latest := pendingTrim{trimRecord{task.ForcedTerm, task.NodeTrimOffset}, task.EndOffset}
	if latest.trimRecord == (trimRecord{}) {
		return nil
	}
	previous, err := l.findNewestTrim(ctx)
	if err != nil {
		return err
	}
	u.storedTrim = previous.offset
	// A pending trim is not replaced by a later one, or frequent trims would never be recorded.
	pending, end := &u.pendingTrim, u.listed.GetEnd().Offset
	if pending.forcedTerm != latest.forcedTerm || pending.offset <= previous.offset || latest.requiredEnd <= max(end, pending.requiredEnd) {
		*pending = latest
	}
	next := pending.trimRecord
	if next.offset == previous.offset || next.getKey(l) > previous.getKey(l) || next.offset > previous.offset && end < pending.requiredEnd {
		return nil
	}
	if err = ignoreExisting(writeDocument(ctx, l.archive.store, next.getKey(l), struct{}{})); err != nil {
		return err
	}
	if u.storedTrim = next.offset; previous != (trimRecord{}) {
		_ = l.archive.store.Delete(ctx, previous.getKey(l)) // One that stays sorts later, and is never read.
	}
	return nil
}
