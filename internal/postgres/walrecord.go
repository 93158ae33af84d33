package postgres

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
)

const (
	// Sizes of the headers of a WAL page, and of a segment's first page.
	pageHeaderBytes, longPageHeaderBytes = 24, 40
	// pageFlagsIndex locates xlp_info in a page's header, and flagContinuation is
	// its XLP_FIRST_IS_CONTRECORD.
	pageFlagsIndex, flagContinuation = 2, 0x0001
	// pageBytesIndex locates wal_block_size in the header of a segment's first page.
	pageBytesIndex = 36
	// recordLengthBytes is the size of the field that starts a WAL record. It is
	// never split between pages.
	recordLengthBytes = 4
)

// hasRecordAfter reports whether the log's last timeline has more after lsn, at
// which a WAL record starts, than an incomplete record.
func (a *archive) hasRecordAfter(ctx context.Context, lsn, pageBytes LSN) (bool, error) {
	end := a.last.getEnd().LSN
	lsn += a.getPageHeaderBytes(lsn, pageBytes)
	if end < lsn+recordLengthBytes {
		return false, nil
	}
	length, err := a.readWAL(ctx, lsn, lsn+recordLengthBytes)
	if err != nil {
		return false, err
	}
	recordEnd := lsn
	for remaining := LSN(binary.NativeEndian.Uint32(length)); remaining > 0 && recordEnd <= end; {
		recordEnd += a.getPageHeaderBytes(recordEnd, pageBytes)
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
	err := a.copyWholeSpan(ctx, span{timeline: a.last.Timeline, begin: from, end: to}, &wal)
	return wal.Bytes(), err
}

// copyWholeSpan is copySpan, but fails unless the log has all of part.
func (a *archive) copyWholeSpan(ctx context.Context, part span, output io.Writer) error {
	reached, err := a.copySpan(ctx, part, output)
	if err == nil && reached < part.end {
		err = fmt.Errorf("%w: WAL is missing at %s", ErrMismatch, Position{Timeline: part.timeline, LSN: reached})
	}
	return err
}

// copyWAL writes all of [from, to), as the log's last timeline sees it.
func (a *archive) copyWAL(ctx context.Context, from, to LSN, output io.Writer) error {
	for from < to {
		end := min(to, a.getSegmentStart(from)+a.segmentBytes)
		for _, part := range a.history.listSpans(len(a.history)-1, from, end) {
			if err := a.copyWholeSpan(ctx, part, output); err != nil {
				return err
			}
		}
		from = end
	}
	return nil
}

// readRecordPrefix returns count bytes of WAL from lsn on, without page headers,
// or fewer at the end of the log.
func (a *archive) readRecordPrefix(ctx context.Context, lsn, count LSN) ([]byte, error) {
	var output bytes.Buffer
	segmentStart := a.getSegmentStart(lsn)
	if err := a.copyWAL(ctx, segmentStart+pageBytesIndex, segmentStart+pageBytesIndex+4, &output); err != nil {
		return nil, err
	}
	pageBytes := LSN(binary.NativeEndian.Uint32(output.Next(4)))
	if pageBytes <= longPageHeaderBytes {
		return nil, fmt.Errorf("%w: the segment at %s has a page size of %d bytes", ErrMismatch, segmentStart, pageBytes)
	}
	for count > 0 && lsn < a.last.getEnd().LSN {
		lsn += a.getPageHeaderBytes(lsn, pageBytes)
		step := min(count, pageBytes-lsn%pageBytes)
		if err := a.copyWAL(ctx, lsn, min(lsn+step, a.last.getEnd().LSN), &output); err != nil {
			return nil, err
		}
		lsn, count = lsn+step, count-step
	}
	return output.Bytes(), nil
}

// getPageHeaderBytes returns the size of the page header that starts at lsn, or 0.
func (d database) getPageHeaderBytes(lsn, pageBytes LSN) LSN {
	if lsn%d.segmentBytes == 0 {
		return longPageHeaderBytes
	} else if lsn%pageBytes == 0 {
		return pageHeaderBytes
	}
	return 0
}
