package main

import (
	"errors"
	"strconv"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/client/clienttest"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func requireValue(t *testing.T, store *Store, key, expected string) {
	t.Helper()
	actual, err := store.Get(t.Context(), key)
	if require.NoError(t, err); actual == nil && expected != "" || actual != nil && *actual != expected {
		t.Fatalf("the store holds %v, expected %q for key %q", store.values, expected, key)
	}
}

// Each store increments until the next has taken over, so the counter is right only if no former writer's update is stored late.
func TestConcurrentIncrementsSurviveAFailover(t *testing.T) {
	const storeCount = 4
	cluster := clustertest.Start(t, nil)
	ctx := cluster.NewContext()
	var group errgroup.Group
	var savedCount atomic.Int64
	for storeIndex := range storeCount {
		store := NewStore(cluster.NewClient())
		cluster.Must(store.TakeOver(ctx))
		cluster.Must(store.Update(ctx, "counter", incrementValue))
		group.Go(func() (err error) {
			for err == nil {
				savedCount.Add(1)
				err = store.Update(ctx, "counter", incrementValue)
			}
			if errors.Is(err, client.ErrWriterFenced) && errors.Is(err, client.ErrRefused) {
				return nil
			}
			return err
		})
		if storeIndex == 1 {
			cluster.Must(cluster.Kill("main-1"))
		}
	}
	store := NewStore(cluster.NewClient())
	cluster.Must(store.TakeOver(ctx))
	cluster.Must(group.Wait())

	requireValue(t, store, "counter", strconv.FormatInt(savedCount.Load(), 10))
	cluster.Must(store.Update(ctx, "counter", func(*string) (*string, error) { return nil, nil }))
	requireValue(t, NewStore(cluster.NewClient()), "counter", "")
}

func TestTakeOverLeavesAnotherApplicationsLogUnfenced(t *testing.T) {
	logClient, ctx := clienttest.NewCluster(t).NewClient(), t.Context()
	_, err := logClient.Append(ctx, []byte("not a mutation"))
	require.NoError(t, err)
	if err := NewStore(logClient).TakeOver(ctx); err == nil {
		t.Fatal("TakeOver succeeded, expected an error for the record at offset 0")
	}
	_, err = logClient.Append(ctx, []byte("without a token"))
	require.NoError(t, err)
}

func TestCompactionKeepsEveryValue(t *testing.T) {
	cluster, ctx := clienttest.NewCluster(t), t.Context()
	logClient := cluster.NewClient()
	former, current, lagging := NewStore(logClient), NewStore(logClient), NewStore(logClient)
	require.NoError(t, former.TakeOver(ctx))
	require.NoError(t, former.Update(ctx, "deleted", incrementValue))
	requireValue(t, lagging, "deleted", "1")
	require.NoError(t, former.Update(ctx, "deleted", func(*string) (*string, error) { return nil, nil }))
	for _, key := range []string{"a", "b", "a"} {
		require.NoError(t, former.Update(ctx, key, incrementValue))
	}
	require.NoError(t, current.TakeOver(ctx))
	if err := former.Compact(ctx); !errors.Is(err, client.ErrWriterFenced) {
		t.Fatalf("the former writer's compaction ended with %v, expected ErrWriterFenced", err)
	}
	require.NoError(t, current.Compact(ctx))
	require.NoError(t, current.Update(ctx, "b", incrementValue))
	clustertest.WaitUntil(t, func() error {
		bounds, err := logClient.GetBounds(ctx)
		if err == nil && bounds.FirstOffset != 5 {
			return errors.New("the log does not start at the snapshot yet")
		}
		return err
	})
	for _, store := range []*Store{NewStore(logClient), lagging, former, current} {
		for key, expected := range map[string]string{"a": "2", "b": "2", "deleted": ""} {
			requireValue(t, store, key, expected)
		}
	}
}
