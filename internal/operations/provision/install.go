package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/archive"
)

// unfinishedCopyPath exists while Install copies a bundle's data. It is on the data's own file system.
const unfinishedCopyPath = DataDirectoryName + "/install-unfinished"

// Owner is the user that runs installed processes.
type Owner struct {
	UserID, GroupID int
}

// Installation is the result of Install.
type Installation struct {
	Name      string   `json:"name"`
	Role      pki.Role `json:"role"`
	Directory string   `json:"directory"`
	// Renewed is true if the process was installed already, so only its certificate changed.
	Renewed bool `json:"renewed"`
}

// Install copies the bundle of a node or witness to stateDirectory/NAME. If that process is
// installed already, it replaces only the tls directory, and adds the archive's settings if there are none. It never overwrites data.
func Install(bundleDirectory, stateDirectory string, owner Owner) (Installation, error) {
	process, err := config.LoadProcess(filepath.Join(bundleDirectory, ConfigFileName))
	if err != nil {
		return Installation{}, err
	}
	credentials, err := pki.Load(process.TLS)
	if err != nil {
		return Installation{}, err
	}
	result := Installation{Name: process.Name, Role: credentials.GetIdentity().Role, Directory: filepath.Join(stateDirectory, process.Name)}
	if !result.Role.IsServer() {
		return result, fmt.Errorf("certificate %s has role %s, expected node or witness", process.TLS.Certificate, result.Role)
	}
	// The configuration comes last, so that an interrupted installation is repeated in full.
	entries := []string{tlsDirectoryName, DataDirectoryName, ConfigFileName}
	switch installed, err := config.LoadProcess(filepath.Join(result.Directory, ConfigFileName)); {
	case errors.Is(err, fs.ErrNotExist):
		if hasData(result.Directory, bundleDirectory) {
			entries = []string{tlsDirectoryName, ConfigFileName}
		}
	case err != nil:
		return result, err
	case installed.Cluster != process.Cluster || installed.Address != process.Address:
		return result, topology.Refuse("%s holds %s of cluster %s at %s, but the bundle is of cluster %s at %s; move that directory away, or correct its %s",
			result.Directory, installed.Name, installed.Cluster, installed.Address, process.Cluster, process.Address, ConfigFileName)
	default:
		entries, result.Renewed = entries[:1], true
	}
	// The installed keys may have been rotated since the bundle got its own.
	if isPresent(process.ArchiveSettingsPath) && (!result.Renewed || !isPresent(filepath.Join(result.Directory, config.ArchiveSettingsFileName))) {
		keyEntries, err := listKeyEntries(process.ArchiveSettingsPath, result.Directory)
		if err != nil {
			return result, err
		}
		entries = slices.Concat(keyEntries, []string{config.ArchiveSettingsFileName}, entries)
	}
	if err := errors.Join(os.MkdirAll(result.Directory, 0o700), os.Lchown(result.Directory, owner.UserID, owner.GroupID), syncDirectory(os.Open(stateDirectory))); err != nil {
		return result, err
	}
	return result, copyEntries(os.DirFS(bundleDirectory), entries, result.Directory, owner)
}

// listKeyEntries returns the entries of a bundle that hold its key_files. It omits those that directory has, so no key is overwritten.
func listKeyEntries(settingsPath, directory string) (entries []string, err error) {
	settings, err := archive.ReadSettings(settingsPath)
	for _, path := range settings.KeyFiles {
		top, _, _ := strings.Cut(filepath.ToSlash(filepath.Clean(path)), "/")
		if filepath.IsLocal(path) && isPresent(filepath.Join(filepath.Dir(settingsPath), path)) && !isPresent(filepath.Join(directory, top)) {
			entries = append(entries, top)
		}
	}
	return entries, err
}

func isPresent(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// hasData reports whether a copy of the bundle's data would overwrite that of a process. A freshly
// mounted file system may have entries of its own.
func hasData(directory, bundleDirectory string) bool {
	dataDirectory := filepath.Join(directory, DataDirectoryName)
	entries, _ := os.ReadDir(filepath.Join(bundleDirectory, DataDirectoryName)) // The copy reports an unreadable one.
	return !isPresent(filepath.Join(directory, unfinishedCopyPath)) && slices.ContainsFunc(entries, func(entry fs.DirEntry) bool {
		_, err := os.Lstat(filepath.Join(dataDirectory, entry.Name()))
		return !errors.Is(err, fs.ErrNotExist)
	})
}

// copyEntries writes through an os.Root, because the caller is root and the owner of the
// destination could have put symbolic links in it.
func copyEntries(source fs.FS, entries []string, directory string, owner Owner) error {
	destination, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer destination.Close()
	for _, top := range entries {
		if top == DataDirectoryName {
			err = copyData(source, destination, owner)
		} else {
			err = copyTree(source, destination, top, owner)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func copyData(source fs.FS, destination *os.Root, owner Owner) error {
	if err := errors.Join(destination.MkdirAll(unfinishedCopyPath, 0o700), syncDirectory(destination.Open(DataDirectoryName))); err != nil {
		return err
	}
	if err := copyTree(source, destination, DataDirectoryName, owner); err != nil {
		return err
	}
	return errors.Join(destination.Remove(unfinishedCopyPath), syncDirectory(destination.Open(DataDirectoryName)))
}

func copyTree(source fs.FS, destination *os.Root, top string, owner Owner) error {
	return fs.WalkDir(source, top, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case top == DataDirectoryName && errors.Is(err, fs.ErrNotExist):
			err = destination.MkdirAll(path, 0o700) // Some ways of copying drop an empty directory.
		case err != nil:
		case entry.IsDir():
			err = destination.MkdirAll(path, 0o700)
		default:
			err = copyFile(source, destination, path, owner)
		}
		if err != nil {
			return err
		}
		return errors.Join(destination.Lchown(path, owner.UserID, owner.GroupID), syncDirectory(destination.Open(filepath.Dir(path))))
	})
}

func copyFile(source fs.FS, destination *os.Root, path string, owner Owner) error {
	content, err := fs.ReadFile(source, path)
	if err != nil {
		return err
	}
	return replaceFile(destination, path, content, owner, 0o600)
}

// replaceFile is atomic. The caller syncs the directory.
func replaceFile(destination *os.Root, path string, content []byte, owner Owner, mode fs.FileMode) error {
	file, err := destination.OpenFile(path+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Chown(owner.UserID, owner.GroupID), file.Chmod(mode), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, destination.Remove(path+".tmp"))
	}
	return destination.Rename(path+".tmp", path)
}

func syncDirectory(directory *os.File, openError error) error {
	if openError != nil {
		return openError
	}
	return errors.Join(directory.Sync(), directory.Close())
}
