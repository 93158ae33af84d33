package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/epochlog/epochlog/internal/lab/bench"
)

const (
	natsStream = "log"
	// modeAtomic sends a batch as an atomic batch, instead of a fast-ingest one.
	modeAtomic    = "atomic"
	natsReadBytes = 16 << 20
)

// The operations of a fast-ingest batch.
const (
	fastBatchStart = iota
	fastBatchAppend
	fastBatchCommit
)

// The limits are raised, so that NATS queues a deep pipeline instead of dropping it.
const natsSettings = `
server_name: replica%[1]d
listen: %[2]q
max_pending: 512MB
tls { %[6]s }
jetstream {
	store_dir: "replica%[1]d"
	max_file_store: 16GB
	max_buffered_msgs: 1000000
	max_buffered_size: 1GB
	limits { batch { max_inflight_per_stream: 1000 } }
	%[5]s
}
cluster {
	name: benchmark
	listen: %[3]q
	routes: [%[4]s]
	tls { %[6]s }
}
`

// natsCluster stores a record as a message of a file stream with three replicas.
type natsCluster struct {
	*servers
	leader string
}

func prepareNATS(ctx context.Context, name string) (*system, error) {
	executable, version, err := buildTool(ctx, "github.com/nats-io/nats-server/v2")
	prepared := &system{
		name: name, sweepConnections: 16,
		description: version + ", JetStream R3, default sync_interval; no replica flushes, so not durable",
		shapes:      map[string][]shape{scenarioConcurrent: {{Connections: 4, Depth: 750}, {Connections: 12, Depth: 250}}},
	}
	syncSetting := ""
	if name == natsName {
		syncSetting = "sync_interval: always"
		prepared.description = version + ", JetStream R3, sync_interval always, writes to the leader; 2 of 3 replicas flush"
		for scenario, packedSize := range map[string]int{scenarioBatched: 256, scenarioBatchedSmall: 2000} {
			prepared.shapes[scenario] = []shape{
				{Connections: 8, Depth: 4, BatchSize: 1000},
				{Connections: 8, Depth: 4, BatchSize: 1000, Mode: modeAtomic},
				{Connections: 8, Depth: 4096},
				{Connections: 8, Depth: 8, BatchSize: packedSize, Mode: modePacked},
			}
		}
	}
	prepared.runCluster = newPeerRunner(func(_ context.Context, group *servers) (peer, error) {
		n := &natsCluster{servers: group}
		return n, n.startReplicas(executable, syncSetting)
	})
	return prepared, err
}

func (n *natsCluster) startReplicas(executable, syncSetting string) error {
	var routes []string
	for _, addresses := range n.addresses {
		routes = append(routes, strconv.Quote("nats://"+addresses[1]))
	}
	tlsSettings := fmt.Sprintf("ca_file: %q, cert_file: %q, key_file: %q, verify: true, timeout: 30", authorityFile, certificateFile, keyFile)
	for index, addresses := range n.addresses {
		name := fmt.Sprintf("replica%d.conf", index)
		if err := n.writeFile(name, fmt.Sprintf(natsSettings, index, addresses[0], addresses[1], strings.Join(routes, ", "), syncSetting, tlsSettings)); err != nil {
			return err
		}
		if err := n.startGoServer(executable, "--config", name); err != nil {
			return err
		}
	}
	return nil
}

func (n *natsCluster) connect(address string, options ...nats.Option) (*nats.Conn, error) {
	return nats.Connect("tls://"+address, append(options, nats.Secure(n.clientTLS), nats.NoReconnect(), nats.Timeout(startTimeout))...)
}

func (n *natsCluster) useJetStream(address string, use func(jetstream.JetStream) error) error {
	conn, err := n.connect(address)
	if err != nil {
		return err
	}
	defer conn.Close()
	api, err := jetstream.New(conn)
	if err != nil {
		return err
	}
	return use(api)
}

func (n *natsCluster) resetLog(ctx context.Context) error {
	return retryUntilReady(ctx, func(ctx context.Context) error {
		return n.useJetStream(n.addresses[0][0], func(api jetstream.JetStream) error {
			if err := api.DeleteStream(ctx, natsStream); err != nil && !errors.Is(err, jetstream.ErrStreamNotFound) {
				return err
			}
			stream, err := api.CreateStream(ctx, jetstream.StreamConfig{
				Name: natsStream, Storage: jetstream.FileStorage, Replicas: replicaCount, AllowAtomicPublish: true, AllowBatchPublish: true,
			})
			if err != nil {
				return err
			}
			var index int
			if _, err := fmt.Sscanf(stream.CachedInfo().Cluster.Leader, "replica%d", &index); err != nil {
				return fmt.Errorf("find the leader of the stream: %w", err)
			}
			n.leader = n.addresses[index][0]
			return nil
		})
	})
}

