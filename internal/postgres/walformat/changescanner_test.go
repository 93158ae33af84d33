package walformat

import (
	"encoding/binary"
	"slices"
	"testing"
)

var scannerFormat = Format{Database: Database{SegmentBytes: 1 << 20}, PageBytes: MinPageBytes}

// walBuilder lays records out in pages, from the start of a segment.
type walBuilder struct {
	magic uint16
	wal   []byte
}

func (b *walBuilder) addPageHeader(remainingBytes int) {
	header := make([]byte, scannerFormat.GetPageHeaderBytes(LSN(len(b.wal))))
	if len(header) == 0 {
		return
	}
	binary.NativeEndian.PutUint16(header, b.magic)
	binary.NativeEndian.PutUint16(header[PageFlagsIndex:], uint16(min(remainingBytes, FlagContinuation)))
	binary.NativeEndian.PutUint64(header[PageAddressIndex:], uint64(len(b.wal)))
	binary.NativeEndian.PutUint32(header[PageRemainderIndex:], uint32(remainingBytes))
	b.wal = append(b.wal, header...)
}

// addRecord returns the record's LSN.
func (b *walBuilder) addRecord(kind recordType, transactionID uint32, words ...uint32) LSN {
	record := binary.NativeEndian.AppendUint32([]byte{RecordHeaderBytes: markerLongData}, uint32(4*len(words)))
	record, _ = binary.Append(record, binary.NativeEndian, words) // Their size is fixed.
	binary.NativeEndian.PutUint32(record, uint32(len(record)))
	binary.NativeEndian.PutUint32(record[recordTransactionIndex:], transactionID)
	record[recordManagerIndex], record[recordInfoIndex] = byte(kind>>8), byte(kind)
	b.addPageHeader(0)
	lsn := LSN(len(b.wal))
	for index, value := range record {
		b.addPageHeader(len(record) - index)
		b.wal = append(b.wal, value)
	}
	b.wal = append(b.wal, make([]byte, -len(b.wal)&(recordAlignment-1))...)
	return lsn
}

// addCommit writes a commit record with every section that precedes the invalidation.
func (b *walBuilder) addCommit(statisticsWordCount int, cacheID int8, database, relation uint32) LSN {
	flags := uint32(hasDatabase | hasSubtransactions | hasFiles | hasStatistics | hasInvalidations)
	idWord := binary.NativeEndian.Uint32([]byte{byte(cacheID), 0, 0, 0})
	sections, invalidations := []uint32{0, 0, flags, 5, 1663, 1, 8, 1, 1663, 5, 9, 1}, []uint32{1, idWord, database, relation, 0}
	return b.addRecord(typeCommitWithInfo, 7, slices.Concat(sections, make([]uint32, statisticsWordCount), invalidations)...)
}

func TestScannerFindsChangesAtEveryAlignmentAndSplit(t *testing.T) {
	for magic, statisticsWordCount := range map[uint16]int{0xD110: 3, 0xD118: 4} {
		for fillerWordCount := range int(scannerFormat.PageBytes) / 2 {
			builder := &walBuilder{magic: magic}
			builder.addRecord(typeAbortWithInfo, 6, make([]uint32, fillerWordCount)...)
			defaultLSN := builder.addCommit(statisticsWordCount, snapshotInvalidationID, 0, roleSettingOID)
			builder.addCommit(statisticsWordCount, snapshotInvalidationID, 0, 1214) // It changes pg_shdepend.
			builder.addCommit(statisticsWordCount, 10, 0, 1)                        // It creates a role.
			builder.addCommit(statisticsWordCount, 64, 5, 1)                        // It changes a catalog of one database.
			subscriptionLSN := builder.addCommit(statisticsWordCount, 64, 0, 1)
			truncatedLSN := builder.addRecord(typeCommitWithInfo, 8, 0, 0, hasInvalidations, 100)
			expected := []CatalogChange{
				{LSN: defaultLSN, TransactionID: 7, Time: PostgresEpochMicroseconds},
				{LSN: subscriptionLSN, TransactionID: 7, Time: PostgresEpochMicroseconds},
				{LSN: truncatedLSN},
			}
			for _, split := range []LSN{0, defaultLSN, min(scannerFormat.PageBytes, LSN(len(builder.wal)))} {
				if split%scannerFormat.PageBytes == PageHeaderBytes {
					split -= PageHeaderBytes
				}
				scanner := ChangeScanner{Format: scannerFormat}
				actual := append(scanner.Scan(0, builder.wal[:split]), scanner.Scan(split, builder.wal[split:])...)
				if !slices.Equal(actual, expected) {
					t.Fatalf("after %d words and with a split at %s, the changes are %v, expected %v", fillerWordCount, split, actual, expected)
				}
			}
		}
	}
}

func TestScannerThatStartsWithinARecordTakesItForAChange(t *testing.T) {
	builder, start := new(walBuilder), scannerFormat.PageBytes
	builder.addRecord(typeCommitWithInfo, 6, make([]uint32, scannerFormat.PageBytes)...)
	lsn := builder.addCommit(3, snapshotInvalidationID, 0, roleSettingOID)
	scanner := ChangeScanner{Format: scannerFormat}
	expected := []CatalogChange{{LSN: start}, {LSN: lsn, TransactionID: 7, Time: PostgresEpochMicroseconds}}
	if actual := scanner.Scan(start, builder.wal[start:2*start]); len(actual) > 0 {
		t.Fatalf("before the record's end, the changes are %v, expected none", actual)
	}
	if actual := scanner.Scan(2*start, builder.wal[2*start:]); !slices.Equal(actual, expected) {
		t.Fatalf("the changes are %v, expected %v", actual, expected)
	}
}

func TestScannerContinuesAfterAnAbortedRecordAndPadding(t *testing.T) {
	builder := new(walBuilder)
	builder.addRecord(typeCommitWithInfo, 6, make([]uint32, scannerFormat.PageBytes)...)
	builder.wal = builder.wal[:scannerFormat.PageBytes]
	builder.addRecord(TypeSwitch, 0)
	builder.wal = append(builder.wal, make([]byte, int(scannerFormat.SegmentBytes)-len(builder.wal))...)
	lsn := builder.addCommit(3, snapshotInvalidationID, 0, roleSettingOID)
	scanner := ChangeScanner{Format: scannerFormat}
	if actual := scanner.Scan(0, builder.wal); len(actual) != 1 || actual[0].LSN != lsn {
		t.Fatalf("the changes are %v, expected one at %s", actual, lsn)
	}
}

// The median record of pgbench has 72 bytes.
func BenchmarkScanner(b *testing.B) {
	builder := new(walBuilder)
	for len(builder.wal) < 128<<10 {
		builder.addRecord(0x0A00, 6, make([]uint32, 10)...)
	}
	b.SetBytes(int64(len(builder.wal)))
	for b.Loop() {
		(&ChangeScanner{Format: scannerFormat}).Scan(0, builder.wal)
	}
}
