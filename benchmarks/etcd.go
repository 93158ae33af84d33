package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/epochlog/epochlog/internal/lab/bench"
)

const (
	// etcdConcurrency, times the sweep's connections, stays below the 5,000
	// unapplied entries at which etcd refuses writes.
	etcdConcurrency = 256
	etcdPageKeys    = 20_000
	etcdPageBytes   = 64 << 20
)

// etcd stores a record under an ascending 8-byte key, its B+tree's best case.
type etcd struct {
	*servers
	executable string
	leader     string
	lastKey    atomic.Uint64
}

func prepareEtcd(ctx context.Context) (*system, error) {
	executable, version, err := buildTool(ctx, "go.etcd.io/etcd/server/v3")
	return &system{
		name: etcdName, sweepConnections: 16,
		description: version + ", writes to the leader, a transaction for a batch; 2 of 3 replicas flush",
		shapes: map[string][]shape{
			scenarioConcurrent:   {{Connections: 12, Depth: 250}},
			scenarioBatched:      {{Connections: 16, BatchSize: 1000}, {Connections: 16, Depth: 2, BatchSize: 256, Mode: modePacked}},
			scenarioBatchedSmall: {{Connections: 16, BatchSize: 1000}, {Connections: 16, Depth: 2, BatchSize: 2000, Mode: modePacked}},
		},
		runCluster: newPeerRunner(func(_ context.Context, group *servers) (peer, error) {
			return &etcd{servers: group, executable: executable}, nil
		}),
	}, err
}

// resetLog starts a new cluster, because deletion and compaction would slow the next trial.
func (e *etcd) resetLog(ctx context.Context) error {
	e.stopPrograms()
	e.lastKey.Store(0)
	if err := os.RemoveAll(e.getPath("data")); err != nil {
		return err
	}
	var members []string
	for index, addresses := range e.addresses {
		members = append(members, fmt.Sprintf("replica%d=https://%s", index, addresses[1]))
	}
	for index, addresses := range e.addresses {
		arguments := []string{
			fmt.Sprint("--name=replica", index), fmt.Sprint("--data-dir=data/", index), "--initial-cluster=" + strings.Join(members, ","),
			"--listen-client-urls=https://" + addresses[0], "--advertise-client-urls=https://" + addresses[0],
			"--listen-peer-urls=https://" + addresses[1], "--initial-advertise-peer-urls=https://" + addresses[1],
			// A separate HTTP listener lets gRPC use its own, faster HTTP/2 server.
			"--listen-client-http-urls=https://" + loopbackHost + ":0",
			"--quota-backend-bytes=8589934592", "--max-txn-ops=1000", "--snapshot-count=100000", "--log-level=error",
		}
		for _, prefix := range []string{"--", "--peer-"} {
			arguments = append(arguments, prefix+"client-cert-auth", prefix+"trusted-ca-file="+authorityFile, prefix+"cert-file="+certificateFile, prefix+"key-file="+keyFile)
		}
		if err := e.startGoServer(e.executable, arguments...); err != nil {
			return err
		}
	}
	return retryUntilReady(ctx, e.findLeader)
}

// findLeader fails until every member has a leader.
func (e *etcd) findLeader(ctx context.Context) error {
	e.leader = ""
	for _, addresses := range e.addresses {
		client, err := e.connect(addresses[0])
		if err != nil {
			return err
		}
		status, err := client.Status(ctx, addresses[0])
		if err = errors.Join(err, client.Close()); err != nil {
			return err
		}
		if status.Leader == status.Header.MemberId {
			e.leader = addresses[0]
		}
	}
	if e.leader == "" {
		return errors.New("etcd has no leader")
	}
	return nil
}

func (e *etcd) connect(address string) (*clientv3.Client, error) {
	return clientv3.New(clientv3.Config{Endpoints: []string{"https://" + address}, TLS: e.clientTLS, Logger: zap.NewNop()})
}

func encodeEtcdKey(number uint64) string { return string(binary.BigEndian.AppendUint64(nil, number)) }

func (e *etcd) connectWriter(ctx context.Context, _ int, _ string) (bench.Writer, error) {
	client, err := e.connect(e.leader)
	if err != nil {
		return nil, err
	}
	// gRPC connects on the first call, which must not be a timed one.
	if _, err := client.Get(ctx, encodeEtcdKey(0)); err != nil {
		return nil, errors.Join(err, client.Close())
	}
	return bench.NewBlockingWriter(etcdConcurrency, func(records [][]byte) (_ uint64, err error) {
		lastKey := e.lastKey.Add(uint64(len(records)))
		puts := make([]clientv3.Op, len(records))
		for index, record := range records {
			puts[index] = clientv3.OpPut(encodeEtcdKey(lastKey-uint64(len(records)-1-index)), string(record))
		}
		if len(puts) == 1 {
			_, err = client.Do(ctx, puts[0])
		} else {
			_, err = client.Txn(ctx).Then(puts...).Commit()
		}
		return bench.NoOffset, err
	}, func() { _ = client.Close() }), nil
}

func (e *etcd) readLog(ctx context.Context, visit func([]byte)) error {
	client, err := e.connect(e.leader)
	if err != nil {
		return err
	}
	defer client.Close()
	// The first page is small, and gives the size of a value.
	for first, keyCount := uint64(1), uint64(1); first <= e.lastKey.Load(); {
		page, err := client.Get(ctx, encodeEtcdKey(first), clientv3.WithRange(encodeEtcdKey(first+keyCount)))
		if err != nil {
			return err
		}
		first += keyCount
		for _, pair := range page.Kvs {
			visit(pair.Value)
			keyCount = min(etcdPageKeys, etcdPageBytes/uint64(len(pair.Value)+1))
		}
	}
	return nil
}
