// Package s3test runs a real S3 server, SeaweedFS, on loopback, behind a proxy that injects faults.
package s3test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/epochlog/epochlog/internal/lab/testenv"
	"github.com/epochlog/epochlog/internal/portset"
)

const (
	// Bucket exists once Start has returned.
	Bucket = "archive"

	accessKeyID, secretAccessKey = "test-key", "test-secret"
	startTimeout                 = time.Minute
)

// Fault may answer a request itself. Otherwise it passes it to server.
type Fault func(writer http.ResponseWriter, request *http.Request, server http.Handler)

// Server ends with its test.
type Server struct {
	// Endpoint goes through the proxy, and DirectEndpoint does not.
	Endpoint, DirectEndpoint string
	fault                    atomic.Pointer[Fault]
}

// Start skips the test if SeaweedFS is not installed, except in CI.
func Start(t testing.TB) *Server {
	t.Helper()
	program, directory := testenv.FindProgram(t, "weed"), t.TempDir()
	identities := filepath.Join(directory, "identities.json")
	content := fmt.Sprintf(`{"identities":[{"name":"test","credentials":[{"accessKey":%q,"secretKey":%q}],"actions":["Admin","Read","Write","List"]}]}`, accessKeyID, secretAccessKey)
	if err := os.WriteFile(identities, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	arguments := []string{
		"server", "-dir=" + directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.raftHashicorp", "-master.electionTimeout=200ms",
		"-master.heartbeatInterval=100ms", "-master.volumeSizeLimitMB=1024", "-volume.max=100", "-volume.minFreeSpace=0", "-volume.preStopSeconds=0",
		"-filer", "-s3", "-s3.config=" + identities, "-s3.port.iceberg=0",
	}
	s, ports := new(Server), portset.New()
	t.Cleanup(ports.ReleaseAll)
	for _, flag := range []string{"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc", "s3.port"} {
		address, err := ports.ReserveFree()
		if err != nil {
			t.Fatal(err)
		}
		_, port, _ := net.SplitHostPort(address)
		t.Cleanup(func() {
			sockets, _ := filepath.Glob("/tmp/seaweedfs-*-" + port + ".sock") // A killed server leaves them.
			for _, socket := range sockets {
				_ = os.Remove(socket)
			}
		})
		arguments, s.DirectEndpoint = append(arguments, "-"+flag+"="+port), "http://"+address
	}
	var output strings.Builder
	server := exec.CommandContext(t.Context(), program, arguments...)
	server.Dir, server.Env, server.Stdout, server.Stderr = directory, []string{"HOME=" + directory, "WEED_MASTER_VOLUME_GROWTH_COPY_1=1"}, &output, &output
	server.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Wait() }) // The end of the test's context kills it.
	if err := s.createBucket(t.Context()); err != nil {
		_, _ = server.Process.Kill(), server.Wait()
		t.Fatalf("SeaweedFS did not start: %v\n%s", err, &output)
	}
	s.startProxy(t)
	return s
}

func (s *Server) newClient() *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: &s.DirectEndpoint, Region: "us-east-1", UsePathStyle: true, RetryMaxAttempts: 1, HTTPClient: &http.Client{Transport: &http.Transport{DisableKeepAlives: true}},
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: accessKeyID, SecretAccessKey: secretAccessKey}, nil
		}),
	})
}

// DeleteObject bypasses the proxy.
func (s *Server) DeleteObject(t testing.TB, key string) {
	t.Helper()
	if _, err := s.newClient().DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new(Bucket), Key: &key}); err != nil {
		t.Fatal(err)
	}
}

func (s *Server) createBucket(ctx context.Context) (err error) {
	client := s.newClient()
	for deadline := time.Now().Add(startTimeout); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		_, _ = client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new(Bucket)}) // The write shows whether it exists.
		if _, err = client.PutObject(ctx, &s3.PutObjectInput{Bucket: new(Bucket), Key: new("ready"), Body: strings.NewReader("ready")}); err == nil {
			break
		}
	}
	return err
}

func (s *Server) startProxy(t testing.TB) {
	target, _ := url.Parse(s.DirectEndpoint)
	transport := &http.Transport{MaxIdleConnsPerHost: 64}
	forwarder := &httputil.ReverseProxy{
		Transport:    transport,
		Rewrite:      func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = target.Scheme, target.Host }, // The signature covers Host.
		ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) },
	}
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if fault := s.fault.Load(); fault != nil && *fault != nil {
			(*fault)(writer, request, forwarder)
		} else {
			forwarder.ServeHTTP(writer, request)
		}
	}))
	// A closed connection does not cancel a request whose body is unread, so a fault that hangs would block Close.
	ctx, cancel := context.WithCancel(context.Background())
	proxy.Config.BaseContext = func(net.Listener) context.Context { return ctx }
	proxy.Start()
	s.Endpoint = proxy.URL
	t.Cleanup(func() {
		cancel()
		proxy.CloseClientConnections()
		proxy.Close()
		transport.CloseIdleConnections()
	})
}

// SetFault replaces the fault. Nil removes it.
func (s *Server) SetFault(fault Fault) { s.fault.Store(&fault) }

// WriteError answers as S3 does.
func WriteError(writer http.ResponseWriter, status int, code string) {
	writer.WriteHeader(status)
	fmt.Fprintf(writer, `<?xml version="1.0" encoding="UTF-8"?><Error><Code>%s</Code><Message>injected</Message></Error>`, code)
}

// WriteSettings writes the settings file of a node that uses endpoint.
func WriteSettings(t testing.TB, path, endpoint string) {
	t.Helper()
	content := fmt.Sprintf("version = 1\nendpoint = %q\naccess_key_id = %q\nsecret_access_key = %q\n", endpoint, accessKeyID, secretAccessKey)
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
}
