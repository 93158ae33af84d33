package deployment

import (
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/lab/testenv"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const createIssuingRoot = `openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -keyout issuing.key -out issuing.pem -subj /CN=Issuing`

const replaceCertificates = `
for tls in .epochlog/*/tls; do
	openssl x509 -x509toreq -in $tls/certificate.pem -signkey $tls/key.pem -copy_extensions copy -ext subjectAltName |
		openssl x509 -req -CA issuing.pem -CAkey issuing.key -days 20 -copy_extensions copy -out $tls/new.pem
	mv $tls/new.pem $tls/certificate.pem
	cp issuing.pem $tls/authority.pem
done`

func TestRetiredAuthorityIssuesNothing(t *testing.T) {
	t.Parallel()
	testenv.FindProgram(t, "openssl")
	w := newWorkspace(t)
	requireResult(t, w.runCommand("", "init", "topology.toml"), 0, "")
	// The servers have finished the move, and the admin still trusts both roots.
	w.runScript(createIssuingRoot + replaceCertificates + `
cat .epochlog/authority/certificate.pem >> .epochlog/admin/tls/authority.pem
cp -r .epochlog/main-1/tls main-1-tls`)
	w.startProcess("witness", "witness-1")
	w.startProcess("node", "main-1")
	requireResult(t, w.runCommand("record\n", "append"), 0, "0\n")
	for _, evidence := range []string{"handshake with a new certificate failed at main-1, witness-1", "does not verify them"} {
		for _, command := range []string{
			"cert issue --role reader reports", "cert renew main-1", "standby add main-2 --site main --address main-2.invalid:7400 --yes",
		} {
			requireResult(t, w.runCommand("", strings.Fields(command)...), 3, evidence)
		}
		w.runScript("diff -r main-1-tls .epochlog/main-1/tls; test ! -e .epochlog/reports; cp issuing.pem .epochlog/admin/tls/authority.pem")
	}

	require.NoError(t, os.Remove(filepath.Join(w.directory, ".epochlog/authority/key.pem")))
	requireResult(t, w.runCommand("", "cert", "issue", "--role", "reader", "reports"), 0, "request.csr")
	w.signRequest("reports")
	requireResult(t, w.runCommand("", "read", "--context", ".epochlog/reports/context.toml"), 0, "record\n")
}

func (w *workspace) signRequest(name string) {
	w.t.Helper()
	w.runScript("cd .epochlog/" + name + "/tls; " +
		"openssl x509 -req -in request.csr -CA ../../../issuing.pem -CAkey ../../../issuing.key -copy_extensions copy -out certificate.pem")
}

func TestRevokedNameOfAnExternalAuthorityNeedsANewSigningRequest(t *testing.T) {
	t.Parallel()
	testenv.FindProgram(t, "openssl")
	w := newWorkspace(t)
	w.runScript(createIssuingRoot)
	requireResult(t, w.runCommand("", "init", "topology.toml", "--external-authority", "issuing.pem"), 0, "request.csr")
	requireResult(t, w.runCommand("", "cert", "issue", "--role", "reader", "app"), 0, "request.csr")
	w.signRequests()
	w.startProcess("witness", "witness-1")
	w.startProcess("node", "main-1")
	requireResult(t, w.runCommand("record\n", "append"), 0, "0\n")
	read := func() clustertest.Result { return w.runCommand("", "read", "--context", ".epochlog/app/context.toml") }

	requireResult(t, w.runCommand("", "cert", "revoke", "app", "--yes", "--wait"), 0, "")
	w.runScript("sleep 1") // A certificate's validity starts at a whole second, which must follow the revocation.
	w.signRequest("app")
	requireResult(t, read(), 3, "is revoked")
	requireResult(t, w.runCommand("", "cert", "renew", "app"), 0, "request.csr")
	w.signRequest("app")
	requireResult(t, read(), 0, "record\n")
}

// The witness serves only HTTP, so the node adopts no configuration.
func TestEmptyNodeRefusesAWitnessThatItsSeedReportsAsRemoved(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t)
	requireResult(t, w.runCommand("", "init", "topology.toml"), 0, "")
	process, err := config.LoadProcess(filepath.Join(w.directory, ".epochlog/witness-1/config.toml"))
	require.NoError(t, err)
	credentials, err := pki.Load(process.TLS)
	require.NoError(t, err)
	policy := topology.NewPolicy(topology.HistoryWindow{UntilTrim: true})
	policy.SyncStandbys = 0
	members := []topology.Member{{Name: "main-1", Site: "main", Address: w.nodeAddress, SyncEligible: true}}
	configuration, err := topology.NewGenesis(process.Cluster, members,
		[]topology.Witness{{Name: process.Name, Site: "main", Address: process.Address}}, policy)
	require.NoError(t, err)
	configuration.RemovedWitnesses = []string{"former"}
	listener, err := net.Listen("tcp", process.Address)
	require.NoError(t, err)
	seed := &transport.Server{Credentials: credentials, Cluster: process.Cluster, Logger: slog.New(slog.DiscardHandler)}
	seed.HTTP = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(admin.ProcessStatus{Configuration: configuration})
	})
	served := make(chan error)
	go func() { served <- seed.Serve(t.Context(), listener) }()
	t.Cleanup(func() { require.NoError(t, <-served) })

	rootPEM, rootErr := os.ReadFile(filepath.Join(w.directory, ".epochlog/authority/certificate.pem"))
	keyPEM, keyErr := os.ReadFile(filepath.Join(w.directory, ".epochlog/authority/key.pem"))
	authority, err := pki.ParseAuthority(process.Cluster, rootPEM, keyPEM)
	require.NoError(t, errors.Join(rootErr, keyErr, err))
	bundle, err := authority.Issue(pki.Request{Role: pki.RoleWitness, Name: "former"})
	require.NoError(t, err)
	former, err := pki.NewCredentials(bundle)
	require.NoError(t, err)

	w.startProcess("node", "main-1")
	dialer := &transport.Dialer{Credentials: former, Cluster: process.Cluster}
	clustertest.WaitUntil(t, func() error {
		_, _, err := dialer.FetchConfiguration(t.Context(), wire.Endpoint{Name: "main-1", Address: w.nodeAddress}, "")
		if err == nil || !strings.Contains(err.Error(), "status 403") {
			return errors.Join(errors.New("the empty node has not refused the removed witness"), err)
		}
		return nil
	})
}

func TestAuthorityThatOneProcessHasRetiredIssuesNothing(t *testing.T) {
	t.Parallel()
	testenv.FindProgram(t, "openssl")
	w := newWorkspace(t)
	requireResult(t, w.runCommand("", "init", "topology.toml"), 0, "")
	// Every certificate is replaced, and only main-1 has removed the old root.
	w.runScript(createIssuingRoot + replaceCertificates + `
for name in admin witness-1; do cat .epochlog/authority/certificate.pem >> .epochlog/$name/tls/authority.pem; done`)
	w.startProcess("witness", "witness-1")
	w.startProcess("node", "main-1")
	requireResult(t, w.runCommand("record\n", "append"), 0, "0\n")
	requireResult(t, w.runCommand("", "cert", "issue", "--role", "writer", "app"), 3, "handshake with a new certificate failed at main-1")
}
