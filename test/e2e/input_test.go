package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// sendBytes sends frames to the primary with the administrator's certificate,
// and returns the refusal that comes back.
func sendBytes(c *clustertest.Cluster, cluster ids.ClusterID, service wire.Service, frames []byte) error {
	clientContext, err := config.LoadContext(c.GetContextPath())
	c.Must(err)
	credentials, err := pki.Load(clientContext.TLS)
	c.Must(err)
	dialer := transport.Dialer{Credentials: credentials, Cluster: cluster}
	connection, err := dialer.Dial(c.NewContext(), clientContext.Nodes[0], service)
	if err != nil {
		return err
	}
	defer connection.Close()
	c.Must(connection.SetDeadline(time.Now().Add(clustertest.Timeout)))
	_, _ = connection.Write(frames) // The node may have refused already.
	for {
		frameType, body, err := connection.Frames.ReadFrame(wire.MaxFrameBytes)
		if err != nil {
			return err
		}
		if frameType == wire.TypeAppendResult {
			result, err := wire.ParseAppendResult(body)
			return errors.Join(err, &wire.Error{Code: result.Code, Message: result.Message})
		}
	}
}

func TestBadInputIsRefusedAndAffectsNoOtherClient(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, nil)
	options, err := client.LoadOptions(c.GetContextPath())
	c.Must(err)
	options.Hooks.OnConnectionError = func(node string, err error) {
		t.Errorf("the unaffected client's connection to %s failed: %v", node, err)
	}
	unaffected, err := client.New(options)
	c.Must(err)
	defer unaffected.Close()
	var appendCount client.Offset
	expectAppendSucceeds := func() {
		t.Helper()
		_, err := unaffected.AppendAt(c.NewContext(), appendCount, []byte("good"))
		c.Must(err)
		appendCount++
	}
	expectAppendSucceeds()

	newAppend := func(payload record.Payload) []byte {
		return (&wire.Append{Sequence: 1, NotBefore: wire.AnyOffset, ExpectedOffset: wire.AnyOffset, Checksum: payload.ComputeChecksum(), Payload: payload}).AppendFrame(nil)
	}
	for _, input := range []struct {
		name     string
		cluster  ids.ClusterID
		service  wire.Service
		frames   []byte
		expected wire.Code
	}{
		{"unknown frame type", options.Cluster, wire.ServiceClient, wire.Signal(100).AppendFrame(nil), wire.CodeMalformed},
		{"short append", options.Cluster, wire.ServiceClient, wire.Signal(wire.TypeAppend).AppendFrame(nil), wire.CodeMalformed},
		{"record past its payload", options.Cluster, wire.ServiceClient, newAppend([]byte{100, 'x'}), wire.CodeMalformed},
		{"record over the limit", options.Cluster, wire.ServiceClient, newAppend(record.Payload(nil).AppendRecord(make([]byte, 16<<20+1))), wire.CodeTooLarge},
		{"read request without JSON", options.Cluster, wire.ServiceRead, wire.Signal(wire.TypeReadRequest).AppendFrame(nil), wire.CodeMalformed},
		{"wrong cluster", "another", wire.ServiceClient, newAppend([]byte{1, 'x'}), wire.CodeWrongCluster},
		{"wrong role", options.Cluster, wire.ServiceReplication, nil, wire.CodeForbidden},
	} {
		if failure, _ := errors.AsType[*wire.Error](sendBytes(c, input.cluster, input.service, input.frames)); failure == nil || failure.Code != input.expected || failure.Message == "" {
			t.Errorf("%s gave %+v, expected the code %v with a message", input.name, failure, input.expected)
		}
		expectAppendSucceeds()
	}

	c.MustRun("", "cert", "issue", "--role", "reader", "reporter")
	content, err := os.ReadFile(c.GetConfigPath("main-1"))
	c.Must(err)
	c.Must(os.WriteFile(filepath.Join(c.GetDirectory(), "main-1", "typo.toml"), append([]byte("cache_byts = '1GiB'\n"), content...), 0o600))
	s := shell{t: t, directory: c.GetDirectory()}
	for _, input := range []struct {
		status                   int
		text, stdin, commandLine string
	}{
		{3, "max_record_bytes", strings.Repeat("x", 16<<20+1), "append --context context.toml"},
		{3, "reader", "x\n", "append --context reporter/context.toml"},
		{3, "1000000", "", "read --from 1000000 --context context.toml"},
		{3, "sync_timeout", "", "policy set sync_timout 1s --yes --context context.toml"},
		{1, `unknown key "cache_byts"`, "", "node --config main-1/typo.toml"},
		{1, "lock", "", "node --config main-1/config.toml"},
	} {
		s.expectStatus(input.status, input.text, input.stdin, input.commandLine)
		expectAppendSucceeds()
	}
	if actual, expected := c.MustRun("", "read"), strings.Repeat("good\n", int(appendCount)); actual != expected {
		t.Fatalf("the log is %.200q, expected %q", actual, expected)
	}
}

