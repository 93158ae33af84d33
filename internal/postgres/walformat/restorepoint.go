package walformat

import "bytes"

const (
	typeRestorePoint recordType = 0x0070
	// restorePointNameIndex follows the time in the data of that record.
	restorePointNameIndex = 8
)

// FindRestorePoint returns the LSN of the first restore point with the given name from minLSN on in wal, which starts at begin, or 0.
func (f Format) FindRestorePoint(begin LSN, wal []byte, name string, minLSN LSN) LSN {
	for record := range f.ListRecords(begin, wal) {
		if record.RecordType != typeRestorePoint || record.LSN < minLSN {
			continue
		}
		data := f.ParseMainData(begin, wal, record)
		if bytes.HasPrefix(data[min(len(data), restorePointNameIndex):], append([]byte(name), 0)) {
			return record.LSN
		}
	}
	return 0
}
