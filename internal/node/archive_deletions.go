package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/epochlog/epochlog/internal/backoff"
	"github.com/epochlog/epochlog/internal/storage/archive"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// Every node that deletes a replica of a deleted log records that in the log's archive, so that a restore leaves the log out.
// The metadata keeps the deletions that the store has yet to take.

const (
	archiveDeletionPrefix = "archive-deletion-"
	// maxArchiveDeletionAge ends the attempts of a node without access.
	maxArchiveDeletionAge = 7 * 24 * time.Hour
)

var archiveDeletionBackoff = backoff.Policy{Min: time.Second, Max: time.Minute}

type pendingArchiveDeletion struct {
	archive.Deletion
	QueuedAt time.Time `json:"queued_at"`
}

func (h *Host) queueArchiveDeletions(deletions []archive.Deletion) {
	if len(deletions) == 0 {
		return
	}
	changes := wal.MetadataValues{}
	for _, deletion := range deletions {
		encoded, _ := json.Marshal(pendingArchiveDeletion{deletion, time.Now()}) // The record has been encoded before.
		changes[fmt.Sprint(archiveDeletionPrefix, deletion.Log)] = encoded
	}
	_ = h.storage.Store.GetMetadata().Commit(changes) // A full disk needs the deletion, and the next commit includes these.
	select {
	case h.archive.deletionQueued <- struct{}{}:
	default:
	}
}

func (h *Host) runArchiveDeletions() {
	for delay := time.Duration(0); ; {
		var retry <-chan time.Time
		if err := h.recordArchiveDeletions(); err == nil {
			delay = 0
		} else {
			if delay == 0 {
				h.logger.Warn("cannot record the deletion of a log in its archive; retrying", "error", err)
			}
			delay = archiveDeletionBackoff.GetNextDelay(delay)
			retry = time.After(delay)
		}
		select {
		case <-h.lifetime.Done():
			return
		case <-h.archive.deletionQueued:
		case <-retry:
		}
	}
}

// recordArchiveDeletions returns an error if any remains.
func (h *Host) recordArchiveDeletions() (lastError error) {
	metadata, finished, failedURLs := h.storage.Store.GetMetadata(), wal.MetadataValues{}, map[string]bool{}
	for key, value := range metadata.ListValues(archiveDeletionPrefix) {
		var pending pendingArchiveDeletion
		if json.Unmarshal(value, &pending) != nil || failedURLs[pending.URL] {
			continue
		}
		store, err := h.archive.stores.Open(pending.URL)
		if err == nil {
			err = pending.Record(h.lifetime, store)
		}
		if err == nil || time.Since(pending.QueuedAt) > maxArchiveDeletionAge {
			finished[key] = nil
		} else {
			lastError, failedURLs[pending.URL] = err, !errors.Is(err, archive.ErrWrongStore) // That may concern one log.
		}
	}
	if len(finished) > 0 {
		_ = metadata.Commit(finished) // Recording one again changes nothing.
	}
	return lastError
}
