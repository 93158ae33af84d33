package postgres

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestPostgresFenceThatCannotLogInWaitsOnlyForTheReceiversCheck(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.initDatabase("primary", smallSegments)
	require.NoError(t, os.WriteFile(f.getPath("primary", "pg_hba.conf"),
		[]byte("host all postgres 127.0.0.1/32 trust\nhost postgres,replication epochlog 127.0.0.1/32 scram-sha-256\n"), 0o600))
	primary := f.startServer("primary", synchronousSetting, keepWALSetting).awaitWritable()
	primary.executeLocally(createReceiverRole + " PASSWORD 's3cret'")
	blocked := startProxy(t, primary.getAddress())
	blocked.setBlocked(true)
	startReceiving := func(hosts string) *process {
		return f.startReceiver(&server{dsn: fmt.Sprintf("postgres://epochlog:s3cret@%s?sslmode=disable&connect_timeout=600", hosts)})
	}

	// The receiver reports its check of the fenced server while its other host is still silent.
	receiver := startReceiving(primary.getAddress() + "," + blocked.address)
	primary.execute("CREATE TABLE commits (id bigint)")
	f.awaitVerifiedState(primary)
	f.cluster.MustRun("", "postgres", "fence")
	primary.awaitCondition("NOT active FROM pg_replication_slots")
	f.cluster.MustRun("", "postgres", "fence")
	receiver.stop(syscall.SIGKILL)
	f.cluster.MustRun("", "postgres", "fence", "--lift")
	f.awaitCheck(2, "no receiver is running")

	startReceiving(blocked.address)
	f.awaitCheck(2, "reports: connecting")
	results := make(chan clustertest.Result, 1)
	go func() { results <- f.cluster.Run("", "postgres", "fence", "--timeout", "3m") }()
	time.Sleep(12 * time.Second) // Without a receiver, the fence gives up after 10 s.
	blocked.setBlocked(false)
	if result := <-results; result.Status != 0 {
		t.Fatalf("the fence gave %v, expected exit status 0", result)
	}
}
