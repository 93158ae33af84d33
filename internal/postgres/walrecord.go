package postgres

import (
	"context"
	"encoding/binary"
	"fmt"
	"iter"
)

// The layout of XLogPageHeaderData and XLogRecord, which is the same in PostgreSQL 15 to 18.
const (
	// Sizes of the headers of a WAL page, and of a segment's first page.
	pageHeaderBytes, longPageHeaderBytes = 24, 40
	// Indexes of xlp_info, xlp_pageaddr and xlp_rem_len, and of wal_block_size in a segment's first page.
	pageFlagsIndex, pageAddressIndex, pageRemainderIndex, pageBytesIndex = 2, 8, 16, 36
	// flagContinuation is XLP_FIRST_IS_CONTRECORD, and flagOverwrite is XLP_FIRST_IS_OVERWRITE_CONTRECORD.
	flagContinuation, flagOverwrite = 0x0001, 0x0008
	// PostgreSQL can be built with pages of 1 to 64 KiB.
	minPageBytes, maxPageBytes = 1 << 10, 64 << 10

	recordHeaderBytes, recordAlignment = 24, 8
	// recordLengthBytes is the size of the field that starts a WAL record. It is
	// never split between pages.
	recordLengthBytes = 4
	// Indexes of xl_prev, xl_info and xl_rmid.
	recordPreviousIndex, recordInfoIndex, recordManagerIndex = 8, 16, 17
	// A record that refers to no block has a header, a marker, a one-byte length and that much data.
	shortLengthIndex, shortDataIndex, maxShortDataBytes = 25, 26, 255
	// These markers start the headers of a record's main data, of its origin and of its top-level transaction.
	markerShortData, markerLongData, markerOrigin, markerTransaction = 255, 254, 253, 252
)

// recordType is a WAL record's resource manager in the upper byte, and its operation in the lower.
type recordType uint16

const (
	typeShutdownCheckpoint recordType = 0x0000
	typeOnlineCheckpoint   recordType = 0x0010
	typeSwitch             recordType = 0x0040
	typeBackupEnd          recordType = 0x0050
	typeEndOfRecovery      recordType = 0x0090
	typeCommit             recordType = 0x0100
	// typeCommitWithInfo has XLOG_XACT_HAS_INFO set.
	typeCommitWithInfo recordType = 0x0180
	typePrepare        recordType = 0x0110
	typeAbort          recordType = 0x0120
	typeAbortWithInfo  recordType = 0x01A0
	// typeCommitPrepared and typeAbortPrepared always have XLOG_XACT_HAS_INFO set.
	typeCommitPrepared   recordType = 0x01B0
	typeAbortPrepared    recordType = 0x01C0
	typeCreateTablespace recordType = 0x0500
)

// isUnique reports whether the record holds the time in microseconds, so that no two servers write it alike.
func (t recordType) isUnique() bool {
	return t == typeCommit || t == typeCommitWithInfo || t == typeEndOfRecovery
}

// recordHeader is the start of a WAL record.
type recordHeader struct {
	lsn, length LSN
	// previous is where the preceding record starts.
	previous   LSN
	recordType recordType
}

// walFormat is what locates the records in a database's WAL.
type walFormat struct {
	database
	pageBytes LSN
}

// parseFormat reads the page size from the start of a segment. It returns false if that has none.
func (d database) parseFormat(segment []byte) (walFormat, bool) {
	if len(segment) < longPageHeaderBytes {
		return walFormat{}, false
	}
	pageBytes := LSN(binary.NativeEndian.Uint32(segment[pageBytesIndex:]))
	return walFormat{d, pageBytes}, minPageBytes <= pageBytes && pageBytes <= maxPageBytes
}

// readFormat reads the page size from the segment of lsn.
func (a *archive) readFormat(ctx context.Context, line history, lsn LSN) (walFormat, error) {
	start := a.getSegmentStart(lsn)
	header, err := a.readWAL(ctx, line, start, start+longPageHeaderBytes)
	format, isValid := a.parseFormat(header)
	if err == nil && !isValid {
		err = fmt.Errorf("%w: the segment at %s has a page size of %d bytes", ErrMismatch, start, format.pageBytes)
	}
	return format, err
}

// getPageHeaderBytes returns the size of the page header that starts at lsn, or 0.
func (f walFormat) getPageHeaderBytes(lsn LSN) LSN {
	if lsn%f.segmentBytes == 0 {
		return longPageHeaderBytes
	} else if lsn%f.pageBytes == 0 {
		return pageHeaderBytes
	}
	return 0
}

