// Package deployment tests the commands that set up and secure a cluster on real machines.
package deployment

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/lab/testenv"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func requireResult(t *testing.T, result clustertest.Result, status int, text string) {
	t.Helper()
	if result.Status != status || !strings.Contains(result.Stdout+result.Stderr, text) {
		t.Fatalf("expected exit status %d and the text %q, actual %v", status, text, result)
	}
}

var workspaceCount atomic.Uint32

// workspace is a directory with the topology of one node and one witness.
type workspace struct {
	t                                *testing.T
	directory                        string
	host, nodeAddress, healthAddress string
}

func newWorkspace(t *testing.T) *workspace {
	t.Helper()
	// Each workspace has a loopback address of its own, so its ports stay free once they are closed.
	host := fmt.Sprint("127.0.74.", 1+workspaceCount.Add(1)%250)
	var addresses [3]string
	for index := range addresses {
		listener, err := net.Listen("tcp", host+":0")
		require.NoError(t, err)
		defer listener.Close()
		addresses[index] = listener.Addr().String()
	}
	w := &workspace{t: t, directory: t.TempDir(), host: host, nodeAddress: addresses[0], healthAddress: addresses[1]}
	require.NoError(t, os.WriteFile(filepath.Join(w.directory, "topology.toml"), fmt.Appendf(nil, `
policy = { history_bytes = "4 MiB", segment_bytes = "1 MiB", sync_standbys = 0 }
nodes = [{ name = "main-1", site = "main", address = %q, health_address = %q, reserve_bytes = "1mb" }]
witnesses = [{ name = "witness-1", site = "main", address = %q }]
`, addresses[0], addresses[1], addresses[2]), 0o600))
	return w
}

func (w *workspace) runCommand(stdin string, arguments ...string) clustertest.Result {
	w.t.Helper()
	return clustertest.RunBinary(w.t, w.directory, stdin, arguments...)
}

func (w *workspace) runScript(script string) string {
	w.t.Helper()
	command := exec.Command("sh", "-ec", script)
	command.Dir = w.directory
	output, err := command.CombinedOutput()
	if err != nil {
		w.t.Fatalf("%s\n%v: %s", script, err, output)
	}
	return string(output)
}

// startProcess runs a bundle. At the end of the test, SIGTERM must stop it with exit status 0,
// and its log must consist of JSON lines.
func (w *workspace) startProcess(role, name string, flags ...string) *os.Process {
	w.t.Helper()
	var log strings.Builder
	command := exec.Command(clustertest.GetBinary(w.t), append([]string{role, "--config", ".epochlog/" + name + "/config.toml"}, flags...)...)
	command.Dir, command.Stderr, command.SysProcAttr = w.directory, &log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(w.t, command.Start())
	w.t.Cleanup(func() {
		_ = command.Process.Signal(syscall.SIGTERM)
		if err := command.Wait(); err != nil || w.t.Failed() {
			w.t.Errorf("%s ended with %v:\n%s", name, err, &log)
		}
		for line := range strings.Lines(log.String()) {
			if !json.Valid([]byte(line)) {
				w.t.Errorf("%s logged a line that is not JSON: %s", name, line)
			}
		}
	})
	return command.Process
}

func TestInitAndRunProcesses(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t)
	requireResult(t, w.runCommand("", "init", "topology.toml"), 0, "warning: the loss of one witness")
	requireResult(t, w.runCommand("", "init", "topology.toml"), 3, "never overwritten")
	requireResult(t, w.runCommand("", "node", "--config", ".epochlog/witness-1/config.toml"), 1, "is for witness witness-1")
	requireResult(t, w.runCommand("", "node"), 2, `"config" not set`)
	requireResult(t, w.runCommand("", "version", "--json"), 0, `"protocol": 6`)

	w.startProcess("witness", "witness-1")
	node := w.startProcess("node", "main-1", "--profile-directory", "profiles", "--profile-duration", "50ms")
	requireResult(t, w.runCommand("record\n", "append"), 0, "0\n")
	requireResult(t, w.runCommand("", "node", "--config", ".epochlog/main-1/config.toml"), 1, "another process")

	for signal, pattern := range map[os.Signal]string{syscall.SIGUSR1: "*.goroutine.pprof", syscall.SIGUSR2: "*.trace"} {
		require.NoError(t, node.Signal(signal))
		clustertest.WaitUntil(t, func() error {
			if paths, _ := filepath.Glob(filepath.Join(w.directory, "profiles", pattern)); len(paths) != 1 {
				return fmt.Errorf("%s matches %q, expected one file", pattern, paths)
			}
			return nil
		})
	}
	w.runScript("for kind in cpu heap mutex; do gzip -t profiles/main-1-*.$kind.pprof; done")
	requireResult(t, w.runCommand("", "read"), 0, "record\n")
}

