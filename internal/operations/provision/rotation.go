package provision

import (
	"encoding/pem"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// During a rotation, the authority's directory has the next authority in a subdirectory, which
// appears and disappears by one rename. Once that has the marker, the next authority signs.
const (
	nextDirectoryName = "next"
	signsMarkerName   = "signs"
)

// RotationStep is a step of the replacement of the cluster's own authority. Each may be repeated.
type RotationStep string

// The steps, in order.
const (
	// RotationNone is the state outside a rotation.
	RotationNone RotationStep = ""
	// RotationTrust makes every bundle trust the next authority too.
	RotationTrust RotationStep = "trust"
	// RotationSign gives every bundle a certificate of the next authority.
	RotationSign RotationStep = "sign"
	// RotationFinish makes every bundle trust only that one, and deletes the old key.
	RotationFinish RotationStep = "finish"
)

func (i *Issuer) getNextPath(names ...string) string {
	return filepath.Join(append([]string{i.context.AuthorityDirectory, nextDirectoryName}, names...)...)
}

// loadNextAuthority does nothing outside a rotation.
func (i *Issuer) loadNextAuthority() error {
	certificatePEM, err := os.ReadFile(i.getNextPath(certificateFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	keyPEM, keyError := pki.ReadKeyFile(i.getNextPath(keyFileName))
	if err := errors.Join(err, keyError); err != nil {
		return err
	}
	if i.next, err = pki.ParseAuthority(i.context.Cluster, certificatePEM, keyPEM); err != nil {
		return err
	}
	i.rootsPEM, i.step = append(removeRoots(i.rootsPEM, certificatePEM), certificatePEM...), RotationTrust
	if isPresent(i.getNextPath(signsMarkerName)) {
		i.authority, i.step = i.next, RotationSign
	}
	return nil
}

// removeRoots returns the certificates of rootsPEM that removedPEM lacks.
func removeRoots(rootsPEM, removedPEM []byte) (remainingPEM []byte) {
	roots, _ := pki.ParseCertificates(rootsPEM) // An invalid file has none.
	removed, _ := pki.ParseCertificates(removedPEM)
	for _, root := range roots {
		if !slices.ContainsFunc(removed, root.Equal) {
			remainingPEM = append(remainingPEM, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Raw})...)
		}
	}
	return remainingPEM
}

// GetRotationStep returns the last step that was begun in the current rotation.
func (i *Issuer) GetRotationStep() RotationStep { return i.step }

// HasTakenStep reports whether certificate comes from a bundle that the last step has written.
func (i *Issuer) HasTakenStep(certificate pki.Identity) bool {
	return i.next != nil && (certificate.Authority == i.next.GetID() || i.step == RotationTrust && certificate.NextAuthority == i.next.GetID())
}

// IssueNextCredentials is IssueCredentials with the next authority. It requires a rotation.
func (i *Issuer) IssueNextCredentials(request pki.Request) (*pki.Credentials, error) {
	successor := *i
	successor.authority = i.next
	return successor.IssueCredentials(request)
}

// CreateNextAuthority begins RotationTrust. The caller then renews every bundle.
func (i *Issuer) CreateNextAuthority() error {
	if i.next != nil {
		return nil
	}
	authority, err := pki.NewAuthority(i.context.Cluster)
	if err != nil {
		return err
	}
	staging := i.getNextPath() + ".tmp"
	if err := writeAuthorityFiles(staging, authority); err != nil {
		return err
	}
	if err := os.Rename(staging, i.getNextPath()); err != nil {
		return err
	}
	return errors.Join(syncDirectory(os.Open(i.context.AuthorityDirectory)), i.loadNextAuthority())
}

// UseNextAuthority begins RotationSign. The caller then renews every bundle.
func (i *Issuer) UseNextAuthority() error {
	if err := writeFile(i.getNextPath(signsMarkerName), nil); err != nil {
		return err
	}
	return i.loadNextAuthority()
}

// RetireAuthority is RotationFinish, for the bundles in directories.
func (i *Issuer) RetireAuthority(directories []string) ([]Bundle, error) {
	retiredPEM, err := os.ReadFile(filepath.Join(i.context.AuthorityDirectory, certificateFileName))
	if err != nil {
		return nil, err
	}
	nextPEM, _, err := i.next.Encode()
	if err != nil {
		return nil, err
	}
	bundles := make([]Bundle, len(directories))
	for index, directory := range directories {
		if bundles[index], _, err = i.readBundle(directory); err != nil {
			return nil, err
		} else if bundles[index].authority != i.next.GetID() {
			return nil, topology.Refuse("%s has a certificate of the old authority; repeat `epochlog authority rotate sign`", directory)
		}
	}
	rootsPEM := removeRoots(i.rootsPEM, removeRoots(retiredPEM, nextPEM)) // After an interruption, both are the same.
	for _, directory := range directories {
		if err := writeFile(getTLSFiles(directory).Authority, rootsPEM); err != nil {
			return nil, err
		}
	}
	// New bundles take their roots from this file, which may belong to no bundle.
	if err := errors.Join(writeFile(i.context.TLS.Authority, rootsPEM), writeAuthorityFiles(i.context.AuthorityDirectory, i.next)); err != nil {
		return nil, err
	}
	finished := i.getNextPath() + ".tmp"
	if err := errors.Join(os.RemoveAll(finished), os.Rename(i.getNextPath(), finished)); err != nil {
		return nil, err
	}
	return bundles, errors.Join(os.RemoveAll(finished), syncDirectory(os.Open(i.context.AuthorityDirectory)))
}

// ListCurrentBundles returns the directory of every bundle that is still where it was written, unless it is revoked or its process
// has left Cluster. omitted says why each of the others is not among them.
func (i *Issuer) ListCurrentBundles() (directories, omitted []string, err error) {
	bundles, err := i.ListBundles()
	for _, listed := range bundles {
		switch found, _, readError := i.readBundle(listed.Directory); {
		case readError != nil || found.Name != listed.Name:
			omitted = append(omitted, listed.Name+" is no longer in "+listed.Directory)
		case found.isRevoked:
			omitted = append(omitted, listed.Name+" is revoked")
		case found.Role.IsServer() && !i.Cluster.HasProcess(found.Name, found.Role == pki.RoleWitness):
			omitted = append(omitted, listed.Name+" is not in the cluster")
		default:
			directories = append(directories, listed.Directory)
		}
	}
	return directories, omitted, err
}
