package walformat

import (
	"encoding/binary"
	"iter"
	"time"
)

// Transaction is a record that commits, aborts or prepares a transaction.
type Transaction struct {
	LSN                LSN
	Time               time.Time
	IsAbort, IsPrepare bool
}

// ListTransactions returns those in wal, which starts at begin. It omits one if wal ends before its time.
func (f Format) ListTransactions(begin LSN, wal []byte) iter.Seq[Transaction] {
	return func(yield func(Transaction) bool) {
		for record := range f.ListRecords(begin, wal) {
			found, timeIndex := Transaction{LSN: record.LSN}, 0
			switch record.RecordType {
			case typeCommit, typeCommitWithInfo, typeCommitPrepared:
			case typeAbort, typeAbortWithInfo, typeAbortPrepared:
				found.IsAbort = true
			case typePrepare:
				found.IsPrepare, timeIndex = true, 16
			default:
				continue
			}
			if found.Time = f.parseTime(begin, wal, record, timeIndex); !found.Time.IsZero() && !yield(found) {
				return
			}
		}
	}
}

// FindLatestCommit returns the latest time at which a transaction in wal, which starts at begin, was committed or prepared.
func (f Format) FindLatestCommit(begin LSN, wal []byte) (latest time.Time) {
	for transaction := range f.ListTransactions(begin, wal) {
		if !transaction.IsAbort && transaction.Time.After(latest) {
			latest = transaction.Time
		}
	}
	return latest
}

// FindLastTransactionEnd returns the time in the last record in wal, which starts at begin, that commits or aborts a transaction.
func (f Format) FindLastTransactionEnd(begin LSN, wal []byte) (last time.Time) {
	for transaction := range f.ListTransactions(begin, wal) {
		if !transaction.IsPrepare {
			last = transaction.Time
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
