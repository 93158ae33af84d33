package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/portset"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	loopbackHost    = "127.0.0.1"
	authorityFile   = "authority.pem"
	certificateFile = "certificate.pem"
	keyFile         = "key.pem"
	logFile         = "output.log"

	startTimeout   = time.Minute
	attemptTimeout = 2 * time.Second
	retryDelay     = 50 * time.Millisecond
	logTailBytes   = 400
)

// servers holds a peer's processes, ports and certificate. The certificate is of
// the kind that epochlog issues, and both ends of every connection present it.
type servers struct {
	directory string
	clientTLS *tls.Config
	// addresses has two loopback addresses for each replica: for clients, and for replication.
	addresses     [replicaCount][2]string
	ports         *portset.Set
	stopFunctions []func()
}

func newServers(directory string) (*servers, error) {
	s := &servers{directory: directory, ports: portset.New()}
	err := s.writeCertificate()
	for index := 0; index < 2*replicaCount && err == nil; index++ {
		s.addresses[index/2][index%2], err = s.ports.ReserveFree()
	}
	if err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *servers) writeCertificate() error {
	authority, err := pki.NewAuthority(ids.NewClusterID())
	if err != nil {
		return err
	}
	bundle, err := authority.Issue(pki.Request{Role: pki.RoleNode, Name: "peer", Hosts: []string{loopbackHost}})
	if err != nil {
		return err
	}
	pair, err := tls.X509KeyPair(bundle.Certificate, bundle.Key)
	s.clientTLS = &tls.Config{
		Certificates: []tls.Certificate{pair}, RootCAs: x509.NewCertPool(), ServerName: loopbackHost,
		MinVersion: tls.VersionTLS13, DynamicRecordSizingDisabled: true,
	}
	s.clientTLS.RootCAs.AppendCertsFromPEM(bundle.Authority)
	return errors.Join(err, s.writeFile(authorityFile, string(bundle.Authority)),
		s.writeFile(certificateFile, string(bundle.Certificate)), s.writeFile(keyFile, string(bundle.Key)))
}

func (s *servers) getPath(name string) string { return filepath.Join(s.directory, name) }

func (s *servers) writeFile(name, content string) error {
	return os.WriteFile(s.getPath(name), []byte(content), 0o600)
}

func (s *servers) startProgram(command *exec.Cmd, stopSignal syscall.Signal) error {
	command.Dir = s.directory
	stop, err := devcluster.StartProgram(command, s.getPath(logFile), stopSignal)
	if err == nil {
		s.stopFunctions = append(s.stopFunctions, stop)
	}
	return err
}

// startGoServer lets the server trade memory for fewer garbage collections.
func (s *servers) startGoServer(executable string, arguments ...string) error {
	command := exec.Command(executable, arguments...)
	command.Env = []string{"GOGC=400"}
	return s.startProgram(command, syscall.SIGKILL)
}

func (s *servers) stopPrograms() {
	for _, stop := range slices.Backward(s.stopFunctions) {
		stop()
	}
	s.stopFunctions = nil
}

func (s *servers) close() {
	s.stopPrograms()
	s.ports.ReleaseAll()
}

// readLogTail returns the end of the servers' output as an error, because the directory will be deleted.
func (s *servers) readLogTail() error {
	content, _ := os.ReadFile(s.getPath(logFile)) // It is missing if no server has started.
	return fmt.Errorf("the servers' output ends with %q", content[max(0, len(content)-logTailBytes):])
}

// retryUntilReady repeats attempt until it succeeds, for at most startTimeout.
func retryUntilReady(ctx context.Context, attempt func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		attemptContext, cancelAttempt := context.WithTimeout(ctx, attemptTimeout)
		err := attempt(attemptContext)
		cancelAttempt()
		if err == nil || wait.Sleep(ctx, retryDelay) != nil {
			return err
		}
	}
}

func runProgram(command *exec.Cmd) (string, error) {
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w %s", command, err, &stderr)
	}
	return strings.TrimSpace(string(output)), nil
}

func readVersion(ctx context.Context, executable, argument string) (string, error) {
	output, err := runProgram(exec.CommandContext(ctx, executable, argument))
	firstLine, _, _ := strings.Cut(output, "\n")
	return firstLine, err
}

// buildTool builds a tool of go.mod into Go's cache.
func buildTool(ctx context.Context, packagePath string) (executable, version string, err error) {
	if executable, err = runProgram(exec.CommandContext(ctx, "go", "tool", "-n", packagePath)); err == nil {
		version, err = readVersion(ctx, executable, "--version")
	}
	return executable, version, err
}
