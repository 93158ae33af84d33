package provision

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// ErrNoAuthority reports a context that does not lead to a cluster directory.
var ErrNoAuthority = errors.New("the authority is not available: use the context.toml that `epochlog init` wrote, beside its authority directory")

// Bundle describes the files of one identity.
type Bundle struct {
	Name      string   `json:"name"`
	Role      pki.Role `json:"role"`
	Directory string   `json:"directory"`
	// Path is its configuration or context file.
	Path string `json:"path,omitempty"`
	// Serial and NotAfter describe its certificate, unless that awaits an external authority.
	Serial   string    `json:"serial,omitempty"`
	NotAfter time.Time `json:"not_after,omitzero"`
	// ReplacedSerial is that of the certificate that a renewal replaced.
	ReplacedSerial string `json:"replaced_serial,omitempty"`
	// SigningRequest is the file for an external authority to sign. The certificate belongs
	// beside it, as certificate.pem.
	SigningRequest string `json:"signing_request,omitempty"`

	isRevoked bool
	issuedAt  time.Time
	// supersedes, generation and authority are those of pki.Identity.
	supersedes time.Time
	generation uint64
	authority  string
}

// IsRevoked reports whether Issuer.Revocations covered the certificate when it was read.
func (b Bundle) IsRevoked() bool { return b.isRevoked }

// Issuer writes bundles for an existing cluster.
type Issuer struct {
	// Validity is the lifetime of the certificates, or zero for pki.DefaultValidity.
	Validity time.Duration
	// KeepsCertificates makes AddProcess keep a certificate that already covers the hosts. Set it
	// when repeating a change: the bundle may be deployed, and must match what is in use.
	KeepsCertificates bool
	// Revocations names the certificates that are replaced even so. A new certificate supersedes those of its name.
	Revocations []topology.Revocation
	// HasCurrentRevocations says that a witness majority reported Revocations.
	HasCurrentRevocations bool
	// Cluster, if it is known, is the record that has Revocations.
	Cluster *topology.Cluster

	context *config.Context
	// rootsPEM holds the roots that a new bundle trusts.
	rootsPEM []byte
	// authority is nil if it is external.
	authority *pki.Authority
	// next is nil, and step is RotationNone, outside a rotation.
	next *pki.Authority
	step RotationStep
}

