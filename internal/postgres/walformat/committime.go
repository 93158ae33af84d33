package walformat

import (
	"encoding/binary"
	"time"
)

// FindLatestCommit returns the latest time at which a transaction in wal, which starts at begin, was committed or prepared.
func (f Format) FindLatestCommit(begin LSN, wal []byte) (latest time.Time) {
	for record := range f.ListRecords(begin, wal) {
		var timeIndex int
		switch record.RecordType {
		case typeCommit, typeCommitWithInfo, typeCommitPrepared:
		case typePrepare:
			timeIndex = 16
		default:
			continue
		}
		if found := f.parseTime(begin, wal, record, timeIndex); found.After(latest) {
			latest = found
		}
	}
	return latest
}

// FindLastTransactionEnd returns the time in the last record in wal, which starts at begin, that commits or aborts a transaction.
func (f Format) FindLastTransactionEnd(begin LSN, wal []byte) (last time.Time) {
	for record := range f.ListRecords(begin, wal) {
		switch record.RecordType {
		case typeCommit, typeCommitWithInfo, typeCommitPrepared, typeAbort, typeAbortWithInfo, typeAbortPrepared:
			last = f.parseTime(begin, wal, record, 0)
		}
	}
	return last
}

// parseTime returns the time at timeIndex of a record's data, or zero if wal, which starts at begin, ends before it.
func (f Format) parseTime(begin LSN, wal []byte, record RecordHeader, timeIndex int) time.Time {
	data := f.ParseMainData(begin, wal, record)
	if len(data) < timeIndex+8 {
		return time.Time{}
	}
	return time.UnixMicro(int64(binary.NativeEndian.Uint64(data[timeIndex:])) + PostgresEpochMicroseconds)
}
