package access_test

import (
	"testing"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

func TestFenceRecordNeedsTheFenceRight(t *testing.T) {
	cluster := startCluster(t)
	cluster.CreateLogs("orders", "--set", "history_until_trim=true")
	operator, lab := openAdmin(t, cluster), newUser(t, cluster, pki.RoleWriter, "lab")
	operator.expectSuccess("access grant lab --log orders --rights read,append")
	options, err := client.LoadOptions(lab.contextPath)
	require.NoError(t, err)
	options.Log, options.LogKind = "orders", client.LogKindPostgres
	handle, err := client.New(options)
	require.NoError(t, err)
	defer handle.Close()

	ctx, database := cluster.NewContext(), walformat.Database{SystemID: 1, SegmentBytes: 1 << 20}
	cursor := logview.Cursor{Database: database, Next: walformat.Position{Timeline: 1}}
	walRecords, _ := cursor.Advance(new([]byte), []byte("WAL"))
	_, err = handle.Append(ctx, walRecords...)
	require.NoError(t, err)
	markers := [][]byte{logview.EncodeFence(database, logview.Fence{Timeline: 1}), logview.EncodeMarker(database, logview.KindLift, 1)}
	for _, marker := range markers {
		_, err = handle.Append(ctx, marker)
		expectForbidden(t, "an append that changes the fence", err)
	}
	operator.expectSuccess("access grant lab --log orders --rights fence")
	offset, err := handle.Append(ctx, markers...)
	require.NoError(t, err)
	require.Equal(t, "offset of the first permitted fence", offset, cursor.Offset)
	awaitAuditEntries(t, cluster, "lab refusal orders", "lab fence orders", "lab lift_fence orders")
}