// skipBytes returns the LSN after count bytes of records from lsn on.
func (f walFormat) skipBytes(lsn, count LSN) LSN {
	for count > 0 {
		if payloadBytes := f.pageBytes - pageHeaderBytes; f.getPageHeaderBytes(lsn) == pageHeaderBytes {
			pageCount := min((count-1)/payloadBytes, (f.segmentBytes-lsn%f.segmentBytes)/f.pageBytes)
			lsn, count = lsn+pageCount*f.pageBytes, count-pageCount*payloadBytes
		}
		lsn += f.getPageHeaderBytes(lsn)
		step := min(count, f.pageBytes-lsn%f.pageBytes)
		lsn, count = lsn+step, count-step
	}
	return lsn
}

// getNextRecordLSN returns where the record starts that follows count bytes of records from lsn on.
func (f walFormat) getNextRecordLSN(lsn, count LSN) LSN {
	lsn = (f.skipBytes(lsn, count) + recordAlignment - 1) &^ (recordAlignment - 1)
	return lsn + f.getPageHeaderBytes(lsn)
}

// stripPageHeaders returns the bytes of records in wal, which starts at lsn.
func (f walFormat) stripPageHeaders(lsn LSN, wal []byte) (records []byte) {
	for len(wal) > 0 {
		page := wal[:min(LSN(len(wal)), f.pageBytes-lsn%f.pageBytes)]
		records = append(records, page[min(LSN(len(page)), f.getPageHeaderBytes(lsn)):]...)
		lsn, wal = lsn+LSN(len(page)), wal[len(page):]
	}
	return records
}

// parseRecord returns the header of the record at lsn, if wal, which starts at begin, holds one there.
func (f walFormat) parseRecord(begin LSN, wal []byte, lsn LSN) (recordHeader, bool) {
	end := f.skipBytes(lsn, recordHeaderBytes)
	if end > begin+LSN(len(wal)) {
		return recordHeader{}, false
	}
	header := wal[lsn-begin : end-begin]
	if len(header) > recordHeaderBytes {
		header = f.stripPageHeaders(lsn, header)
	}
	parsed := recordHeader{
		lsn: lsn, length: LSN(binary.NativeEndian.Uint32(header)), previous: LSN(binary.NativeEndian.Uint64(header[recordPreviousIndex:])),
		recordType: recordType(header[recordManagerIndex])<<8 | recordType(header[recordInfoIndex]&0xF0),
	}
	return parsed, parsed.length >= recordHeaderBytes
}

// parseMainData returns what wal, which starts at begin, has of the data of a record that refers to no block.
func (f walFormat) parseMainData(begin LSN, wal []byte, record recordHeader) []byte {
	if record.length <= recordHeaderBytes {
		return nil
	}
	data := f.stripPageHeaders(record.lsn, wal[record.lsn-begin:min(LSN(len(wal)), f.skipBytes(record.lsn, record.length)-begin)])[recordHeaderBytes:]
	for len(data) >= 5 {
		switch data[0] {
		case markerShortData:
			return data[2:]
		case markerLongData:
			return data[5:]
		case markerOrigin:
			data = data[3:]
		case markerTransaction:
			data = data[5:]
		default:
			return nil
		}
	}
	return nil
}

// pageHeader is the start of a WAL page.
type pageHeader struct {
	flags uint16
	// firstRecordLSN is where the next record starts, which may be on a later page.
	firstRecordLSN LSN
}

// parsePage returns the header of the page at the start of wal. The padding after a segment switch has none.
func (f walFormat) parsePage(lsn LSN, wal []byte) (pageHeader, bool) {
	if len(wal) < pageHeaderBytes || LSN(binary.NativeEndian.Uint64(wal[pageAddressIndex:])) != lsn {
		return pageHeader{}, false
	}
	remainder := LSN(binary.NativeEndian.Uint32(wal[pageRemainderIndex:]))
	return pageHeader{flags: binary.NativeEndian.Uint16(wal[pageFlagsIndex:]), firstRecordLSN: f.getNextRecordLSN(lsn, remainder)}, true
}

// trimPadding returns wal, which starts at begin and lies within one segment, without the pages after a segment switch.
func (f walFormat) trimPadding(begin LSN, wal []byte) []byte {
	for page := f.getNextPage(begin); page < begin+LSN(len(wal)); page += f.pageBytes {
		if _, isValid := f.parsePage(page, wal[page-begin:]); !isValid {
			return wal[:page-begin]
		}
	}
	return wal
}

