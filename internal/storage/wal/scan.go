package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"math"
	"path/filepath"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

const (
	scanWindowBytes = 1 << 20
	// Offsets of the two header fields that identify a batch among other bytes.
	headerPositionOffset = 24
	headerVersionOffset  = 48
)

// scanner reads one segment file sequentially, and finds the valid batches
// that follow invalid bytes. A missing file reads as an empty one.
type scanner struct {
	segment
	fs      vfs.FS
	path    string
	file    vfs.File
	pending patch
	// unreadableEnd is the end of the last block that read as zeros because of EIO.
	unreadableEnd ids.Position
	// fileEnd is the position of the end of the file.
	fileEnd     ids.Position
	window      []byte
	windowStart ids.Position
	// knownChecksum is that of the batch that ends at knownEnd, if the caller has set them.
	knownEnd      ids.Position
	knownChecksum record.Checksum
	// isSalvaging accepts any valid batch after damage whose end is unknown.
	isSalvaging bool
	// err is the first read error. Reads after it return nothing.
	err error
}

// withScanner calls use with a scanner of source, and returns any read error.
func withScanner(fileSystem vfs.FS, directory string, source segment, pending patch, use func(*scanner)) error {
	s := &scanner{
		segment: source, fs: fileSystem, path: filepath.Join(directory, source.formatName()),
		pending: pending.clip(source, 0, math.MaxInt64), fileEnd: source.start.Position,
	}
	var err error
	s.file, err = fileSystem.Open(s.path, vfs.ReadOnly)
	if errors.Is(err, fs.ErrNotExist) {
		use(s)
		return nil
	}
	if err != nil {
		return err
	}
	size, err := s.file.GetSize()
	if err == nil {
		s.fileEnd += ids.Position(max(size, s.pending.getEnd()))
		use(s)
	}
	return errors.Join(err, s.err, s.file.Close())
}

// scanSegment is withScanner for a segment of an open log.
func (l *Log) scanSegment(source segment, use func(*scanner)) error {
	return withScanner(l.fs, l.directory, source, l.copyPending(source, 0, math.MaxInt64), use)
}

// peek returns at least minBytes at position, or nil if the file ends sooner.
// The result is valid until the next call.
func (s *scanner) peek(position ids.Position, minBytes int) []byte {
	if s.err != nil || position > s.fileEnd || ids.Position(minBytes) > s.fileEnd-position {
		return nil
	}
	if position < s.windowStart || position+ids.Position(minBytes) > s.windowStart+ids.Position(len(s.window)) {
		length := max(minBytes, int(min(s.fileEnd-position, scanWindowBytes)))
		s.window, s.windowStart = slices.Grow(s.window[:0], length)[:length], position
		if s.err = s.fillWindow(); s.err != nil {
			return nil
		}
	}
	return s.window[position-s.windowStart:]
}

func (s *scanner) fillWindow() error {
	offset := s.getFileOffset(s.windowStart)
	var err error
	// One read of a large batch would queue all of it before a commit's flush.
	for start := 0; start < len(s.window) && err == nil; start += scanWindowBytes {
		err = vfs.ReadPadded(s.file, s.window[start:min(start+scanWindowBytes, len(s.window))], offset+int64(start))
	}
	if vfs.IsUnreadable(err) {
		var unreadableEnd int64
		unreadableEnd, err = vfs.SalvageRange(s.fs, s.path, s.window, offset)
		s.unreadableEnd = max(s.unreadableEnd, s.start.Position+ids.Position(unreadableEnd))
	}
	s.pending.applyTo(s.window, offset)
	return err
}

// readBatch returns the verified batch at position, if it ends by limit.
func (s *scanner) readBatch(position, limit ids.Position) (record.Batch, bool) {
	header, ok := s.readHeader(position)
	if !ok || ids.Position(header.Length) > limit-position ||
		position == s.start.Position && header.Start != s.start {
		return record.Batch{}, false
	}
	batch, err := record.Parse(s.peek(position, header.Length))
	return batch, err == nil && batch.Verify() == nil
}

// findHeader returns the first position in [from, limit) at which a header
// carries its own position, or limit.
func (s *scanner) findHeader(from, limit ids.Position) ids.Position {
	for from < limit {
		data := s.peek(from, record.HeaderSize)
		if data == nil {
			break
		}
		candidates := data[headerVersionOffset:][:len(data)-record.HeaderSize+1]
		skipped := bytes.IndexByte(candidates, record.FormatVersion)
		if skipped < 0 {
			from += ids.Position(len(candidates))
			continue
		}
		from += ids.Position(skipped)
		if ids.Position(binary.LittleEndian.Uint64(data[skipped+headerPositionOffset:])) == from {
			return min(from, limit)
		}
		from++
	}
	return limit
}

