package provision

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"syscall"
	"time"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/wait"
)

const lockPollInterval = 20 * time.Millisecond

// lockAuthority calls run while no other process writes to the cluster directory of clientContext. It waits for that until ctx ends.
func lockAuthority(ctx context.Context, clientContext *config.Context, run func() error) error {
	if clientContext.AuthorityDirectory == "" {
		return ErrNoAuthority
	}
	for {
		lock, err := vfs.OS.Lock(filepath.Join(clientContext.AuthorityDirectory, "lock"))
		switch {
		case err == nil:
			defer lock.Close()
			return run()
		case errors.Is(err, fs.ErrNotExist), errors.Is(err, fs.ErrPermission), errors.Is(err, syscall.EROFS):
			return run() // It cannot change the authority either, and reports that itself if it has to.
		case !errors.Is(err, vfs.ErrLocked) || wait.Sleep(ctx, lockPollInterval) != nil:
			return fmt.Errorf("lock %s: %w", clientContext.AuthorityDirectory, err)
		}
	}
}

// UseIssuer is OpenIssuer for a caller that writes. The authority stays as the Issuer has read it until use returns.
func UseIssuer(ctx context.Context, clientContext *config.Context, use func(*Issuer) error) error {
	return lockAuthority(ctx, clientContext, func() error {
		issuer, err := OpenIssuer(clientContext)
		if err != nil {
			return err
		}
		return use(issuer)
	})
}