// OpenIssuer reads the authority that context names, or returns ErrNoAuthority.
func OpenIssuer(context *config.Context) (*Issuer, error) {
	if context.AuthorityDirectory == "" {
		return nil, ErrNoAuthority
	}
	rootsPEM, err := os.ReadFile(filepath.Join(context.AuthorityDirectory, certificateFileName))
	if err != nil {
		return nil, fmt.Errorf("%w (%w)", ErrNoAuthority, err)
	}
	// After a move to another authority, only the bundles say which roots the cluster trusts. `init` and a repair have none yet.
	issuer := &Issuer{context: context, rootsPEM: rootsPEM}
	trustedPEM, _ := os.ReadFile(context.TLS.Authority)
	if _, err := pki.ParseCertificates(trustedPEM); err == nil {
		issuer.rootsPEM = trustedPEM
	}
	if err := issuer.loadNextAuthority(); err != nil {
		return nil, fmt.Errorf("authority %s: %w", issuer.getNextPath(), err)
	} else if issuer.step == RotationSign { // An interrupted RotationFinish may have replaced only one of the old files.
		return issuer, nil
	}
	keyPEM, err := pki.ReadKeyFile(filepath.Join(context.AuthorityDirectory, keyFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return issuer, nil
	}
	if err == nil {
		issuer.authority, err = pki.ParseAuthority(context.Cluster, rootsPEM, keyPEM)
	}
	if err != nil {
		return nil, fmt.Errorf("authority %s: %w", context.AuthorityDirectory, err)
	}
	return issuer, nil
}

// CanSign reports whether the issuer has the authority's key, and so writes certificates.
func (i *Issuer) CanSign() bool { return i.authority != nil }

// GetBundleDirectory returns the directory of the named bundle in the cluster directory.
func (i *Issuer) GetBundleDirectory(name string) string {
	return filepath.Join(filepath.Dir(i.context.AuthorityDirectory), name)
}

// GetNextIssueTime returns the current time or, if a bundle of name was issued by a clock that was ahead, the first time after that.
func (i *Issuer) GetNextIssueTime(name string) time.Time {
	next := time.Now()
	for _, previous := range i.ListBundlesNamed(name) {
		if !previous.issuedAt.Before(next) {
			next = previous.issuedAt.Add(time.Microsecond)
		}
	}
	return next
}

// findLatestRevocation returns the latest IssuedBefore and Generation for request.Name in Revocations and the context, or zeros.
// If those may be outdated, it includes what request and the earlier certificates of that name supersede.
func (i *Issuer) findLatestRevocation(request pki.Request) (issuedBefore time.Time, generation uint64) {
	bounds := []time.Time{{}}
	for _, revocation := range slices.Concat(i.Revocations, i.context.Revocations) {
		if revocation.Name == request.Name {
			bounds, generation = append(bounds, revocation.IssuedBefore), max(generation, revocation.Generation)
		}
	}
	if !i.HasCurrentRevocations {
		bounds, generation = append(bounds, request.Supersedes), max(generation, request.Generation)
		for _, previous := range i.ListBundlesNamed(request.Name) {
			bounds, generation = append(bounds, previous.supersedes), max(generation, previous.generation)
		}
	}
	return slices.MaxFunc(bounds, time.Time.Compare), generation
}

// CheckProcess returns the error that AddProcess would, as far as that is known without writing.
func (i *Issuer) CheckProcess(role pki.Role, node config.Node) error {
	if err := cmp.Or(ValidateBundleName(node.Name), topology.ValidateAddress(node.Address)); err != nil {
		return err
	}
	directory := i.GetBundleDirectory(node.Name)
	previous, _, err := i.readBundle(directory)
	if err == nil && previous.Role != role {
		return topology.Refuse("%s is the bundle of a %s, not a %s; move it or choose another name", directory, previous.Role, role)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// A client that awaits an external authority has no certificate yet.
	if _, err := os.Stat(filepath.Join(directory, ContextFileName)); err == nil {
		return topology.Refuse("%s is the bundle of a client, not a %s; move it or choose another name", directory, role)
	}
	if _, err := i.buildProcess(filepath.Join(directory, ConfigFileName), node); err != nil {
		return err
	}
	if i.CanSign() {
		if _, _, err := i.issueBundle(pki.Request{Role: role, Name: node.Name}); err != nil {
			return err
		}
	}
	if err = unix.Access(directory, unix.W_OK); errors.Is(err, fs.ErrNotExist) {
		err = unix.Access(filepath.Dir(directory), unix.W_OK)
	}
	if err != nil {
		return fmt.Errorf("write to %s: %w", directory, err)
	}
	return nil
}

// AddProcess writes the bundle of a node or witness, which first contacts the given witnesses.
// Repeating it is safe: an existing bundle keeps its data and its other settings, and gets the
// new site, address and witnesses, and a new certificate.
func (i *Issuer) AddProcess(role pki.Role, node config.Node, witnesses []wire.Endpoint) (Bundle, error) {
	if err := i.CheckProcess(role, node); err != nil {
		return Bundle{}, err
	}
	directory := i.GetBundleDirectory(node.Name)
	previous, previousHosts, err := i.readBundle(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Bundle{}, err
	}
	host, _, _ := net.SplitHostPort(node.Address) // Validated above.
	addedHosts := slices.DeleteFunc(append([]string{host}, node.Hosts...), func(host string) bool { return slices.Contains(previousHosts, host) })

	path := filepath.Join(directory, ConfigFileName)
	process, err := i.buildProcess(path, node)
	if err != nil {
		return Bundle{}, err
	}
	process.Witnesses = witnesses
	bundle := previous
	if !i.KeepsCertificates || previous.isRevoked || len(addedHosts) > 0 {
		if bundle, err = i.writeCredentials(directory, pki.Request{Role: role, Name: node.Name, Hosts: append(previousHosts, addedHosts...)}); err != nil {
			return Bundle{}, err
		}
	}
	bundle.Path = path
	return bundle, errors.Join(vfs.OS.MkdirAll(filepath.Join(directory, DataDirectoryName)), WriteProcess(path, process))
}

// buildProcess applies the fields that node sets to the file at path, or to the defaults.
func (i *Issuer) buildProcess(path string, node config.Node) (*config.Process, error) {
	process, err := config.LoadProcess(path)
	if errors.Is(err, fs.ErrNotExist) {
		directory := filepath.Dir(path)
		process = &config.Process{DataDirectory: filepath.Join(directory, DataDirectoryName), TLS: getTLSFiles(directory)}
	} else if err != nil {
		return nil, err
	}
	if node.ListenAddress != "" || process.Address != node.Address {
		process.ListenAddress = node.ListenAddress
	}
	process.Cluster, process.Name, process.Site, process.Address = i.context.Cluster, node.Name, node.Site, node.Address
	process.HealthAddress = cmp.Or(node.HealthAddress, process.HealthAddress)
	process.Proxy = cmp.Or(node.Proxy, process.Proxy)
	process.CacheBytes = cmp.Or(node.CacheBytes, process.CacheBytes)
	process.ReserveBytes = cmp.Or(node.ReserveBytes, process.ReserveBytes)
	process.MaxConnections = cmp.Or(node.MaxConnections, process.MaxConnections)
	process.NeverPolls = node.NeverPolls || process.NeverPolls
	return process, nil
}

// AddClient writes a client's bundle to directory, which must be absent or empty. Its context
// has the addresses of the issuer's, and does not name the authority.
func (i *Issuer) AddClient(role pki.Role, name, directory string, hosts ...string) (Bundle, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return Bundle{}, err
	}
	if entries, _ := os.ReadDir(directory); len(entries) > 0 { // Other errors recur in the first write.
		return Bundle{}, topology.Refuse("%s is not empty; renew its certificate with `epochlog cert renew`, or choose another output directory", directory)
	}
	bundle, err := i.writeCredentials(directory, pki.Request{Role: role, Name: name, Hosts: hosts})
	if err != nil {
		return Bundle{}, err
	}
	context := *i.context
	context.AuthorityDirectory, context.TLS = "", getTLSFiles(directory)
	bundle.Path = filepath.Join(directory, ContextFileName)
	return bundle, WriteContext(bundle.Path, &context)
}

// IssueCredentials returns credentials that exist only in memory. It requires CanSign.
func (i *Issuer) IssueCredentials(request pki.Request) (*pki.Credentials, error) {
	request.IsTemporary = true
	_, credentials, err := i.issueBundle(request)
	return credentials, err
}

// issueBundle refuses to return a certificate that the context's own roots do not verify.
func (i *Issuer) issueBundle(request pki.Request) (pki.Bundle, *pki.Credentials, error) {
	if i.step == RotationTrust {
		request.NextAuthority = i.next.GetID()
	}
	issued, err := i.authority.Issue(request)
	if err != nil {
		return pki.Bundle{}, nil, err
	}
	issued.Authority = i.rootsPEM
	credentials, err := pki.NewCredentials(issued)
	if err != nil {
		return pki.Bundle{}, nil, i.RefuseAuthority(fmt.Sprintf("%s does not verify them (%v)", i.context.TLS.Authority, err))
	}
	return issued, credentials, nil
}

// RefuseAuthority returns the *topology.RefusalError for an authority that the cluster no longer trusts, as evidence shows.
func (i *Issuer) RefuseAuthority(evidence string) error {
	return topology.Refuse("the cluster would not accept certificates of the authority in %s: %s. If it has moved to another authority, "+
		"put that root in %s and delete %s; this command then writes a signing request",
		i.context.AuthorityDirectory, evidence, i.context.TLS.Authority, filepath.Join(i.context.AuthorityDirectory, keyFileName))
}

// HasSeveralRoots reports whether the context trusts more than one root, as during a move to another authority.
func (i *Issuer) HasSeveralRoots() bool {
	roots, _ := pki.ParseCertificates(i.rootsPEM) // An invalid file has none.
	return len(roots) > 1
}

// Renew replaces the key and certificate of the bundle in directory, expired or not. The new
// certificate has the same identity and hosts, and any in extraHosts. For an external
// authority, it writes a signing request, and only in place of a revoked certificate.
func (i *Issuer) Renew(directory string, extraHosts []string) (Bundle, error) {
	previous, hosts, err := i.readBundle(directory)
	if i.authority == nil && !previous.isRevoked {
		return Bundle{}, fmt.Errorf("%s has no %s: have the external authority sign %s again, and replace %s beside it",
			i.context.AuthorityDirectory, keyFileName, filepath.Join(directory, tlsDirectoryName, signingRequestFileName), certificateFileName)
	}
	if err != nil {
		return Bundle{}, err
	}
	bundle, err := i.writeCredentials(directory, pki.Request{
		Role: previous.Role, Name: previous.Name, Hosts: append(hosts, extraHosts...),
		Supersedes: previous.supersedes, Generation: previous.generation,
	})
	bundle.ReplacedSerial = previous.Serial
	return bundle, err
}

// ListBundles returns the bundles in the cluster directory that have a certificate, and then those written elsewhere.
func (i *Issuer) ListBundles() ([]Bundle, error) {
	names, err := vfs.OS.List(i.GetBundleDirectory("."))
	if err != nil {
		return nil, err
	}
	bundles := []Bundle{}
	for _, name := range names {
		bundle, _, err := i.readBundle(i.GetBundleDirectory(name))
		if err == nil {
			bundles = append(bundles, bundle)
		} else if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) {
			return nil, err
		}
	}
	external, err := i.listExternalBundles()
	return append(bundles, external...), err
}

