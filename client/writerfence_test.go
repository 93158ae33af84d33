package client_test

import (
	"errors"
	"io"
	"testing"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/client/clienttest"
	"github.com/epochlog/epochlog/internal/lab/require"
)

func requireFenced(t *testing.T, err error) {
	t.Helper()
	require.ErrorIs(t, err, client.ErrWriterFenced)
	require.ErrorIs(t, err, client.ErrRefused)
}

func TestFenceEndsAPipelineAtItsCursor(t *testing.T) {
	t.Parallel()
	cluster, ctx := clienttest.NewCluster(t), t.Context()
	cluster.CreateLogs("orders")
	log := cluster.NewClient().Log("orders")
	formerToken, last, err := log.FenceWriters(ctx)
	require.NoError(t, err)
	require.Equal(t, "the cursor of an empty log", last, client.Cursor{})

	former, hasSaved, ended := log.WithWriterToken(formerToken), make(chan struct{}), make(chan error, 1)
	var lastSaved client.Cursor
	go func() {
		pipeline := former.NewPipeline(ctx)
		for err := error(nil); err == nil; {
			err = pipeline.AppendWithCursor(func(cursor client.Cursor, err error) {
				if err == nil && lastSaved == (client.Cursor{}) {
					close(hasSaved)
				}
				if err == nil {
					lastSaved = cursor
				}
			}, []byte("old"))
		}
		ended <- pipeline.Close()
	}()
	<-hasSaved
	token, last, err := log.FenceWriters(ctx)
	require.NoError(t, err)
	requireFenced(t, <-ended)
	require.Equal(t, "the fence's cursor", last, lastSaved)

	cluster.StopNode(cluster.GetLogPrimary("orders"))
	current := log.WithWriterToken(token).Clone()
	defer current.Close()
	_, err = current.AppendAfter(ctx, last, []byte("new"))
	require.NoError(t, err)
	for _, stale := range []*client.Client{log.WithWriterToken(formerToken), log, cluster.NewClient().WithWriterToken(token)} {
		_, err = stale.Append(ctx, []byte("stale"))
		require.ErrorIs(t, err, client.ErrWriterFenced)
		requireFenced(t, stale.Trim(ctx, 0))
	}
	require.NoError(t, current.Trim(ctx, 1))
}

func TestReaderTellsWhereAnAppendEnds(t *testing.T) {
	t.Parallel()
	log, ctx := clienttest.NewCluster(t).NewClient(), t.Context()
	for _, recordCount := range []int{3, 1, 2} {
		_, err := log.Append(ctx, make([][]byte, recordCount)...)
		require.NoError(t, err)
	}
	for _, test := range []struct {
		options  client.ReadOptions
		expected []bool
	}{
		{client.ReadOptions{}, []bool{true, true, false, false, true, false}},
		{client.ReadOptions{From: new(client.Offset(1)), Count: 4}, []bool{true, false, false, true}},
	} {
		var actual []bool
		reader := log.NewReader(test.options)
		for record, err := reader.Next(ctx); !errors.Is(err, io.EOF); record, err = reader.Next(ctx) {
			require.NoError(t, err)
			actual = append(actual, record.IsContinued)
		}
		reader.Close()
		require.Equal(t, "IsContinued", actual, test.expected)
	}
}
