package provision

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// The authority's directory has a record of each bundle that was written outside the cluster directory:
// external/NAME-HASH holds a copy of its tls/certificate.pem, and its path in the file "directory".
const (
	externalDirectoryName = "external"
	externalPathFileName  = "directory"
)

func (i *Issuer) recordExternalBundle(bundle Bundle, certificatePEM []byte) error {
	directory, err := filepath.Abs(bundle.Directory)
	if err != nil {
		return err
	}
	// A parent that does not exist yet is not the cluster directory.
	parent, _ := os.Stat(filepath.Dir(directory))
	if clusterDirectory, err := os.Stat(i.GetBundleDirectory(".")); err != nil || os.SameFile(parent, clusterDirectory) {
		return err
	}
	record := filepath.Join(i.context.AuthorityDirectory, externalDirectoryName, fmt.Sprintf("%s-%.8x", bundle.Name, sha256.Sum256([]byte(directory))))
	if err := writeFile(filepath.Join(record, externalPathFileName), []byte(directory)); err != nil {
		return err
	}
	return writeFile(getTLSFiles(record).Certificate, certificatePEM)
}

func (i *Issuer) listExternalBundles() (bundles []Bundle, err error) {
	parent := filepath.Join(i.context.AuthorityDirectory, externalDirectoryName)
	entries, err := os.ReadDir(parent)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		bundle, _, err := i.readBundle(filepath.Join(parent, entry.Name()))
		if errors.Is(err, fs.ErrNotExist) { // Writing the record was interrupted.
			continue
		}
		directory, pathErr := os.ReadFile(filepath.Join(parent, entry.Name(), externalPathFileName))
		if err = errors.Join(err, pathErr); err != nil {
			return nil, err
		}
		bundle.Directory = string(directory)
		bundles = append(bundles, bundle)
	}
	return bundles, err
}

// ListBundlesNamed returns the bundles of name that can be read, in the cluster directory or written elsewhere.
func (i *Issuer) ListBundlesNamed(name string) []Bundle {
	bundles, _ := i.listExternalBundles() // ListBundles reports a damaged record.
	bundles = slices.DeleteFunc(bundles, func(bundle Bundle) bool { return bundle.Name != name })
	if own, _, err := i.readBundle(i.GetBundleDirectory(name)); err == nil {
		bundles = append(bundles, own)
	}
	return bundles
}

// FindBundleDirectories returns the bundle called name in the cluster directory, and those that still are where they were written.
func (i *Issuer) FindBundleDirectories(name string) (directories []string, err error) {
	if isPresent(i.GetBundleDirectory(name)) {
		directories = append(directories, i.GetBundleDirectory(name))
	}
	external, err := i.listExternalBundles()
	for _, recorded := range external {
		if found, _, err := i.readBundle(recorded.Directory); err == nil && recorded.Name == name && found.Name == name {
			directories = append(directories, recorded.Directory)
		}
	}
	if err == nil && len(directories) == 0 {
		err = fmt.Errorf("no bundle of %s is in %s, or where `epochlog cert list` says that it was written; give the bundle's path", name, i.GetBundleDirectory("."))
	}
	return directories, err
}