func (n *natsCluster) readLog(ctx context.Context, visit func([]byte)) error {
	return n.useJetStream(n.leader, func(api jetstream.JetStream) error {
		stream, err := api.Stream(ctx, natsStream)
		if err != nil {
			return err
		}
		consumer, err := stream.OrderedConsumer(ctx, jetstream.OrderedConsumerConfig{})
		if err != nil {
			return err
		}
		messages, err := consumer.Messages(jetstream.PullMaxBytes(natsReadBytes))
		if err != nil {
			return err
		}
		defer messages.Stop()
		defer context.AfterFunc(ctx, messages.Stop)()
		for range stream.CachedInfo().State.Msgs {
			message, err := messages.Next()
			if err != nil {
				return err
			}
			visit(message.Data())
		}
		return nil
	})
}

// natsWriter publishes with a reply subject, as the client's PublishAsync does,
// and adds JetStream's two batch protocols (ADR-50), which that client lacks.
type natsWriter struct {
	conn  *nats.Conn
	inbox string
	mode  string
	// stopWatching ends the watch that closes conn with its context.
	stopWatching func() bool

	mutex       sync.Mutex
	appendCount uint64
	pending     map[string]func(uint64, error)
}

func (n *natsCluster) connectWriter(ctx context.Context, index int, mode string) (bench.Writer, error) {
	w := &natsWriter{inbox: fmt.Sprintf("r.%d.", index), mode: mode, pending: map[string]func(uint64, error){}}
	var err error
	if w.conn, err = n.connect(n.leader, nats.ClosedHandler(func(*nats.Conn) { w.failPending() })); err != nil {
		return nil, err
	}
	w.stopWatching = context.AfterFunc(ctx, w.conn.Close)
	_, err = w.conn.Subscribe(w.inbox+">", w.handleReply)
	if err = errors.Join(err, w.conn.Flush()); err != nil {
		w.Close()
		return nil, err
	}
	// The index keeps the batch IDs of the connections apart.
	w.appendCount = uint64(index) << 32
	return w, nil
}

func (w *natsWriter) Append(records [][]byte, done func(uint64, error)) {
	w.mutex.Lock()
	w.appendCount++
	id := strconv.FormatUint(w.appendCount, 36)
	w.pending[id] = done
	w.mutex.Unlock()
	for index, record := range records {
		if err := w.conn.PublishMsg(w.buildMessage(id, record, index+1, len(records))); err != nil {
			w.completeAppend(id, err)
			return
		}
	}
}

// buildMessage returns the message with the given one-based sequence number in its batch.
func (w *natsWriter) buildMessage(id string, record []byte, sequence, recordCount int) *nats.Msg {
	message := &nats.Msg{Subject: natsStream, Data: record}
	switch {
	case recordCount == 1:
		message.Reply = w.inbox + id
	case w.mode == modeAtomic:
		message.Header = nats.Header{"Nats-Batch-Id": {id}, "Nats-Batch-Sequence": {strconv.Itoa(sequence)}}
		if sequence == recordCount {
			message.Reply, message.Header["Nats-Batch-Commit"] = w.inbox+id, []string{"1"}
		}
	default:
		operation := fastBatchAppend
		switch sequence {
		case 1:
			operation = fastBatchStart
		case recordCount:
			operation = fastBatchCommit
		}
		message.Reply = fmt.Sprintf("%s%s.%d.fail.%d.%d.$FI", w.inbox, id, recordCount, sequence, operation)
	}
	return message
}

func (w *natsWriter) handleReply(reply *nats.Msg) {
	id, _, _ := strings.Cut(strings.TrimPrefix(reply.Subject, w.inbox), ".")
	switch {
	case bytes.HasPrefix(reply.Data, []byte(`{"stream"`)) && !bytes.Contains(reply.Data, []byte(`"error"`)):
		w.completeAppend(id, nil)
	case bytes.HasPrefix(reply.Data, []byte(`{"type":"ack"`)):
		// Flow control. The load's depth already bounds what is in flight.
	default:
		w.completeAppend(id, fmt.Errorf("NATS replied %q %v", reply.Data, reply.Header))
	}
}

func (w *natsWriter) completeAppend(id string, err error) {
	w.mutex.Lock()
	done := w.pending[id]
	delete(w.pending, id)
	w.mutex.Unlock()
	if done != nil {
		done(bench.NoOffset, err)
	}
}

func (w *natsWriter) failPending() {
	w.mutex.Lock()
	pending := w.pending
	w.pending = map[string]func(uint64, error){}
	w.mutex.Unlock()
	for _, done := range pending {
		done(bench.NoOffset, nats.ErrConnectionClosed)
	}
}

func (w *natsWriter) Close() {
	w.stopWatching()
	w.conn.Close()
}
