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
	bandwidth := s.host.bandwidth
	if s.IsCached(from) || !bandwidth.Disk.IsContended() {
		return s.Log.Read(buffer, from, to, maxBytes)
	}
	return s.ReadPaced(buffer, from, to, maxBytes, record.MaxBatchBytes, bandwidth.NewReadThrottle(s.host.lifetime, traffic.ClassArchive))
}
