package node

import (
	"io"
	"slices"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/archive"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

const (
	// backlogAge is the age from which log that is not archived is no longer just a burst of writes.
	backlogAge = 10 * time.Second
	// maxBacklogCredit covers what is appended during the longest wait for a grant.
	maxBacklogCredit = 16 * archive.ReadBytes
)

// archiveSource gives the uploader the bandwidth of the log's disk that commits leave.
//
// A backlog must not grow, or it ends in refused writes. So the uploader of old log needs no grant
// for as many bytes as are appended meanwhile. It has one small request in flight.
// See journal/archive.md.
type archiveSource struct {
	*wal.Log
	host *Host

	mutex      sync.Mutex
	hasBacklog bool
	// The log up to readCredited and writeCredited has paid for reads and writes.
	readCredited, writeCredited ids.Position
}

func (s *archiveSource) Read(buffer []byte, from, to ids.Position, maxBytes int) (result []byte, err error) {
	isCached := s.IsCached(from)
	if isCached || !s.host.bandwidth.Disk.HasCommits() {
		result, err = s.Log.Read(buffer, from, to, maxBytes)
	} else if err = s.acquire(&s.readCredited, maxBytes); err == nil {
		result, err = s.ReadPaced(buffer, from, to, maxBytes, record.MaxBatchBytes)
	}
	if err != nil {
		return nil, err
	}
	first, parseError := record.ParseHeader(result[len(buffer):])
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasBacklog = !isCached && parseError == nil && time.Since(time.Unix(0, first.UnixNano)) > backlogAge
	return result, nil
}

func (s *archiveSource) acquire(credited *ids.Position, byteCount int) error {
	end := s.GetState().End.Position
	s.mutex.Lock()
	next := min(max(*credited, end-min(end, maxBacklogCredit)), end) + ids.Position(byteCount)
	hasCredit := s.hasBacklog && next <= end
	if hasCredit {
		*credited = next
	}
	s.mutex.Unlock()
	if hasCredit {
		s.host.bandwidth.Disk.Charge(byteCount)
		return nil
	}
	return s.host.bandwidth.Disk.Acquire(s.host.lifetime, traffic.ClassArchive, byteCount)
}

// archiveWriter writes to a file on the log's own disk.
type archiveWriter struct {
	source *archiveSource
	output io.Writer
}

func (w archiveWriter) Write(data []byte) (writtenBytes int, err error) {
	for piece := range slices.Chunk(data, archive.ReadBytes) {
		if err := w.source.acquire(&w.source.writeCredited, len(piece)); err != nil {
			return writtenBytes, err
		}
		byteCount, err := w.output.Write(piece)
		if writtenBytes += byteCount; err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}