func TestBusyWriterMeetsBackpressureAndStarvesNobody(t *testing.T) {
	t.Parallel()
	description := devcluster.NewTopology([]devcluster.Site{{Name: "main", NodeCount: 3, WitnessCount: 1}})
	description.Policy.History.Bytes, description.Policy.SyncTimeout = 8<<20, time.Minute
	c := clustertest.Start(t, description)
	const bytesPerSecond, busyRecordBytes = 20_000_000, 64 << 10
	c.Must(c.SetLink(linkemulator.Link{A: "main-1", B: "main-2", Shape: linkemulator.Shape{BytesPerSecond: bytesPerSecond}}))

	var busyWriter sync.WaitGroup
	var isStopping atomic.Bool
	var backlogCount, peakBacklogCount atomic.Int64
	pipeline := c.NewClient().NewPipeline(c.NewContext())
	busyWriter.Go(func() {
		for data := make([]byte, busyRecordBytes); !isStopping.Load(); {
			peakBacklogCount.Store(max(peakBacklogCount.Load(), backlogCount.Add(1)))
			if pipeline.Append(func(client.Offset, error) { backlogCount.Add(-1) }, data) != nil {
				return
			}
		}
	})
	defer busyWriter.Wait()
	defer isStopping.Store(true)
	clustertest.WaitUntil(t, func() error {
		if backlog := backlogCount.Load() * busyRecordBytes; backlog < client.DefaultBufferBytes/2 {
			return fmt.Errorf("the busy writer has only %d bytes unsaved", backlog)
		}
		return nil
	})
	// The busy writer does not stop before these are saved.
	lightWriter := c.NewClient()
	for range 5 {
		_, err := lightWriter.Append(c.NewContext(), []byte("light"))
		c.Must(err)
	}
	isStopping.Store(true)
	busyWriter.Wait()
	c.Must(pipeline.Close())
	if peak := peakBacklogCount.Load() * busyRecordBytes; peak > 2*client.DefaultBufferBytes {
		t.Fatalf("the busy writer had up to %d bytes unsaved, expected about its buffer of %d", peak, client.DefaultBufferBytes)
	}
}

func TestOverloadIsRefusedAndLosesNothing(t *testing.T) {
	t.Parallel()
	description := devcluster.NewTopology([]devcluster.Site{{Name: "main", NodeCount: 2, WitnessCount: 1}})
	description.Policy.History.Bytes, description.Policy.SyncStandbys, description.Policy.SyncTimeout = 8<<20, 1, 10*time.Minute
	description.FailureTimeout = time.Minute
	c := clustertest.Start(t, description)
	options, err := client.LoadOptions(c.GetContextPath())
	c.Must(err)
	var isRefused atomic.Bool
	options.Hooks.OnRetry = func(cause error, _ time.Duration) {
		if errors.Is(cause, &wire.Error{Code: wire.CodeOverloaded}) {
			isRefused.Store(true)
		}
	}
	root, err := client.New(options)
	c.Must(err)
	defer root.Close()

	// Nothing is saved, so the appends accumulate beyond what the primary admits. The
	// standby is slow, not frozen: the primary would close a silent link, and then
	// refuse appends for that reason instead. The standby answers once for each TLS
	// record of 16 KiB, so that must take a small part of the link's timeout.
	const writerCount = 80
	c.Must(c.SetLink(linkemulator.Link{A: "main-1", B: "main-2", Shape: linkemulator.Shape{BytesPerSecond: 50_000}}))
	var writers errgroup.Group
	data, ctx := make([]byte, 1<<20), c.NewContext()
	for range writerCount {
		writers.Go(func() error {
			writer := root.Clone()
			defer writer.Close()
			_, err := writer.Append(ctx, data)
			return err
		})
	}
	clustertest.WaitUntil(t, func() error {
		if !isRefused.Load() {
			return errors.New("no append was refused as overload")
		}
		return nil
	})
	c.ResetLinks()
	c.Must(writers.Wait())
	if bounds, err := root.GetBounds(ctx); err != nil || bounds.SavedOffset != writerCount {
		t.Fatalf("the saved offset is %d with error %v, expected %d", bounds.SavedOffset, err, writerCount)
	}
}