// readBundle describes the certificate in a bundle of this cluster, and lists its hosts.
func (i *Issuer) readBundle(directory string) (bundle Bundle, hosts []string, err error) {
	path := getTLSFiles(directory).Certificate
	content, err := os.ReadFile(path)
	if err != nil {
		return Bundle{}, nil, err
	}
	chain, identity, err := pki.ParseChain(content)
	if err != nil {
		return Bundle{}, nil, fmt.Errorf("%s: %w", path, err)
	}
	if identity.Cluster != i.context.Cluster {
		return Bundle{}, nil, fmt.Errorf("%s belongs to cluster %q, but the authority to cluster %q", path, identity.Cluster, i.context.Cluster)
	}
	roots, err := pki.ParseCertificates(i.rootsPEM)
	if err != nil {
		return Bundle{}, nil, fmt.Errorf("authority %s: %w", i.context.AuthorityDirectory, err)
	}
	hosts = chain[0].DNSNames
	for _, address := range chain[0].IPAddresses {
		hosts = append(hosts, address.String())
	}
	return Bundle{
		Name: identity.Name, Role: identity.Role, Directory: directory, Serial: identity.Serial, NotAfter: pki.FindExpiry(chain, roots),
		isRevoked: identity.IsRevoked(i.Revocations), issuedAt: identity.IssuedAt, supersedes: identity.Supersedes, generation: identity.Generation,
		authority: identity.Authority,
	}, hosts, nil
}

