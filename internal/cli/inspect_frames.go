package cli

import (
	"bytes"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
)

// The sizes of that client, and of protocol version 1.
const (
	pieceBytes        = 1 << 20
	appendPrefixBytes = 53
	// maxPrecedingBytes bounds the earlier appends of a write, and maxPrecedingCount their number.
	maxPrecedingBytes = 256 << 10
	maxPrecedingCount = 31
)

// frameSignatures has the start of GetBounds, Locate and Release. A Locate's first byte varies.
var frameSignatures = []struct {
	index int
	text  []byte
}{{0, []byte("\x00\x00\x00\x00\x09")}, {1, []byte("\x00\x00\x00\x07{")}, {0, []byte("\x10\x00\x00\x00\x18")}}

// suspectAppend is an append that has a frame's signature where a piece can have ended.
type suspectAppend struct {
	Offset      ids.Offset `json:"offset"`
	RecordCount int        `json:"count"`
}

// frameScanner finds the appends that the Go client of commit c337096ee795 corrupted.
//
// That client sent a large write in pieces of 1 MiB, and another goroutine could send a frame
// between two pieces. The primary stored that frame as part of the payload, and lost as many
// bytes from the payload's end. A frame is only five bytes, so the search is limited to the
// indexes at which a piece can have ended. They follow from the sizes of the producer's
// preceding appends, which may have shared the write.
type frameScanner struct {
	suspects []suspectAppend
	// frameSizes holds the sizes of each producer's latest appends, oldest first.
	frameSizes map[ids.ProducerID][]int
}

// scanBatch adds the batch's suspect appends to suspects.
func (s *frameScanner) scanBatch(batch record.Batch) error {
	if s.frameSizes == nil {
		s.frameSizes = map[ids.ProducerID][]int{}
	}
	offset := batch.Start.Offset
	for entry, err := range batch.Entries() {
		if err != nil {
			return err
		}
		if entry.IsConsumerPiece() {
			continue
		}
		sizes := s.frameSizes[entry.Producer]
		if hasEmbeddedFrame(&entry, sizes) {
			s.suspects = append(s.suspects, suspectAppend{Offset: offset, RecordCount: entry.RecordCount})
		}
		sizes = slices.Delete(sizes, 0, max(0, len(sizes)-maxPrecedingCount))
		s.frameSizes[entry.Producer] = append(sizes, appendPrefixBytes+len(entry.Payload))
		offset += ids.Offset(entry.RecordCount)
	}
	return nil
}

func hasEmbeddedFrame(entry *record.Entry, precedingSizes []int) bool {
	precedingBytes := 0
	for count := 0; count <= entry.UnresolvedCount && precedingBytes < maxPrecedingBytes; count++ {
		if hasFrameAfter(entry.Payload, precedingBytes) {
			return true
		}
		if count == entry.UnresolvedCount {
			break
		}
		if count < len(precedingSizes) {
			precedingBytes += precedingSizes[len(precedingSizes)-1-count]
			continue
		}
		// The preceding append has been released, so it may have had any size.
		for ; precedingBytes < maxPrecedingBytes && len(entry.Payload) > pieceBytes/2; precedingBytes++ {
			if hasFrameAfter(entry.Payload, precedingBytes) {
				return true
			}
		}
		break
	}
	return false
}

// hasFrameAfter examines the ends of the pieces of a write that had precedingBytes before the append.
func hasFrameAfter(payload []byte, precedingBytes int) bool {
	for index := pieceBytes - precedingBytes - appendPrefixBytes; index < len(payload); index += pieceBytes {
		for _, signature := range frameSignatures {
			// The end of the payload may cut the frame short.
			rest := payload[min(index+signature.index, len(payload)):]
			if len(rest) > 0 && bytes.HasPrefix(signature.text, rest[:min(len(rest), len(signature.text))]) {
				return true
			}
		}
	}
	return false
}
