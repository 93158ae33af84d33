package logview

import (
	"context"
	"sort"

	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

// ResumeScanner returns a scanner for the WAL from end on, which has seen the start of the record that continues there.
// If the view does not supply that start, the scanner takes the record for a change of the catalog.
func (a *View) ResumeScanner(ctx context.Context, format walformat.Format, line walformat.History, end walformat.LSN) walformat.ChangeScanner {
	scanner, firstPage := walformat.ChangeScanner{Format: format}, format.GetNextPage(a.First.LSN)
	page := end - end%format.PageBytes
	if page < end && page >= firstPage {
		if header, err := a.ReadWAL(ctx, line, page, page+walformat.PageHeaderBytes); err == nil {
			scanner.ReadVersion(header)
		}
	}
	if page < end || end <= firstPage { // A walsender splits a record only between pages.
		return scanner
	}
	from, err := a.findLastRecordPage(ctx, format, line, firstPage, end)
	// Two pages hold the record's header, and only a commit's body is needed.
	for to := min(from+2*format.PageBytes, end); err == nil; from, to = to, end {
		var wal []byte
		if wal, err = a.ReadWAL(ctx, line, from, to); err != nil {
			break
		}
		if scanner.Scan(from, wal); to == end || !scanner.IsInCommit() {
			scanner.ShutdownLSN = 0
			return scanner
		}
	}
	return walformat.ChangeScanner{Format: format}
}

// findLastRecordPage returns the page in which the record starts that continues at end, or else the page before end.
// The result is at least firstPage. A record can have 1 GiB, so the number of reads is logarithmic in its length.
func (a *View) findLastRecordPage(ctx context.Context, format walformat.Format, line walformat.History, firstPage, end walformat.LSN) (_ walformat.LSN, err error) {
	getPage := func(distance int) walformat.LSN { return end - walformat.LSN(distance+1)*format.PageBytes }
	readNextRecordLSN := func(distance int) walformat.LSN {
		var wal []byte
		if page := getPage(distance); err == nil {
			wal, err = a.ReadWAL(ctx, line, page, page+walformat.PageHeaderBytes)
		}
		header, _ := format.ParsePage(getPage(distance), wal) // Padding has no header, and continues no record.
		return header.FirstRecordLSN
	}
	// Each page that continues the record names the same next one.
	nextRecordLSN := readNextRecordLSN(0)
	if nextRecordLSN <= end+format.GetPageHeaderBytes(end) {
		return getPage(0), err
	}
	low, high, maxDistance := 1, 1, int((end-firstPage)/format.PageBytes)-1
	for high < maxDistance && readNextRecordLSN(high) == nextRecordLSN {
		low, high = high+1, 2*high
	}
	count := sort.Search(min(high, maxDistance)-low, func(index int) bool { return readNextRecordLSN(low+index) != nextRecordLSN })
	return getPage(min(low+count, maxDistance)), err
}
