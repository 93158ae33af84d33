package deployment

import (
	"encoding/json"
	"path/filepath"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/lab/testenv"
	"github.com/epochlog/epochlog/internal/operations/provision"
)

type listedCertificate struct {
	provision.Bundle
	Revoked *bool
}

func (w *workspace) findCertificate(name string) (found listedCertificate) {
	w.t.Helper()
	var listed []listedCertificate
	require.NoError(w.t, json.Unmarshal([]byte(w.runCommand("", "cert", "list", "--json").Stdout), &listed))
	for _, certificate := range listed {
		if certificate.Name == name {
			return certificate
		}
	}
	w.t.Fatalf("no certificate of %s is among %+v", name, listed)
	return found
}

func TestCertificateWrittenElsewhereIsListedAndRenewed(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t)
	requireResult(t, w.runCommand("", "init", "topology.toml"), 0, "")
	requireResult(t, w.runCommand("", "cert", "issue", "--role", "reader", "app", "--output", "elsewhere"), 0, "")
	require.Equal(t, "directory", w.findCertificate("app").Directory, filepath.Join(w.directory, "elsewhere"))
	require.Equal(t, "revoked, without a cluster", w.findCertificate("app").Revoked, nil)

	w.startProcess("witness", "witness-1")
	w.startProcess("node", "main-1")
	requireResult(t, w.runCommand("record\n", "append"), 0, "0\n")
	requireResult(t, w.runCommand("", "cert", "revoke", "app", "--yes", "--wait"), 0, "")
	require.Equal(t, "revoked", w.findCertificate("app").Revoked, new(true))
	requireResult(t, w.runCommand("", "cert", "renew", "app"), 0, "replaced the certificate")
	require.Equal(t, "revoked, after a renewal", w.findCertificate("app").Revoked, new(false))
	requireResult(t, w.runCommand("", "read", "--context", "elsewhere/context.toml"), 0, "record\n")
}

func TestExpiryIncludesTheIssuers(t *testing.T) {
	t.Parallel()
	testenv.FindProgram(t, "openssl")
	for name, variables := range map[string]string{"intermediate": "root=3650 issuing=2", "root": "root=2 issuing=3650"} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t)
			w.runScript(variables + `
new="openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc"
$new -keyout root.key -out root.pem -subj /CN=Root -days $root
$new -keyout issuing.key -out issuing.pem -subj /CN=Issuing -days $issuing -CA root.pem -CAkey root.key`)
			requireResult(t, w.runCommand("", "init", "topology.toml", "--external-authority", "root.pem"), 0, "request.csr")
			w.signRequests()
			w.startProcess("witness", "witness-1")
			w.startProcess("node", "main-1")
			requireResult(t, w.runCommand("record\n", "append"), 0, "0\n")
			requireResult(t, w.runCommand("", "check", "--timeout", "1m"), 2, "the certificates of this client, main-1")
			if expiry := w.findCertificate("admin").NotAfter; time.Until(expiry) > 48*time.Hour {
				t.Errorf("cert list gives the expiry %v, expected one within 2 days", expiry)
			}
		})
	}
}
