package postgres

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
)

const (
	// Sizes of the headers of a WAL page, and of a segment's first page.
	pageHeaderBytes, longPageHeaderBytes = 24, 40
	// pageFlagsIndex locates xlp_info in a page's header, and flagContinuation is
	// its XLP_FIRST_IS_CONTRECORD.
	pageFlagsIndex, flagContinuation = 2, 0x0001
	// recordLengthBytes is the size of the field that starts a WAL record. It is
	// never split between pages.
	recordLengthBytes = 4
)

// hasRecordAfter reports whether the log's last timeline has more after lsn, at
// which a WAL record starts, than an incomplete record.
func (a *archive) hasRecordAfter(ctx context.Context, lsn, pageBytes LSN) (bool, error) {
	end := a.last.getEnd().LSN
	getHeaderBytes := func(lsn LSN) LSN {
		if lsn%a.segmentBytes == 0 {
			return longPageHeaderBytes
		} else if lsn%pageBytes == 0 {
			return pageHeaderBytes
		}
		return 0
	}
	lsn += getHeaderBytes(lsn)
	if end < lsn+recordLengthBytes {
		return false, nil
	}
	length, err := a.readWAL(ctx, lsn, lsn+recordLengthBytes)
	if err != nil {
		return false, err
	}
	recordEnd := lsn
	for remaining := LSN(binary.NativeEndian.Uint32(length)); remaining > 0 && recordEnd <= end; {
		recordEnd += getHeaderBytes(recordEnd)
		step := min(remaining, pageBytes-recordEnd%pageBytes)
		recordEnd, remaining = recordEnd+step, remaining-step
	}
	if recordEnd <= end {
		return true, nil
	}
	// A server that crashed in the middle of a record continues with new records
	// on a page that is not marked as a continuation.
	for page := lsn - lsn%pageBytes + pageBytes; page+pageHeaderBytes <= end; {
		pages, err := a.readWAL(ctx, page, min(end, a.getSegmentStart(page)+a.segmentBytes))
		if err != nil {
			return false, err
		}
		for index := 0; index+pageHeaderBytes <= len(pages); index, page = index+int(pageBytes), page+pageBytes {
			if binary.NativeEndian.Uint16(pages[index+pageFlagsIndex:])&flagContinuation == 0 {
				return true, nil
			}
		}
	}
	return false, nil
}

// readWAL returns [from, to) of the log's last timeline, within one segment.
func (a *archive) readWAL(ctx context.Context, from, to LSN) ([]byte, error) {
	var wal bytes.Buffer
	reached, err := a.copySpan(ctx, span{timeline: a.last.Timeline, begin: from, end: to}, &wal)
	if err == nil && reached < to {
		err = fmt.Errorf("%w: WAL is missing at %s", ErrMismatch, Position{Timeline: a.last.Timeline, LSN: reached})
	}
	return wal.Bytes(), err
}
