package logview

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

func TestChunkFormatVersion1(t *testing.T) {
	stored, _ := hex.DecodeString("5047574c01021400" + "0807060504030201" + "03000000" + "1000300001000000" + "0500000000000000" + "616263")
	expected := Chunk{Database: testDatabase, Position: walformat.Position{Timeline: 3, LSN: 0x1_0030_0010}, Kind: kindWAL, SectionOffset: 5, data: []byte("abc")}
	actual, err := ParseChunk(client.Record{Offset: 9, Data: stored})
	if err != nil || !reflect.DeepEqual(actual, expected) || !bytes.Equal(expected.appendTo(nil), stored) {
		t.Fatalf("chunk is %+v with error %v, expected %+v", actual, err, expected)
	}
}

func TestFenceFormatVersion2(t *testing.T) {
	for markerKind, prefix := range map[kind]string{KindFence: "5047574c02031400", KindLift: "5047574c02041400"} {
		stored, _ := hex.DecodeString(prefix + "0807060504030201" + "03000000" + "0000000000000000" + "0000000000000000")
		actual, err := ParseChunk(client.Record{Offset: 9, Data: stored})
		if err != nil || actual.Kind != markerKind || actual.Timeline != 3 || !bytes.Equal(EncodeMarker(testDatabase, markerKind, 3), stored) {
			t.Errorf("chunk is %+v with error %v, expected kind %d for timeline 3", actual, err, markerKind)
		}
		stored[4]++
		if _, err := ParseChunk(client.Record{Data: stored}); !errors.Is(err, walformat.ErrMismatch) || errors.Is(err, errStrayRecord) {
			t.Errorf("version 3 gave error %v, expected a refusal that readers do not skip", err)
		}
	}
}

func TestReplicaFenceFormatVersion3(t *testing.T) {
	stored, _ := hex.DecodeString("5047574c03051400" + "0807060504030201" + "03000000" + "0000000000000000" + "0000000000000000" + "0201000000000000")
	expected := Fence{Timeline: 3, Time: 0x0102}
	if actual, err := ParseChunk(client.Record{Data: stored}); err != nil || actual.getFence(time.Now()) != expected || !bytes.Equal(EncodeFence(testDatabase, expected), stored) {
		t.Errorf("chunk is %+v with error %v, expected %+v", actual, err, expected)
	}
	if _, err := ParseChunk(client.Record{Data: stored[:len(stored)-1]}); !errors.Is(err, walformat.ErrMismatch) {
		t.Errorf("a short time gave error %v, expected ErrMismatch", err)
	}
}

// Byte 7 is not zero, so an earlier release skips the record as another writer's.
func TestSourceStateFormatVersion4(t *testing.T) {
	const encoded = `{"host":"db1:5432","exceptions":["server"],"is_unverified":true,"accepted":["role:a"]}`
	header, _ := hex.DecodeString("5047574c04071401" + "0807060504030201" + "03000000" + "0000000000000000" + "0000000000000000")
	state := SourceState{Host: "db1:5432", ExceptionNames: []string{"server"}, IsUnverified: true, AcceptedNames: []string{"role:a"}}
	parsed, err := ParseChunk(client.Record{Data: append(header, encoded...)})
	if err != nil || parsed.Kind != KindSourceState {
		t.Fatalf("the record parses as %+v with error %v", parsed, err)
	}
	if actual, err := parseSourceState(string(parsed.data)); err != nil || !reflect.DeepEqual(actual, state) {
		t.Errorf("the state is %+v with error %v, expected %+v", actual, err, state)
	}
}

func TestSourceStateFormatVersion5(t *testing.T) {
	const encoded = `{"host":"db1:5432","reloaded_at":"1.5","exceptions":["server","server:synchronous_commit","role:a","role:b"],` +
		`"async_defaults":{"database:c":100,"role:a":9223372036854775807}}`
	header, _ := hex.DecodeString("5047574c05071401" + "0807060504030201" + "03000000" + "0000000000000000" + "0000000000000000")
	state := SourceState{
		Host: "db1:5432", ReloadedAt: "1.5", ExceptionNames: []string{ServerException, "role:a", "role:b"},
		Defaults: AsyncDefaults{{Name: "database:c", EndTime: 101e6}, {Name: "role:a"}, {Name: "role:b"}},
	}
	parsed, err := ParseChunk(client.Record{Data: append(header, encoded...)})
	if err != nil || parsed.Kind != KindSourceState {
		t.Fatalf("the record parses as %+v with error %v", parsed, err)
	}
	if actual, err := parseSourceState(string(parsed.data)); err != nil || !reflect.DeepEqual(actual, state) {
		t.Errorf("the state is %+v with error %v, expected %+v", actual, err, state)
	}
}