// signRequests runs the command in docs/operating/security.md.
func (w *workspace) signRequests() {
	w.t.Helper()
	w.runScript(`
for tls in .epochlog/*/tls; do
	openssl x509 -req -in $tls/request.csr -CA issuing.pem -CAkey issuing.key -days 365 -copy_extensions copy |
		cat - issuing.pem > $tls/certificate.pem
done`)
}

func TestExternalAuthorityWithAnIntermediate(t *testing.T) {
	t.Parallel()
	testenv.FindProgram(t, "openssl")
	testenv.FindProgram(t, "curl")
	w := newWorkspace(t)
	w.runScript(`
openssl req -x509 -newkey rsa:2048 -noenc -keyout root.key -out root.pem -subj '/O=Example/CN=Root'
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-384 -noenc -keyout issuing.key -out issuing.pem \
	-subj '/O=Example/CN=Issuing' -CA root.pem -CAkey root.key`)
	requireResult(t, w.runCommand("", "init", "topology.toml", "--external-authority", "root.pem"), 0, "request.csr")
	requireResult(t, w.runCommand("", "cert", "issue", "--role", "reader", "app"), 0, "request.csr")
	requireResult(t, w.runCommand("", "cert", "renew", "app"), 1, "external authority")
	requireResult(t, w.runCommand("", "node", "--config", ".epochlog/main-1/config.toml"), 1, "certificate.pem: no such file")
	w.signRequests()

	w.startProcess("witness", "witness-1")
	w.startProcess("node", "main-1")
	requireResult(t, w.runCommand("record\n", "append"), 0, "0\n")
	requireResult(t, w.runCommand("", "read", "--context", ".epochlog/app/context.toml"), 0, "record\n")
	requireResult(t, w.runCommand("refused\n", "append", "--context", ".epochlog/app/context.toml"), 3, "has role reader")
	w.runScript("curl -fsS --noproxy '*' --cacert root.pem --cert .epochlog/app/tls/certificate.pem --key .epochlog/app/tls/key.pem https://" + w.nodeAddress + "/livez")
	w.runScript("curl -fsS --noproxy '*' http://" + w.healthAddress + "/primary")

	serial := w.runScript("openssl x509 -in .epochlog/app/tls/certificate.pem -noout -serial")
	requireResult(t, w.runCommand("", "cert", "revoke", "--serial", strings.TrimSpace(serial), "--yes", "--wait"), 0, "")
	requireResult(t, w.runCommand("", "read", "--context", ".epochlog/app/context.toml"), 3, "is revoked")
}

// Python 3.13 and later verify with OpenSSL's strict flag by default.
func TestCertificatesPassStrictOpenSSLVerification(t *testing.T) {
	t.Parallel()
	testenv.FindProgram(t, "openssl")
	w := newWorkspace(t)
	requireResult(t, w.runCommand("", "init", "topology.toml"), 0, "")
	w.runScript(`
cd .epochlog
verify="openssl verify -x509_strict -auth_level 3 -CAfile authority/certificate.pem"
$verify -purpose sslserver -verify_hostname main-1 -verify_ip ` + w.host + ` main-1/tls/certificate.pem
$verify -purpose sslclient admin/tls/certificate.pem
! $verify -purpose sslserver admin/tls/certificate.pem`)
}
