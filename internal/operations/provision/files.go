package provision

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

const (
	tlsDirectoryName       = "tls"
	authorityFileName      = "authority.pem"
	certificateFileName    = "certificate.pem"
	keyFileName            = "key.pem"
	signingRequestFileName = "request.csr"
)

// reservedNames are the entries of a cluster directory that Init writes besides the bundles.
var reservedNames = []string{authorityDirectoryName, AdminName, ContextFileName}

// ValidateBundleName checks that name can be that of a bundle in a cluster directory.
func ValidateBundleName(name string) error {
	if slices.Contains(reservedNames, name) {
		return fmt.Errorf("the name %q is reserved; choose one other than %q", name, reservedNames)
	}
	return topology.ValidateName("name", name)
}

func getTLSFiles(bundleDirectory string) pki.Files {
	directory := filepath.Join(bundleDirectory, tlsDirectoryName)
	return pki.Files{
		Authority:   filepath.Join(directory, authorityFileName),
		Certificate: filepath.Join(directory, certificateFileName),
		Key:         filepath.Join(directory, keyFileName),
	}
}

// WriteContext atomically replaces the context file at path.
func WriteContext(path string, context *config.Context) error {
	content, err := context.Encode(path)
	if err != nil {
		return err
	}
	return writeFile(path, content)
}

// WriteProcess atomically replaces the configuration file at path.
func WriteProcess(path string, process *config.Process) error {
	content, err := process.Encode(path)
	if err != nil {
		return err
	}
	return writeFile(path, content)
}

// writeFile keeps the owner and mode of a file that it replaces, since another user's program may read it.
func writeFile(path string, content []byte) error {
	if previous, err := os.Stat(path); err == nil {
		return rewriteFile(path, content, previous)
	}
	if err := vfs.OS.MkdirAll(filepath.Dir(path)); err != nil {
		return err
	}
	return vfs.WriteFileAtomic(vfs.OS, path, content)
}

func rewriteFile(path string, content []byte, previous fs.FileInfo) error {
	directory, err := os.OpenRoot(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	status, mode := previous.Sys().(*syscall.Stat_t), previous.Mode().Perm()
	if filepath.Base(path) == keyFileName {
		mode &^= 0o007 // A new key is never open to every user.
	}
	if err := replaceFile(directory, filepath.Base(path), content, Owner{UserID: int(status.Uid), GroupID: int(status.Gid)}, mode); err != nil {
		return fmt.Errorf("replace %s, keeping its owner %d and group %d: %w", path, status.Uid, status.Gid, err)
	}
	return syncDirectory(directory.Open("."))
}
