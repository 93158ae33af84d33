package node

import (
	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// archiveSource gives the uploader the bandwidth of the log's disk that commits leave.
type archiveSource struct {
	*wal.Log
	host *Host
}

func (s *archiveSource) Read(buffer []byte, from, to ids.Position, maxBytes int) ([]byte, error) {
	disk := s.host.bandwidth.Disk
	if s.IsCached(from) || !disk.HasCommits() {
		return s.Log.Read(buffer, from, to, maxBytes)
	}
	if err := disk.Acquire(s.host.lifetime, traffic.ClassArchive, maxBytes); err != nil {
		return nil, err
	}
	return s.ReadPaced(buffer, from, to, maxBytes, record.MaxBatchBytes)
}
