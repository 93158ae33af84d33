package archive

import (
	"fmt"
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// test/encodings covers the archive's documents, and cannot reach these two.
func TestKeyAndIndexOfASegmentNeverChange(t *testing.T) {
	segment := Segment{Start: ids.Point{Position: 1, Offset: 2}, End: ids.Point{Position: 3, Offset: 4}, Term: 5, Checksum: 6, UnixNano: 7}
	index := segmentIndex{Segment: segment, entries: []indexEntry{{segment.Start, 8}}}
	const expected = "log/segments/0000000/000/000/0000000000000004-0000000000000003-0000000000000002-0000000000000001-" +
		"0000000000000005-00000006-0000000000000007.v1.log cd71870d1800000001000000010000000000000002000000000000000800000000000000"
	if actual := fmt.Sprintf("%s %x", segment.formatKey("log"), index.encode()); actual != expected {
		t.Errorf("the segment is encoded as\n%s\nexpected\n%s\nWrite a new form only behind a gate; see docs/operating/upgrades.md.", actual, expected)
	}
}
