package walformat

import (
	"encoding/binary"
)

const (
	recordTransactionIndex = 4
	// Flags of xl_xact_xinfo, in the order of their sections in a commit record.
	hasDatabase, hasSubtransactions, hasFiles, hasStatistics, hasInvalidations, hasPreparedID = 1 << 0, 1 << 1, 1 << 2, 1 << 8, 1 << 3, 1 << 4
	// firstWideStatisticsMagic is the xlp_magic from which xl_xact_stats_item has 16 bytes instead of 12, as in PostgreSQL 18.
	firstWideStatisticsMagic = 0xD117

	// A SharedInvalidationMessage starts with its ID. The database follows at index 4, and a relation at index 8.
	invalidationBytes = 16
	// snapshotInvalidationID is SHAREDINVALSNAPSHOT_ID, and roleSettingOID the OID of pg_db_role_setting.
	snapshotInvalidationID, roleSettingOID = -5, 2964
	// minSubscriptionCacheID is a lower bound. Each version numbers the catalog caches alphabetically, and those of roles and databases
	// are below it.
	minSubscriptionCacheID = 32
)

// CatalogChange is a transaction that may have changed pg_db_role_setting or pg_subscription, and so a synchronous_commit.
type CatalogChange struct {
	// LSN is where its commit record starts, or the part of it that the scanner got.
	LSN LSN `json:"lsn"`
	// TransactionID and Time are 0 if the record could not be read.
	TransactionID uint32           `json:"xid,omitempty"`
	Time          UnixMicroseconds `json:"time,omitempty"`
	// IsMerged is true if it also stands for earlier changes.
	IsMerged bool `json:"is_merged,omitempty"`
}

// ChangeScanner finds each CatalogChange in a stream of WAL, by the cache invalidations in its commit record.
// Those name the catalog by OID, and include the changes of subtransactions and of a prepared transaction.
type ChangeScanner struct {
	Format
	// statisticsItemBytes depends on the server's version, and is 0 until a page has shown that.
	statisticsItemBytes int
	// isStarted is false before the first WAL. isPartial is true while the current record began before that.
	isStarted, isPartial bool
	// record holds the current record, or only its header unless it is a commit. remainingBytes of it are still to come.
	record                    []byte
	recordLSN, remainingBytes LSN
	// UniqueStart and UniqueEnd delimit the last complete record that is unique, or whose start the scanner has not seen.
	// Each COMMIT waits for the end of such a record.
	UniqueStart, UniqueEnd LSN
	// ShutdownLSN is the start of the first shutdown checkpoint since it was 0. A crash recovery ends with one too.
	ShutdownLSN LSN
}

// ReadVersion takes the header of the page in which the first call of Scan starts.
func (s *ChangeScanner) ReadVersion(pageHeader []byte) {
	if s.statisticsItemBytes = 12; binary.NativeEndian.Uint16(pageHeader) >= firstWideStatisticsMagic {
		s.statisticsItemBytes = 16
	}
}

// Scan takes the WAL at lsn, which follows that of the previous call. Like a walsender's message, it starts and ends
// between records or between pages. It returns the changes whose records end in it. A record whose start the scanner
// has not seen counts as one. After a record's header, the caller may omit pages that lie within it, unless IsInCommit.
func (s *ChangeScanner) Scan(lsn LSN, wal []byte) (changes []CatalogChange) {
	for len(wal) > 0 {
		page := wal[:min(LSN(len(wal)), s.PageBytes-lsn%s.PageBytes)]
		changes = s.scanPage(changes, lsn, page)
		lsn, wal = lsn+LSN(len(page)), wal[len(page):]
	}
	return changes
}

