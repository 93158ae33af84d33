package postgres

import (
	"fmt"
	"regexp"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestPostgresCommandsWorkWithGrantedCertificates(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.cluster.CreateLogs("orders")
	primary := f.startNamedDatabase("orders")
	f.cluster.MustRun("", "postgres", "detach", "--log", "orders", "--yes", "--wait")
	primary.awaitSynchronousStandbys(0)
	grant := func(name, rights string) {
		f.cluster.MustRun("", "access", "grant", name, "--log", "orders", "--rights", rights)
	}

	writerContext := f.issueBundle("writer", "receiver")
	startReceiver(t, writerContext, primary, "--log", "orders").expectFailure("epochlog access grant receiver --log orders")
	grant("receiver", "read,append")
	receiver := startReceiver(t, writerContext, primary, "--log", "orders")
	primary.execute("INSERT INTO commits VALUES (1)")

	// The nodes see only the certificate of the server, so that must apply the grants of its replicas.
	grant("feed", "read")
	served := f.startFeed(f.issueBundle("reader", "feed", "--host", "127.0.0.1"), "127.0.0.1:0", "--log", "orders")
	f.issueBundle("reader", "replica")
	_, err := served.connect("replica", "")
	require.ErrorContains(t, err, "epochlog access grant replica --log orders --rights read")
	grant("replica", "read")
	connection, err := served.connect("replica", "")
	require.NoError(t, err)
	f.cluster.MustRun("", "access", "revoke", "replica")
	ctx := f.cluster.NewContext()
	if err := awaitMessage[*pgproto3.ReadyForQuery](ctx, connection); err == nil || ctx.Err() != nil {
		t.Fatalf("the connection without a grant gave error %v, expected it to be closed", err)
	}
	clustertest.WaitUntil(t, func() error {
		entryPattern := regexp.MustCompile(`msg=audit action=(\w+) certificate=replica serial=\w+ role=reader log=orders `)
		var actions []string
		for _, match := range entryPattern.FindAllStringSubmatch(served.readLog(), -1) {
			actions = append(actions, match[1])
		}
		if expected := []string{"refusal", "read", "refusal"}; !slices.Equal(slices.Compact(actions), expected) {
			return fmt.Errorf("the audit trail of postgres serve has the actions %q, expected %q", actions, expected)
		}
		return nil
	})

	fence := []string{"postgres", "fence", "--log", "orders", "--context", f.issueBundle("writer", "patroni")}
	grant("patroni", "read,append")
	f.expectStatus(3, "lacks the right fence on log orders", "", fence...)
	primary.execute("INSERT INTO commits VALUES (2)")
	grant("patroni", "fence")
	f.cluster.MustRun("", fence...)

	f.cluster.MustRun("", "access", "revoke", "receiver", "--rights", "append")
	receiver.expectFailure("lacks the right append on log orders")

	f.cluster.MustRun("", "access", "revoke", "restore")
	grant("restore", "read")
	restored, _ := f.restoreBackup("orders-backup", "restored", "--log", "orders")
	restored.expectRows("{0,1,2}")
}