func (i *Issuer) writeCredentials(directory string, request pki.Request) (Bundle, error) {
	bundle, files := Bundle{Name: request.Name, Role: request.Role, Directory: directory}, getTLSFiles(directory)
	request.Supersedes, request.Generation = i.findLatestRevocation(request)
	if i.authority == nil {
		bundle.SigningRequest = filepath.Join(directory, tlsDirectoryName, signingRequestFileName)
		return bundle, i.writeSigningRequest(bundle.SigningRequest, files, request)
	}
	request.Validity, request.IssuedAt = i.Validity, i.GetNextIssueTime(request.Name)
	issued, _, err := i.issueBundle(request)
	if err != nil {
		return Bundle{}, err
	}
	_, identity, err := pki.ParseChain(issued.Certificate)
	bundle.Serial, bundle.NotAfter, bundle.issuedAt = identity.Serial, identity.NotAfter, identity.IssuedAt
	bundle.supersedes, bundle.generation, bundle.authority = identity.Supersedes, identity.Generation, identity.Authority
	if err == nil {
		err = i.recordExternalBundle(bundle, issued.Certificate)
	}
	// A running process that reads between these writes finds a mismatch, and reads again.
	return bundle, errors.Join(err, writeFile(files.Authority, i.rootsPEM), writeFile(files.Key, issued.Key), writeFile(files.Certificate, issued.Certificate))
}

// writeSigningRequest keeps an existing request and its key, which may be certified already, unless the name or that key's certificate was revoked since.
func (i *Issuer) writeSigningRequest(path string, files pki.Files, request pki.Request) error {
	existingPEM, _ := os.ReadFile(path)
	existing, _ := pki.ParseSigningRequest(existingPEM) // One that cannot be read supersedes nothing.
	latest := topology.Revocation{IssuedBefore: request.Supersedes, Generation: request.Generation}
	if _, err := os.Stat(files.Key); err == nil && !existing.IsOlderThan(latest) && !i.isKeyRevoked(files) {
		return nil
	}
	requestPEM, keyPEM, err := pki.CreateSigningRequest(i.context.Cluster, request)
	if err != nil {
		return err
	}
	return errors.Join(writeFile(files.Authority, i.rootsPEM), writeFile(path, requestPEM), writeFile(files.Key, keyPEM))
}

// isKeyRevoked reports whether the certificate in files is revoked, and is for the key beside it.
func (i *Issuer) isKeyRevoked(files pki.Files) bool {
	certificatePEM, _ := os.ReadFile(files.Certificate) // A missing file does not parse.
	keyPEM, _ := os.ReadFile(files.Key)
	_, identity, err := pki.ParseChain(certificatePEM)
	if err == nil {
		_, err = tls.X509KeyPair(certificatePEM, keyPEM)
	}
	return err == nil && identity.IsRevoked(i.Revocations)
}
