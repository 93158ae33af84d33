package backup

import (
	"context"
	"strings"
	"time"

	"github.com/epochlog/epochlog/client"
)

// StartTestBackup stores the pin and, unless it is registered, the one part of a backup.
func (r *Repository) StartTestBackup(ctx context.Context, descriptor Descriptor, pinOffset client.Offset, content string) (*Backup, error) {
	b := r.newBackup(descriptor.StartedAt)
	descriptor.ID = b.ID
	b.Descriptor = descriptor
	if err := r.writePin(ctx, b, pinOffset); err != nil || b.IsRegistered() {
		return b, err
	}
	parts, err := r.newPartWriter(ctx, b, 1)
	if err != nil {
		return nil, err
	}
	return b, parts.finish(parts.addFile("PG_VERSION", int64(len(content)), strings.NewReader(content), nil, func() {}))
}

// FinishTestBackup stores the descriptor.
func (r *Repository) FinishTestBackup(ctx context.Context, b *Backup, finishedAt time.Time) error {
	a, err := r.OpenWAL(ctx)
	if err != nil {
		return err
	}
	return r.finishDescriptor(ctx, a, b, finishedAt)
}
