package restore

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// A drill's directory has a decrypted copy of the database. The drill locks a file beside it, so that the next one can tell that it was killed.
const drillStem, drillLockExtension = "epochlog-drill-", ".lock"

func getDrillDirectory(lock *os.File) string {
	return strings.TrimSuffix(lock.Name(), drillLockExtension)
}

func lockDrill(lock *os.File) error { return unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB) }

// createDrillDirectory returns the locked file of a new directory in parent.
func createDrillDirectory(parent string) (*os.File, error) {
	lock, err := os.CreateTemp(parent, drillStem+"*"+drillLockExtension)
	if err != nil {
		return nil, err
	}
	if err = lockDrill(lock); err == nil {
		err = os.Mkdir(getDrillDirectory(lock), 0o700)
	}
	if err != nil {
		return nil, errors.Join(err, os.Remove(lock.Name()), lock.Close())
	}
	return lock, nil
}

// removeDrillDirectory closes lock. It leaves that file if the directory remains.
func removeDrillDirectory(lock *os.File) error {
	err := os.RemoveAll(getDrillDirectory(lock))
	if err == nil {
		err = os.Remove(lock.Name())
	}
	return errors.Join(err, lock.Close())
}

// removeAbandonedDrills leaves those of other users, and whatever it cannot remove.
func removeAbandonedDrills(parent string) {
	entries, _ := os.ReadDir(parent)
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), drillStem) || !strings.HasSuffix(entry.Name(), drillLockExtension) || !entry.Type().IsRegular() {
			continue
		}
		lock, err := os.OpenFile(filepath.Join(parent, entry.Name()), os.O_RDWR|unix.O_NOFOLLOW, 0)
		if err != nil {
			continue
		}
		// The directory is created only under the lock, so a drill that is starting is not disturbed.
		var status unix.Stat_t
		if unix.Lstat(getDrillDirectory(lock), &status) == nil && int(status.Uid) == os.Geteuid() && lockDrill(lock) == nil {
			_ = removeDrillDirectory(lock)
		} else {
			_ = lock.Close()
		}
	}
}
