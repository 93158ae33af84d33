package walformat

import "encoding/binary"

// typeBackupEnd has the LSN at which its backup began as its data.
const typeBackupEnd recordType = 0x0050

const lsnBytes = 8

// FindBackupEnd returns the end of the record in wal, which starts at begin, that ends the backup which began at backupStart, or 0.
func (f Format) FindBackupEnd(begin LSN, wal []byte, backupStart LSN) LSN {
	for record := range f.ListRecords(begin, wal) {
		if record.RecordType != typeBackupEnd {
			continue
		}
		data := f.ParseMainData(begin, wal, record)
		if len(data) == lsnBytes && LSN(binary.NativeEndian.Uint64(data)) == backupStart {
			return f.GetRecordEnd(record.LSN, record.Length)
		}
	}
	return 0
}

// ParseRedoLSN returns where a recovery begins from the online checkpoint at lsn, the start of wal, or 0 if there is none.
func (f Format) ParseRedoLSN(lsn LSN, wal []byte) LSN {
	record, isValid := f.ParseRecord(lsn, wal, lsn)
	if !isValid || record.RecordType != TypeOnlineCheckpoint {
		return 0
	}
	data := f.ParseMainData(lsn, wal, record)
	if len(data) < lsnBytes {
		return 0
	}
	return LSN(binary.NativeEndian.Uint64(data))
}