// findPaddingStart returns the end of the switch record in a segment that starts at begin, or else the segment's end.
func (f walFormat) findPaddingStart(begin LSN, segment []byte) LSN {
	segment = f.trimPadding(begin, segment)
	for record := range f.listRecords(begin, segment) {
		if record.recordType == typeSwitch {
			return f.skipBytes(record.lsn, record.length)
		}
	}
	// A switch record that began in the previous segment ends within the first page, which has no other.
	if first, isValid := f.parsePage(begin, segment); isValid && LSN(len(segment)) == f.pageBytes && first.flags&flagContinuation != 0 {
		if _, hasRecord := f.parseRecord(begin, segment, first.firstRecordLSN); !hasRecord {
			return min(first.firstRecordLSN, begin+f.pageBytes)
		}
	}
	return begin + f.segmentBytes
}

// getNextPage returns the first page that starts at or after lsn.
func (f walFormat) getNextPage(lsn LSN) LSN { return (lsn + f.pageBytes - 1) &^ (f.pageBytes - 1) }

// listRecords returns the headers in wal, which starts at begin, from its first whole page on.
// Each page says where its first record is, so neither padding nor a record that a crash aborted misleads it.
func (f walFormat) listRecords(begin LSN, wal []byte) iter.Seq[recordHeader] {
	return func(yield func(recordHeader) bool) {
		for page := f.getNextPage(begin); page < begin+LSN(len(wal)); page += f.pageBytes {
			header, isValid := f.parsePage(page, wal[page-begin:])
			for lsn := header.firstRecordLSN; isValid && lsn < page+f.pageBytes; {
				var record recordHeader
				if record, isValid = f.parseRecord(begin, wal, lsn); isValid && !yield(record) {
					return
				}
				lsn = f.getNextRecordLSN(lsn, record.length)
			}
		}
	}
}

// findIncompleteRecord returns where the last record in wal starts, if it continues after wal, and otherwise the
// end of wal. wal starts at begin, which is that of a page or a record, and ends as a walsender's message does.
func (f walFormat) findIncompleteRecord(begin LSN, wal []byte) LSN {
	end, lsn := begin+LSN(len(wal)), begin
	if end%f.pageBytes != 0 {
		return end
	}
	for page := end; page >= begin+f.pageBytes; {
		page -= f.pageBytes
		header, isValid := f.parsePage(page, wal[page-begin:])
		if !isValid {
			return end
		} else if header.firstRecordLSN <= end+f.getPageHeaderBytes(end) {
			lsn = header.firstRecordLSN
			break
		}
	}
	for lsn%f.pageBytes != 0 && lsn+recordLengthBytes <= end {
		length := LSN(binary.NativeEndian.Uint32(wal[lsn-begin:]))
		if length == 0 {
			return end // The rest is padding.
		} else if f.skipBytes(lsn, length) > end {
			break
		}
		lsn = f.getNextRecordLSN(lsn, length)
	}
	if page := lsn - lsn%f.pageBytes; lsn == page+f.getPageHeaderBytes(page) {
		lsn = max(page, begin) // PostgreSQL expects a record after a page's header.
	}
	return min(lsn, end)
}

// hasRecordAfter reports whether the log's last timeline has more after lsn, at
// which a WAL record starts, than an incomplete record.
func (a *archive) hasRecordAfter(ctx context.Context, lsn, pageBytes LSN) (bool, error) {
	return a.hasRecordBetween(ctx, lsn, a.last.getEnd(), pageBytes)
}

// hasRecordBetween is hasRecordAfter for the timeline that ends at timelineEnd.
func (a *archive) hasRecordBetween(ctx context.Context, lsn LSN, timelineEnd Position, pageBytes LSN) (bool, error) {
	format, end := walFormat{a.database, pageBytes}, timelineEnd.LSN
	line := history{{timeline: timelineEnd.Timeline, end: openEnd}} // The log may have released its history.
	lsn += format.getPageHeaderBytes(lsn)
	if end < lsn+recordLengthBytes {
		return false, nil
	}
	length, err := a.readWAL(ctx, line, lsn, lsn+recordLengthBytes)
	if err != nil {
		return false, err
	}
	if format.skipBytes(lsn, LSN(binary.NativeEndian.Uint32(length))) <= end {
		return true, nil
	}
	// A server that crashed in the middle of a record continues with new records
	// on a page that is not marked as a continuation.
	for page := lsn - lsn%pageBytes + pageBytes; page+pageHeaderBytes <= end; {
		pages, err := a.readWAL(ctx, line, page, min(end, a.getSegmentStart(page)+a.segmentBytes))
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