func (s *ChangeScanner) scanPage(changes []CatalogChange, lsn LSN, page []byte) []CatalogChange {
	end := lsn + LSN(len(page))
	if headerBytes := s.GetPageHeaderBytes(lsn); headerBytes > 0 {
		header, isValid := s.ParsePage(lsn, page)
		if !isValid {
			return changes // It is the padding after a segment switch.
		}
		s.ReadVersion(page)
		if header.Flags&FlagContinuation == 0 {
			s.remainingBytes, s.isPartial = 0, false // A crash may have aborted the record.
		} else if s.remainingBytes = LSN(binary.NativeEndian.Uint32(page[PageRemainderIndex:])); !s.isStarted {
			s.recordLSN, s.isPartial = lsn, true
		}
		lsn += headerBytes
	}
	s.isStarted = true
	for lsn < end {
		rest := page[LSN(len(page))-(end-lsn):]
		if s.remainingBytes == 0 {
			if len(rest) < RecordLengthBytes || binary.NativeEndian.Uint32(rest) == 0 {
				break
			}
			s.record, s.recordLSN, s.remainingBytes = s.record[:0], lsn, LSN(binary.NativeEndian.Uint32(rest))
		}
		part := rest[:min(LSN(len(rest)), s.remainingBytes)]
		headerPartBytes := min(len(part), max(0, RecordHeaderBytes-len(s.record)))
		s.record = append(s.record, part[:headerPartBytes]...)
		s.remainingBytes -= LSN(len(part))
		lsn = (lsn + LSN(len(part)) + recordAlignment - 1) &^ (recordAlignment - 1)
		hasHeader := !s.isPartial && len(s.record) >= RecordHeaderBytes
		if s.remainingBytes == 0 && (s.isPartial || hasHeader && parseRecordType(s.record).IsUnique()) {
			s.UniqueStart, s.UniqueEnd = s.recordLSN, lsn
		} else if hasHeader && s.ShutdownLSN == 0 && parseRecordType(s.record) == TypeShutdownCheckpoint {
			s.ShutdownLSN = s.recordLSN
		}
		if s.isPartial && s.remainingBytes == 0 {
			changes, s.isPartial = append(changes, CatalogChange{LSN: s.recordLSN}), false
			continue
		} else if !s.IsInCommit() {
			continue
		}
		s.record = append(s.record, part[headerPartBytes:]...)
		if s.remainingBytes == 0 {
			if change, isChange := s.parseCommit(); isChange {
				changes = append(changes, change)
			}
		}
	}
	return changes
}

// IsInCommit reports whether the latest record is known to be a commit that may have invalidations.
func (s *ChangeScanner) IsInCommit() bool {
	if s.isPartial || len(s.record) < RecordHeaderBytes {
		return false
	}
	parsedType := parseRecordType(s.record)
	return parsedType == typeCommitWithInfo || parsedType == typeCommitPrepared
}

// parseCommit takes a record that it cannot read for a change.
func (s *ChangeScanner) parseCommit() (change CatalogChange, isChange bool) {
	fields := commitReader{data: skipDataHeaders(s.record[RecordHeaderBytes:])}
	committedAt := fields.readBytes(8)
	flags := fields.readUint32()
	if !fields.isTruncated && flags&hasInvalidations == 0 {
		return change, false
	}
	if flags&hasDatabase != 0 {
		fields.readBytes(8)
	}
	fields.readArray(flags&hasSubtransactions != 0, 4)
	fields.readArray(flags&hasFiles != 0, 12)
	fields.readArray(flags&hasStatistics != 0, s.statisticsItemBytes)
	messages, transactionID := fields.readArray(true, invalidationBytes), binary.NativeEndian.Uint32(s.record[recordTransactionIndex:])
	if flags&hasPreparedID != 0 {
		transactionID = fields.readUint32()
	}
	if fields.isTruncated || flags&hasStatistics != 0 && s.statisticsItemBytes == 0 {
		return CatalogChange{LSN: s.recordLSN}, true
	}
	for ; len(messages) > 0 && !isChange; messages = messages[invalidationBytes:] {
		id, isShared := int8(messages[0]), binary.NativeEndian.Uint32(messages[4:]) == 0
		isDefault := id == snapshotInvalidationID && binary.NativeEndian.Uint32(messages[8:]) == roleSettingOID
		isChange = isShared && (isDefault || id >= minSubscriptionCacheID)
	}
	commitTime := UnixMicroseconds(binary.NativeEndian.Uint64(committedAt) + PostgresEpochMicroseconds)
	return CatalogChange{LSN: s.recordLSN, TransactionID: transactionID, Time: commitTime}, isChange
}

// commitReader reads the sections of xl_xact_commit.
type commitReader struct {
	data        []byte
	isTruncated bool
}

func (r *commitReader) readBytes(count int) []byte {
	if count > len(r.data) {
		r.data, r.isTruncated = nil, true
		return nil
	}
	read := r.data[:count]
	r.data = r.data[count:]
	return read
}

func (r *commitReader) readUint32() uint32 {
	if read := r.readBytes(4); read != nil {
		return binary.NativeEndian.Uint32(read)
	}
	return 0
}

// readArray reads a count and that many items, if isPresent.
func (r *commitReader) readArray(isPresent bool, itemBytes int) []byte {
	if !isPresent {
		return nil
	}
	return r.readBytes(int(r.readUint32()) * itemBytes)
}
