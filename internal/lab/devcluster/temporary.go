package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/epochlog/epochlog/internal/storage/vfs"
)

const startTimeout = 2 * time.Minute

// GetDiskTemporaryDirectory returns $TMPDIR or, if that is memory-backed, /var/tmp.
func GetDiskTemporaryDirectory() string {
	if vfs.IsMemoryBacked(os.TempDir()) {
		return "/var/tmp"
	}
	return os.TempDir()
}

// RunTemporary starts a cluster in a new directory under options.Directory,
// waits until it is healthy, calls use, and deletes the cluster. After a
// failure it deletes only the data, and the error says where the logs are.
func RunTemporary(ctx context.Context, options Options, use func(*Cluster) error) (err error) {
	if options.Directory, err = os.MkdirTemp(options.Directory, "epochlog-"); err != nil {
		return err
	}
	cluster, err := Open(options)
	if err != nil {
		return errors.Join(err, os.RemoveAll(options.Directory))
	}
	starting, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if _, err = cluster.WaitUntilHealthy(starting); err == nil {
		err = use(cluster)
	}
	cluster.Close()
	if err == nil || ctx.Err() != nil {
		return errors.Join(err, os.RemoveAll(options.Directory))
	}
	err = fmt.Errorf("%w\nThe logs are in %s", err, cluster.GetLogPath("*"))
	for _, process := range cluster.ListProcesses() {
		err = errors.Join(err, os.RemoveAll(cluster.GetDataDirectory(process.Name)), os.RemoveAll(cluster.getImageDirectory(process.Name)))
	}
	return err
}
