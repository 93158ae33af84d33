package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
)

const (
	slowLinkBytesPerSecond = 300 << 10
	// slowRecordBytes takes 7 s, and fits in a socket's buffer, so that the
	// sender's write returns long before the record arrives.
	slowRecordBytes = 7 * slowLinkBytesPerSecond
)

// startSlowProxy returns an address that reaches target at slowLinkBytesPerSecond,
// for each connection and direction.
func startSlowProxy(t *testing.T, target string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	forward := func(destination, source net.Conn) {
		defer destination.Close()
		for buffer := make([]byte, 16<<10); ; {
			byteCount, readErr := source.Read(buffer)
			time.Sleep(time.Duration(byteCount) * time.Second / slowLinkBytesPerSecond)
			if _, err := destination.Write(buffer[:byteCount]); err != nil || readErr != nil {
				return
			}
		}
	}
	go func() {
		for {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			dialed, err := net.Dial("tcp", target)
			if err != nil {
				accepted.Close()
				continue
			}
			go forward(dialed, accepted)
			go forward(accepted, dialed)
		}
	}()
	return listener.Addr().String()
}

func TestSlowUploadsAndDownloadsOutlastEveryTimeout(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.NewStableTopology())
	ctx, data, primary := cluster.NewContext(), newRandomBytes(slowRecordBytes), cluster.GetStatus().Primary
	_, err := cluster.NewClient().Append(ctx, data)
	cluster.Must(err)

	// Any other process would report the primary's direct address, if it answered first.
	slowContext, err := config.LoadContext(cluster.GetContextPath())
	cluster.Must(err)
	slowContext.Nodes, slowContext.Witnesses = []client.Endpoint{{Name: primary, Address: startSlowProxy(t, cluster.FindProcess(primary).Address)}}, nil
	contextPath := filepath.Join(filepath.Dir(cluster.GetContextPath()), "slow.toml")
	encoded, err := slowContext.Encode(contextPath)
	cluster.Must(errors.Join(err, os.WriteFile(contextPath, encoded, 0o600)))
	options, err := client.LoadOptions(contextPath)
	cluster.Must(err)
	options.Hooks.OnConnectionError = func(node string, err error) { t.Errorf("the connection to %s failed: %v", node, err) }
	c, err := client.New(options)
	cluster.Must(err)
	defer c.Close()

	var group errgroup.Group
	run := func(name string, transfer func() error) {
		group.Go(func() error {
			start := time.Now()
			err := transfer()
			if elapsed := time.Since(start); err == nil && elapsed < 6*time.Second {
				t.Errorf("%s took %s, so it did not stay on the slow link", name, elapsed)
			}
			return err
		})
	}
	runCommand := func(stdin, expectedSuffix string, arguments ...string) error {
		result := clustertest.RunBinary(t, cluster.GetDirectory(), stdin, append(arguments, "--context", contextPath, "--format", "raw", "--timeout", "3s")...)
		if result.Status != 0 || !bytes.HasSuffix([]byte(result.Stdout), []byte(expectedSuffix)) {
			t.Errorf("epochlog %q printed %d bytes and ended with status %d: %s", arguments, len(result.Stdout), result.Status, result.Stderr)
		}
		return nil
	}
	run("Append", func() error {
		_, err := c.Append(ctx, data)
		return err
	})
	group.Go(func() error {
		time.Sleep(time.Second) // The upload then fills the client's connection.
		reader := c.NewReader(client.ReadOptions{From: new(client.Offset(1)), Timeout: 4 * time.Second})
		defer reader.Close()
		if _, err := reader.Next(ctx); !errors.Is(err, io.EOF) {
			return fmt.Errorf("a read beside the upload gave %w, expected io.EOF", err)
		}
		return nil
	})
	run("the append command", func() error { return runCommand(string(data), "\n", "append") })
	run("the read command", func() error { return runCommand("", string(data), "read", "--node", primary, "--count", "1") })
	cluster.Must(group.Wait())
}