func TestSourceStateFormatVersion6(t *testing.T) {
	const encoded = `{"host":"db1:5432","timeline":3,"is_pinned":true,"is_commit_retained":true,` +
		`"successors":[{"hosts":["db2:5432"],"started_at":"1.5","is_pinned":true}],"exceptions":["role:a"],` +
		`"defaults":[{"name":"role:a","role":7,"database":8,"start":1,"end":2}],"changes":[{"lsn":9,"xid":10,"time":11,"is_merged":true}]}`
	header, _ := hex.DecodeString("5047574c06071401" + "0807060504030201" + "03000000" + "0000000000000000" + "0000000000000000")
	state := SourceState{
		Host: "db1:5432", Timeline: 3, IsPinned: true, IsCommitRetained: true, ExceptionNames: []string{"role:a"},
		Successors: []Successor{{Hosts: []string{"db2:5432"}, StartedAt: "1.5", IsPinned: true}},
		Defaults:   AsyncDefaults{{Name: "role:a", RoleOID: 7, DatabaseOID: 8, StartTime: 1, EndTime: 2}},
		Changes:    []walformat.CatalogChange{{LSN: 9, TransactionID: 10, Time: 11, IsMerged: true}},
	}
	stored := (&Cursor{Database: testDatabase, Next: walformat.Position{Timeline: 3}, State: state.EncodeJSON()}).EncodeState()
	if actual, err := ParseChunk(client.Record{Data: stored}); err != nil || actual.Kind != KindSourceState || string(stored) != string(header)+encoded {
		t.Errorf("the record is %q, and parses as %+v with error %v", stored, actual, err)
	}
	if actual, err := parseSourceState(encoded); err != nil || !reflect.DeepEqual(actual, state) {
		t.Errorf("the state is %+v with error %v, expected %+v", actual, err, state)
	}
}

func TestCompressedWALFormatVersion4(t *testing.T) {
	const header = "5047574c04061400" + "0807060504030201" + "03000000" + "1000300001000000" + "0500000000000000"
	parse := func(text string) (Chunk, error) {
		stored, _ := hex.DecodeString(text)
		return ParseChunk(client.Record{Offset: 9, Data: stored})
	}
	expected := Chunk{Database: testDatabase, Position: walformat.Position{Timeline: 3, LSN: 0x1_0030_0010}, Kind: kindWAL, SectionOffset: 5, data: []byte("ababababab")}
	if actual, err := parse(header + "0a" + "046162" + "1102"); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("chunk is %+v with error %v, expected %+v", actual, err, expected)
	}
	pastSegment := hex.EncodeToString(s2.Encode(nil, make([]byte, testDatabase.SegmentBytes-0x0f)))
	for block, cause := range map[string]string{"": "does not decompress", "0a046162": "does not decompress", "818040": "expected at most 1048576", pastSegment: "invalid header"} {
		if _, err := parse(header + block); !errors.Is(err, walformat.ErrMismatch) || errors.Is(err, errStrayRecord) || !strings.Contains(err.Error(), cause) {
			t.Errorf("block %.20q gave error %v, expected a refusal with %q", block, err, cause)
		}
	}
}

func TestWALIsCompressedOnlyIfThatSavesSpace(t *testing.T) {
	random := make([]byte, 8192)
	_, _ = rand.Read(random)
	for name, test := range map[string]struct {
		wal      []byte
		expected kind
	}{
		"one byte": {[]byte{1}, kindWAL}, "random": {random, kindWAL}, "repeated": {bytes.Repeat(random, 2), kindCompressedWAL},
		"largest": {make([]byte, maxCompressedWALBytes), kindCompressedWAL}, "too large": {make([]byte, maxCompressedWALBytes+1), kindWAL},
	} {
		expected := Chunk{Database: walformat.Database{SegmentBytes: 16 << 20}, Kind: kindWAL, data: test.wal}
		stored := expected.appendCompressedTo(nil)
		if actual, err := ParseChunk(client.Record{Data: stored}); err != nil || kind(stored[5]) != test.expected || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: kind %d gave %d of %d bytes and error %v, expected kind %d", name, stored[5], len(actual.data), len(test.wal), err, test.expected)
		}
	}
}

