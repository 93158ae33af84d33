package cli

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	seenClientsFileName      = "clients.json"
	seenClientsStoreInterval = 5 * time.Second
)

// persistSeenClients keeps the table across restarts, since a certificate that only a failover uses may not connect for months.
// The table is advisory and every process has one, so a failure stops nothing, and no exit waits for a write.
func persistSeenClients(ctx context.Context, seen *pki.SeenClients, dataDirectory string, logger *slog.Logger) {
	path := filepath.Join(dataDirectory, seenClientsFileName)
	var stored []pki.SeenCertificate
	content, err := vfs.ReadFile(vfs.OS, path)
	if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	if err == nil {
		seen.Merge(stored...)
	} else if !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("ignoring the stored list of clients' certificates", "path", path, "error", err)
	}
	storedRevision := seen.GetRevision()
	go func() {
		for wait.Sleep(ctx, seenClientsStoreInterval) == nil {
			revision := seen.GetRevision()
			if revision == storedRevision {
				continue
			}
			content, _ := json.Marshal(seen.List()) // Every field has an encoding.
			if err := vfs.WriteFileAtomic(vfs.OS, path, content); err != nil {
				logger.Debug("cannot store the list of clients' certificates", "path", path, "error", err)
			} else {
				storedRevision = revision
			}
		}
	}()
}
