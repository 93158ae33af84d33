package postgres

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	objectarchive "github.com/epochlog/epochlog/internal/storage/archive"
)

// A gap is a range of records that cannot be read, between others that can: it was never archived, or its objects
// are lost, damaged or cold. A search steps over it, so that only a read of its own WAL fails.

// findGapEnd returns the offset after the gap that a read has met, or 0 for any other result.
func findGapEnd(err error) client.Offset {
	if refusal, isRefusal := errors.AsType[*wire.Error](err); isRefusal {
		return refusal.NextOffset
	} else if absent, isAbsent := errors.AsType[*objectarchive.AbsentError](err); isAbsent {
		return absent.Next
	} else if unreadable, isUnreadable := errors.AsType[*objectarchive.UnreadableError](err); isUnreadable {
		return unreadable.Segment.End.Offset
	}
	return 0
}

// explainGap names the WAL that a read could not get, if err is a gap.
func explainGap(position Position, err error) error {
	if findGapEnd(err) == 0 {
		return err
	}
	return fmt.Errorf("WAL at %s %w, or is lost: %w", position, errReleasedWAL, err)
}

// readNextChunk returns the first chunk of a section from offset on that can be read, and its offset.
// Each read is twice as long as the previous one.
func (a *archive) readNextChunk(ctx context.Context, offset client.Offset) (chunk, client.Offset, error) {
	failure := errEmptyLog
	for count := client.Offset(1); offset < a.endOffset; count *= 2 {
		end := offset + min(count, a.endOffset-offset)
		found, foundOffset, err := a.readFirstChunk(ctx, offset, end)
		if gapEnd := findGapEnd(err); gapEnd > offset {
			failure, end, count = err, gapEnd, 1
		} else if err != nil || found.kind.isWAL() {
			return found, foundOffset, err
		}
		offset = end
	}
	return chunk{}, 0, failure
}

// readFirstChunk returns the zero value if no record from start to end belongs to a section.
func (a *archive) readFirstChunk(ctx context.Context, start, end client.Offset) (chunk, client.Offset, error) {
	reader := a.newProbeReader(start, end)
	defer reader.Close()
	for range end - start {
		record, err := reader.Next(ctx)
		if err != nil {
			return chunk{}, 0, err
		}
		if current, err := parseChunk(record); current.kind.isWAL() || err != nil && !errors.Is(err, errStrayRecord) {
			current.data = bytes.Clone(current.data)
			return current, record.Offset, err
		}
	}
	return chunk{}, 0, nil
}

// probeGap records which section follows the gap at offset. That tells a search on which side of the gap its target is.
func (a *archive) probeGap(ctx context.Context, offset client.Offset, cause error) error {
	next, nextOffset, err := a.readNextChunk(ctx, offset)
	if errors.Is(err, errEmptyLog) {
		return cause
	} else if err != nil {
		return err
	}
	a.probes.addProbe(newProbe(nextOffset, &next))
	a.probes.addProbe(probe{offset: offset, segment: next.getSegment(), gap: cause})
	return nil
}