func TestCursorStartsASectionAtEachSegment(t *testing.T) {
	c := Cursor{Database: testDatabase, Next: walformat.Position{Timeline: 2, LSN: 1<<20 - 2}, Offset: 10, SectionOffset: 4, IsInSection: true, HistoryFile: []byte("history")}
	var actual []Chunk
	for data := []byte("abcde"); len(data) > 0; {
		var buffer []byte
		var records [][]byte
		records, data = c.Advance(&buffer, data)
		for _, encoded := range records {
			parsed, err := ParseChunk(client.Record{Offset: client.Offset(10 + len(actual)), Data: encoded})
			if err != nil {
				t.Fatal(err)
			}
			actual = append(actual, parsed)
		}
	}
	expected := []Chunk{
		{testDatabase, walformat.Position{Timeline: 2, LSN: 1<<20 - 2}, kindWAL, 4, []byte("ab")},
		{testDatabase, walformat.Position{Timeline: 2, LSN: 1 << 20}, KindSection, 11, []byte("history")},
		{testDatabase, walformat.Position{Timeline: 2, LSN: 1 << 20}, kindWAL, 11, []byte("cde")},
	}
	if !reflect.DeepEqual(actual, expected) || c.Offset != 13 {
		t.Fatalf("chunks are %+v and the next offset is %d, expected %+v and 13", actual, c.Offset, expected)
	}
}

func TestHistory(t *testing.T) {
	const firstLine, secondLine = "1\t0/100\tno recovery target specified\n", "\n2\t0/300\tat restore point \"x\"\n"
	parsed, err := walformat.ParseHistory(4, []byte(firstLine+secondLine))
	if err != nil {
		t.Fatal(err)
	}
	expected := []walformat.Span{{Timeline: 1, Begin: 0x80, End: 0x100, Branch: 0, File: []byte{}}, {Timeline: 2, Begin: 0x100, End: 0x400, Branch: 0x100, File: []byte(firstLine)}}
	if actual := parsed.GetAncestry(1).ListSpans(0x80, 0x400); !reflect.DeepEqual(actual, expected) {
		t.Errorf("timeline 2 sees %v, expected %v", actual, expected)
	}
	parent, _ := walformat.ParseHistory(2, []byte(firstLine))
	namesake, _ := walformat.ParseHistory(2, []byte("1\t0/200\n"))
	if !parsed.DescendsFrom(parent) || parsed.DescendsFrom(namesake) || parent.DescendsFrom(parsed) {
		t.Error("timeline 4 must descend from its parent, and from no other timeline 2")
	}
	for _, invalid := range []string{"1\n", "x\t0/100\n", "4\t0/100\n", "2\t0/100\n1\t0/200\n"} {
		if _, err := walformat.ParseHistory(4, []byte(invalid)); !errors.Is(err, walformat.ErrMismatch) {
			t.Errorf("history %q gave error %v, expected ErrMismatch", invalid, err)
		}
	}
}

func TestHistoryWhoseSwitchPointsDescend(t *testing.T) {
	parsed, err := walformat.ParseHistory(5, []byte("1\t0/500\n2\t0/700\n3\t0/200\n4\t0/600\n"))
	if err != nil {
		t.Fatal(err)
	}
	for index, expected := range []string{"1 to 0/800", "1 to 0/500, 2 to 0/800", "1 to 0/500, 2 to 0/700, 3 to 0/800", "1 to 0/200, 4 to 0/800", "1 to 0/200, 4 to 0/600, 5 to 0/800"} {
		var parts []string
		for _, part := range parsed.GetAncestry(index).ListSpans(0, 0x800) {
			parts = append(parts, fmt.Sprint(part.Timeline, " to ", part.End))
		}
		if actual := strings.Join(parts, ", "); actual != expected {
			t.Errorf("timeline %d sees %q, expected %q", index+1, actual, expected)
		}
	}
}

func FuzzParseChunk(f *testing.F) {
	f.Add((&Chunk{Database: testDatabase, Position: walformat.Position{Timeline: 3}, Kind: KindSection, data: []byte("1\t0/100\n2\t0/200\n")}).appendTo(nil))
	f.Add((&Chunk{Database: testDatabase, Kind: kindWAL, data: make([]byte, 100)}).appendCompressedTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := ParseChunk(client.Record{Offset: 100, Data: data})
		if err != nil {
			return
		}
		if again, err := ParseChunk(client.Record{Offset: 100, Data: parsed.appendTo(nil)}); err != nil || !reflect.DeepEqual(again, parsed) {
			t.Fatalf("chunk %+v was encoded as %+v, with error %v", parsed, again, err)
		}
		if spans, err := walformat.ParseHistory(parsed.Timeline, parsed.data); err == nil && spans.Find(parsed.Timeline) != len(spans)-1 {
			t.Fatalf("history %v does not end with timeline %d", spans, parsed.Timeline)
		}
	})
}

var testDatabase = walformat.Database{SystemID: 0x0102030405060708, SegmentBytes: 1 << 20}
