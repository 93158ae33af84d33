package logview

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	objectarchive "github.com/epochlog/epochlog/internal/storage/archive"
)

// A gap is a range of records that cannot be read, between others that can: it was never archived, or its objects
// are lost, damaged, cold or under a missing key. A search steps over it, so that only a read of its own WAL fails.

// FindGapEnd returns the offset after the gap that a read has met, or 0 for any other result.
func FindGapEnd(err error) client.Offset {
	if refusal, isRefusal := errors.AsType[*wire.Error](err); isRefusal {
		return refusal.NextOffset
	} else if absent, isAbsent := errors.AsType[*objectarchive.AbsentError](err); isAbsent {
		return absent.Next
	} else if unreadable, isUnreadable := errors.AsType[*objectarchive.UnreadableError](err); isUnreadable {
		return unreadable.Segment.End.Offset
	} else if missing, isMissing := errors.AsType[*objectarchive.MissingKeyError](err); isMissing {
		return missing.Next
	}
	return 0
}

// explainGap names the WAL that a read could not get, if err is a gap.
func explainGap(position walformat.Position, err error) error {
	if FindGapEnd(err) == 0 {
		return err
	}
	return fmt.Errorf("WAL at %s %w, or is lost: %w", position, ErrReleasedWAL, err)
}

// readNextChunk returns the first chunk of a section from offset on that can be read, and its offset.
// Each read is twice as long as the previous one.
func (a *View) readNextChunk(ctx context.Context, offset client.Offset) (Chunk, client.Offset, error) {
	failure := ErrEmptyLog
	for count := client.Offset(1); offset < a.EndOffset; count *= 2 {
		end := offset + min(count, a.EndOffset-offset)
		found, foundOffset, err := a.readFirstChunk(ctx, offset, end)
		if gapEnd := FindGapEnd(err); gapEnd > offset {
			failure, end, count = err, gapEnd, 1
		} else if err != nil || found.Kind.isWAL() {
			return found, foundOffset, err
		}
		offset = end
	}
	return Chunk{}, 0, failure
}

// readFirstChunk returns the zero value if no record from start to end belongs to a section.
func (a *View) readFirstChunk(ctx context.Context, start, end client.Offset) (Chunk, client.Offset, error) {
	reader := a.newProbeReader(start, end)
	defer reader.Close()
	for range end - start {
		record, err := reader.Next(ctx)
		if err != nil {
			return Chunk{}, 0, err
		}
		if current, err := ParseChunk(record); current.Kind.isWAL() || err != nil && !errors.Is(err, errStrayRecord) {
			current.data = bytes.Clone(current.data)
			return current, record.Offset, err
		}
	}
	return Chunk{}, 0, nil
}

// probeGap records which section follows the gap at offset. That tells a search on which side of the gap its target is.
func (a *View) probeGap(ctx context.Context, offset client.Offset, cause error) error {
	next, nextOffset, err := a.readNextChunk(ctx, offset)
	if errors.Is(err, ErrEmptyLog) {
		return cause
	} else if err != nil {
		return err
	}
	a.probes.addProbe(newProbe(nextOffset, &next))
	a.probes.addProbe(probe{offset: offset, segment: next.getSegment(), gap: cause})
	return nil
}
