package walformat

import (
	"encoding/binary"
	"iter"
)

const (
	// DefaultPageBytes applies where no page is at hand. Only a special build of PostgreSQL has another size.
	DefaultPageBytes = 8192
)

// The layout of XLogPageHeaderData and XLogRecord, which is the same in PostgreSQL 15 to 18.
const (
	// Sizes of the headers of a WAL page, and of a segment's first page.
	PageHeaderBytes     = 24
	LongPageHeaderBytes = 40
	// Indexes of xlp_info, xlp_pageaddr and xlp_rem_len, and of wal_block_size in a segment's first page.
	PageFlagsIndex     = 2
	PageAddressIndex   = 8
	PageRemainderIndex = 16
	PageBytesIndex     = 36
	// FlagContinuation is XLP_FIRST_IS_CONTRECORD, and FlagOverwrite is XLP_FIRST_IS_OVERWRITE_CONTRECORD.
	FlagContinuation = 0x0001
	FlagOverwrite    = 0x0008
	// PostgreSQL can be built with pages of 1 to 64 KiB.
	MinPageBytes, maxPageBytes = 1 << 10, 64 << 10

	RecordHeaderBytes, recordAlignment = 24, 8
	// RecordLengthBytes is the size of the field that starts a WAL record. It is
	// never split between pages.
	RecordLengthBytes = 4
	// Indexes of xl_prev, xl_info and xl_rmid.
	recordPreviousIndex, recordInfoIndex, recordManagerIndex = 8, 16, 17
	// A record that refers to no block has a header, a marker, a one-byte length and that much data.
	ShortLengthIndex  = 25
	ShortDataIndex    = 26
	MaxShortDataBytes = 255
	// These markers start the headers of a record's main data, of its origin and of its top-level transaction.
	markerShortData, markerLongData, markerOrigin, markerTransaction = 255, 254, 253, 252
)

// RecordType is a WAL record's resource manager in the upper byte, and its operation in the lower.
type recordType uint16

// A record type combines a resource manager and its info bits.
const (
	TypeShutdownCheckpoint recordType = 0x0000
	TypeOnlineCheckpoint   recordType = 0x0010
	TypeSwitch             recordType = 0x0040
	TypeEndOfRecovery      recordType = 0x0090
	typeCommit             recordType = 0x0100
	// typeCommitWithInfo has XLOG_XACT_HAS_INFO set.
	typeCommitWithInfo recordType = 0x0180
	typePrepare        recordType = 0x0110
	typeAbort          recordType = 0x0120
	typeAbortWithInfo  recordType = 0x01A0
	// typeCommitPrepared and typeAbortPrepared always have XLOG_XACT_HAS_INFO set.
	typeCommitPrepared   recordType = 0x01B0
	typeAbortPrepared    recordType = 0x01C0
	TypeCreateTablespace recordType = 0x0500
)

// IsUnique reports whether the record holds the time in microseconds, so that no two servers write it alike.
func (t recordType) IsUnique() bool {
	switch t {
	case typeCommit, typeCommitWithInfo, typeCommitPrepared, typePrepare, typeAbort, typeAbortWithInfo, typeAbortPrepared, TypeEndOfRecovery:
		return true
	}
	return false
}

// RecordHeader is the start of a WAL record.
type RecordHeader struct {
	LSN, Length LSN
	// Previous is where the preceding record starts.
	Previous   LSN
	RecordType recordType
}

// Format is what locates the records in a database's WAL.
type Format struct {
	Database
	PageBytes LSN
}

// ParseFormat reads the page size from the start of a segment. It returns false if that has none.
func (d Database) ParseFormat(segment []byte) (Format, bool) {
	if len(segment) < LongPageHeaderBytes {
		return Format{}, false
	}
	pageBytes := LSN(binary.NativeEndian.Uint32(segment[PageBytesIndex:]))
	return Format{d, pageBytes}, MinPageBytes <= pageBytes && pageBytes <= maxPageBytes
}

// GetPageHeaderBytes returns the size of the page header that starts at lsn, or 0.
func (f Format) GetPageHeaderBytes(lsn LSN) LSN {
	if lsn%f.SegmentBytes == 0 {
		return LongPageHeaderBytes
	} else if lsn%f.PageBytes == 0 {
		return PageHeaderBytes
	}
	return 0
}

