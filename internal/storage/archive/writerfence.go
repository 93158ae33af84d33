package archive

import (
	"context"
	"fmt"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// fenceNameFormat has the complement of a fenceRecord's epoch, so that the newest sorts first, and then 1 or 0.
const fenceNameFormat = "%016x-%016x.json"

// fenceRecord says whether the log has had a writer fence since epoch, so that a restored log does not admit every writer.
type fenceRecord struct {
	epoch ids.Epoch
	isSet bool
}

func (r fenceRecord) getKey(l *Log) string {
	flag := 0
	if r.isSet {
		flag = 1
	}
	return l.getDirectory() + "/writer-fences/" + fmt.Sprintf(fenceNameFormat, ^uint64(r.epoch), flag)
}

// findNewestFence returns the zero value if there is none.
func (l *Log) findNewestFence(ctx context.Context) (fenceRecord, error) {
	for fields, err := range listDocuments(ctx, l.archive.store, l.getDirectory()+"/writer-fences", fenceNameFormat) {
		return fenceRecord{ids.Epoch(^fields[0]), fields[1] != 0}, err
	}
	return fenceRecord{}, nil
}

// HasWriterFence returns the last Task.WriterFence.IsSet that was stored.
func (l *Log) HasWriterFence(ctx context.Context) (bool, error) {
	newest, err := l.findNewestFence(ctx)
	return newest.isSet, err
}

// GetFenceEpoch returns wire.ArchiveReport.FenceEpoch.
func (u *Uploader) GetFenceEpoch() ids.Epoch { return ids.Epoch(u.fenceEpoch.Load()) }

func (u *Uploader) isFenceDue(task *Task) bool {
	return u.hasStoredFence != task.WriterFence.IsSet || task.WriterFence.AwaitsArchive && u.GetFenceEpoch() != task.WriterFence.FirstEpoch
}

// storeFence writes nothing for a takeover, since no token survives a restore.
func (u *Uploader) storeFence(ctx context.Context, l *Log, _ Source, task *Task) error {
	next := fenceRecord{task.WriterFence.Epoch, task.WriterFence.IsSet}
	if next == (fenceRecord{}) {
		u.hasStoredFence = false
		return nil
	}
	previous, err := l.findNewestFence(ctx)
	// An earlier record of a fence does not do, since a former uploader may yet store the lifting of that.
	isAwaited := task.WriterFence.AwaitsArchive && previous.epoch < task.WriterFence.FirstEpoch
	if err == nil && (next.isSet != previous.isSet || isAwaited) && next.epoch > previous.epoch {
		err = ignoreExisting(writeDocument(ctx, l.archive.store, next.getKey(l), struct{}{}))
	}
	if err == nil {
		u.hasStoredFence = next.isSet
		u.fenceEpoch.Store(uint64(task.WriterFence.FirstEpoch))
	}
	return err
}
