package logview

import (
	"context"
	"errors"

	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

const (
	// LinkHeadBytes covers the rest of nearly any record, and the header of the next.
	LinkHeadBytes = 128 << 10
)

// ErrBrokenLink marks WAL that does not continue the WAL before it.
var ErrBrokenLink = errors.New("a WAL record does not name the one before it as its predecessor")

// CheckLink follows the first record in head back into the log. head is WAL from begin
// on, where a segment or a timeline of line begins.
func (a *View) CheckLink(ctx context.Context, format walformat.Format, line walformat.History, begin walformat.LSN, head []byte) error {
	firstLSN := begin
	if begin%format.PageBytes == 0 {
		page, isValid := format.ParsePage(begin, head)
		if !isValid || hasAbortedRecord(format, begin, head[:min(walformat.LSN(len(head)), page.FirstRecordLSN-begin)]) {
			return nil
		}
		firstLSN = page.FirstRecordLSN
	}
	first, isValid := format.ParseRecord(begin, head, firstLSN)
	if !isValid || first.Previous == 0 || first.Previous >= begin {
		return nil
	}
	wal, err := a.ReadWAL(ctx, line, first.Previous, min(format.SkipBytes(first.Previous, walformat.RecordHeaderBytes), begin))
	if errors.Is(err, ErrReleasedWAL) || errors.Is(err, ErrMissingWAL) {
		return nil
	} else if err != nil {
		return err
	}
	if first.Previous+walformat.LSN(len(wal)) == begin {
		wal = append(wal, head...) // Its header may continue there.
	}
	previous, isValid := format.ParseRecord(first.Previous, wal, first.Previous)
	if !isValid {
		return ErrBrokenLink
	}
	expectedLSN := format.GetNextRecordLSN(previous.LSN, previous.Length)
	if previous.RecordType == walformat.TypeSwitch {
		expectedLSN = format.GetSegmentStart(format.SkipBytes(previous.LSN, previous.Length)-1) + format.SegmentBytes + walformat.LongPageHeaderBytes
	}
	if expectedLSN != firstLSN {
		return ErrBrokenLink
	}
	return nil
}

// hasAbortedRecord reports whether a page of wal, which starts at the page begin, follows a record that a crash cut off.
func hasAbortedRecord(format walformat.Format, begin walformat.LSN, wal []byte) bool {
	for index := walformat.LSN(0); index < walformat.LSN(len(wal)); index += format.PageBytes {
		if page, _ := format.ParsePage(begin+index, wal[index:]); page.Flags&walformat.FlagOverwrite != 0 {
			return true
		}
	}
	return false
}