// findBatch returns the position of the first valid batch in [from, limit), or limit.
func (s *scanner) findBatch(from, limit ids.Position) ids.Position {
	for from = s.findHeader(from, limit); from < limit; from = s.findHeader(from+1, limit) {
		if _, ok := s.readBatch(from, limit); ok {
			break
		}
	}
	return from
}

// findDamageEnd returns the start of the first valid batch after the invalid one at from, or limit.
// A record may hold what looks like one, so the search skips each damaged batch whose end is known.
func (s *scanner) findDamageEnd(from, limit ids.Position) ids.Position {
	for {
		end, isKnown := s.findDamagedBatchEnd(from, limit)
		if !isKnown {
			return s.findChainedBatch(from+1, limit)
		}
		if _, isValid := s.readBatch(end, limit); isValid || end == limit {
			return end
		}
		from = end
	}
}

// findChainedBatch is findBatch for a batch from which the headers' checksum chain reaches limit. No record can
// hold one, because the checksum of the batch around it covers that record.
func (s *scanner) findChainedBatch(from, limit ids.Position) ids.Position {
	for {
		first := s.findBatch(from, limit)
		if first == limit || s.isSalvaging {
			return first
		}
		last, _ := s.readHeader(first)
		for last.End().Position < limit {
			next, ok := s.readHeader(last.End().Position)
			if !ok || next.PreviousChecksum != last.Checksum {
				break
			}
			last = next
		}
		if last.End().Position == limit && (s.knownEnd != limit || s.knownChecksum == last.Checksum) {
			return first
		}
		from = last.Start.Position + 1
	}
}

// findDamagedBatchEnd needs either the checksum or the length in the header at start to be intact.
func (s *scanner) findDamagedBatchEnd(start, limit ids.Position) (end ids.Position, isKnown bool) {
	encoded := s.peek(start, record.HeaderSize)
	if encoded == nil || !hasNonZeroByte(encoded[:headerPreviousChecksumOffset]) {
		return 0, false
	}
	checksum, length := record.Checksum(binary.LittleEndian.Uint32(encoded)), ids.Position(binary.LittleEndian.Uint32(encoded[headerLengthOffset:]))
	searchEnd := min(limit, start+record.MaxBatchBytes+1)
	for end = s.findHeader(start+1, searchEnd); end < searchEnd; end = s.findHeader(end+1, searchEnd) {
		if next, ok := s.readHeader(end); ok && next.PreviousChecksum == checksum {
			return end, true
		}
	}
	end = start + length
	_, hasNext := s.readHeader(end)
	return end, length >= record.HeaderSize && (end == limit || end < limit && hasNext)
}

// readHeader returns the unverified header at position, if it states that position.
func (s *scanner) readHeader(position ids.Position) (record.Header, bool) {
	header, err := record.ParseHeader(s.peek(position, record.HeaderSize))
	return header, err == nil && header.Start.Position == position
}

// scan visits the valid batches that end by limit, and returns where the log
// ends. Invalid bytes before durableEnd are damage; later ones end the log.
func (s *scanner) scan(durableEnd, limit ids.Position, visit func(record.Batch)) (end ids.Position, damage []Range) {
	var previous State
	isChained := false
	for end = s.start.Position; end < limit; {
		batch, ok := s.readBatch(end, limit)
		if ok && (!isChained || previous.checkSuccessor(batch.Header) == nil) {
			visit(batch)
			previous.advance(batch.Header)
			end, isChained = previous.End.Position, true
			continue
		}
		if end >= durableEnd {
			break
		}
		next := s.findDamageEnd(end, durableEnd)
		damage = append(damage, Range{end, next})
		end, isChained = next, false
	}
	return end, damage
}

// scanTail is scan for the last segment, whose end is unknown. Its first batch
// was durable before the file was renamed, so if that batch is invalid and
// valid ones follow, it is damaged whatever the manifest says.
func (s *scanner) scanTail(saved, limit ids.Position, visit func(record.Batch)) (end ids.Position, damage []Range) {
	if first := s.findBatch(s.start.Position, limit); first < limit {
		saved = max(saved, first)
	}
	return s.scan(saved, limit, visit)
}

// findStaleEnd returns the end of the last header at or after from, or from.
func (s *scanner) findStaleEnd(from ids.Position) ids.Position {
	staleEnd := from
	for from = s.findHeader(from, s.fileEnd); from < s.fileEnd; from = s.findHeader(from+1, s.fileEnd) {
		staleEnd = from + record.HeaderSize
	}
	return staleEnd
}