// SkipBytes returns the LSN after count bytes of records from lsn on.
func (f Format) SkipBytes(lsn, count LSN) LSN {
	for count > 0 {
		if payloadBytes := f.PageBytes - PageHeaderBytes; f.GetPageHeaderBytes(lsn) == PageHeaderBytes {
			pageCount := min((count-1)/payloadBytes, (f.SegmentBytes-lsn%f.SegmentBytes)/f.PageBytes)
			lsn, count = lsn+pageCount*f.PageBytes, count-pageCount*payloadBytes
		}
		lsn += f.GetPageHeaderBytes(lsn)
		step := min(count, f.PageBytes-lsn%f.PageBytes)
		lsn, count = lsn+step, count-step
	}
	return lsn
}

// GetRecordEnd returns the aligned end of count bytes of records from lsn on, for which a COMMIT waits.
func (f Format) GetRecordEnd(lsn, count LSN) LSN {
	return (f.SkipBytes(lsn, count) + recordAlignment - 1) &^ (recordAlignment - 1)
}

// GetNextRecordLSN returns where the record starts that follows count bytes of records from lsn on.
func (f Format) GetNextRecordLSN(lsn, count LSN) LSN {
	lsn = f.GetRecordEnd(lsn, count)
	return lsn + f.GetPageHeaderBytes(lsn)
}

// StripPageHeaders returns the bytes of records in wal, which starts at lsn.
func (f Format) StripPageHeaders(lsn LSN, wal []byte) (records []byte) {
	for len(wal) > 0 {
		page := wal[:min(LSN(len(wal)), f.PageBytes-lsn%f.PageBytes)]
		records = append(records, page[min(LSN(len(page)), f.GetPageHeaderBytes(lsn)):]...)
		lsn, wal = lsn+LSN(len(page)), wal[len(page):]
	}
	return records
}

// ParseRecord returns the header of the record at lsn, if wal, which starts at begin, holds one there.
func (f Format) ParseRecord(begin LSN, wal []byte, lsn LSN) (RecordHeader, bool) {
	end := f.SkipBytes(lsn, RecordHeaderBytes)
	if end > begin+LSN(len(wal)) {
		return RecordHeader{}, false
	}
	header := wal[lsn-begin : end-begin]
	if len(header) > RecordHeaderBytes {
		header = f.StripPageHeaders(lsn, header)
	}
	parsed := RecordHeader{
		LSN: lsn, Length: LSN(binary.NativeEndian.Uint32(header)), Previous: LSN(binary.NativeEndian.Uint64(header[recordPreviousIndex:])),
		RecordType: parseRecordType(header),
	}
	return parsed, parsed.Length >= RecordHeaderBytes
}

func parseRecordType(header []byte) recordType {
	return recordType(header[recordManagerIndex])<<8 | recordType(header[recordInfoIndex]&0xF0)
}

// ParseMainData returns what wal, which starts at begin, has of the data of a record that refers to no block.
func (f Format) ParseMainData(begin LSN, wal []byte, record RecordHeader) []byte {
	if record.Length <= RecordHeaderBytes {
		return nil
	}
	end := min(LSN(len(wal)), f.SkipBytes(record.LSN, record.Length)-begin)
	return skipDataHeaders(f.StripPageHeaders(record.LSN, wal[record.LSN-begin:end])[RecordHeaderBytes:])
}

// skipDataHeaders takes what follows the header of a record that refers to no block, and returns its main data.
func skipDataHeaders(data []byte) []byte {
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

// PageHeader is the start of a WAL page.
type PageHeader struct {
	Flags uint16
	// FirstRecordLSN is where the next record starts, which may be on a later page.
	FirstRecordLSN LSN
}

// ParsePage returns the header of the page at the start of wal. The padding after a segment switch has none.
func (f Format) ParsePage(lsn LSN, wal []byte) (PageHeader, bool) {
	if len(wal) < PageHeaderBytes || LSN(binary.NativeEndian.Uint64(wal[PageAddressIndex:])) != lsn {
		return PageHeader{}, false
	}
	remainder := LSN(binary.NativeEndian.Uint32(wal[PageRemainderIndex:]))
	return PageHeader{Flags: binary.NativeEndian.Uint16(wal[PageFlagsIndex:]), FirstRecordLSN: f.GetNextRecordLSN(lsn, remainder)}, true
}

// TrimPadding returns wal, which starts at begin and lies within one segment, without the pages after a segment switch.
func (f Format) TrimPadding(begin LSN, wal []byte) []byte {
	for page := f.GetNextPage(begin); page < begin+LSN(len(wal)); page += f.PageBytes {
		if _, isValid := f.ParsePage(page, wal[page-begin:]); !isValid {
			return wal[:page-begin]
		}
	}
	return wal
}

// FindPaddingStart returns the end of the switch record in a segment that starts at begin, or else the segment's end.
func (f Format) FindPaddingStart(begin LSN, segment []byte) LSN {
	segment = f.TrimPadding(begin, segment)
	for record := range f.ListRecords(begin, segment) {
		if record.RecordType == TypeSwitch {
			return f.SkipBytes(record.LSN, record.Length)
		}
	}
	// A switch record that began in the previous segment ends within the first page, which has no other.
	if first, isValid := f.ParsePage(begin, segment); isValid && LSN(len(segment)) == f.PageBytes && first.Flags&FlagContinuation != 0 {
		if _, hasRecord := f.ParseRecord(begin, segment, first.FirstRecordLSN); !hasRecord {
			return min(first.FirstRecordLSN, begin+f.PageBytes)
		}
	}
	return begin + f.SegmentBytes
}

// GetNextPage returns the first page that starts at or after lsn.
func (f Format) GetNextPage(lsn LSN) LSN { return (lsn + f.PageBytes - 1) &^ (f.PageBytes - 1) }

// ListRecords returns the headers in wal, which starts at begin, from its first whole page on.
// Each page says where its first record is, so neither padding nor a record that a crash aborted misleads it.
func (f Format) ListRecords(begin LSN, wal []byte) iter.Seq[RecordHeader] {
	return func(yield func(RecordHeader) bool) {
		for page := f.GetNextPage(begin); page < begin+LSN(len(wal)); page += f.PageBytes {
			header, isValid := f.ParsePage(page, wal[page-begin:])
			for lsn := header.FirstRecordLSN; isValid && lsn < page+f.PageBytes; {
				var record RecordHeader
				if record, isValid = f.ParseRecord(begin, wal, lsn); isValid && !yield(record) {
					return
				}
				lsn = f.GetNextRecordLSN(lsn, record.Length)
			}
		}
	}
}

// ListMessageRecords is ListRecords from begin on, which starts a page or a record, as a walsender's message does.
func (f Format) ListMessageRecords(begin LSN, wal []byte) iter.Seq[RecordHeader] {
	return func(yield func(RecordHeader) bool) {
		for lsn := begin; lsn < f.GetNextPage(begin); {
			record, isValid := f.ParseRecord(begin, wal, lsn)
			if !isValid {
				break
			} else if !yield(record) {
				return
			}
			lsn = f.GetNextRecordLSN(lsn, record.Length)
		}
		f.ListRecords(begin, wal)(yield)
	}
}

// FindIncompleteRecord returns where the last record in wal starts, if it continues after wal, and otherwise the
// end of wal. wal starts at begin, which is that of a page or a record, and ends as a walsender's message does.
func (f Format) FindIncompleteRecord(begin LSN, wal []byte) LSN {
	end, lsn := begin+LSN(len(wal)), begin
	if end%f.PageBytes != 0 {
		return end
	}
	for page := end; page >= begin+f.PageBytes; {
		page -= f.PageBytes
		header, isValid := f.ParsePage(page, wal[page-begin:])
		if !isValid {
			return end
		} else if header.FirstRecordLSN <= end+f.GetPageHeaderBytes(end) {
			lsn = header.FirstRecordLSN
			break
		}
	}
	for lsn%f.PageBytes != 0 && lsn+RecordLengthBytes <= end {
		length := LSN(binary.NativeEndian.Uint32(wal[lsn-begin:]))
		if length == 0 {
			return end // The rest is padding.
		} else if f.SkipBytes(lsn, length) > end {
			break
		}
		lsn = f.GetNextRecordLSN(lsn, length)
	}
	if page := lsn - lsn%f.PageBytes; lsn == page+f.GetPageHeaderBytes(page) {
		lsn = max(page, begin) // PostgreSQL expects a record after a page's header.
	}
	return min(lsn, end)
}
