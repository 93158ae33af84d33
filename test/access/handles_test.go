package access_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
)

// loadedPipeline appends numbered records until one fails or isStopped is set.
type loadedPipeline struct {
	savedCount atomic.Int64
	isStopped  atomic.Bool
	done       chan error
}

func startPipeline(cluster *clustertest.Cluster, handle *client.Client) *loadedPipeline {
	const maxPendingCount = 2000
	load, pipeline := &loadedPipeline{done: make(chan error, 1)}, handle.NewPipeline(cluster.NewContext())
	go func() {
		pending := make(chan struct{}, maxPendingCount)
		countResult := func(_ client.Offset, err error) {
			if <-pending; err == nil {
				load.savedCount.Add(1)
			}
		}
		for index, err := 0, error(nil); err == nil && !load.isStopped.Load(); index++ {
			pending <- struct{}{}
			err = pipeline.Append(countResult, fmt.Append(nil, index))
		}
		load.done <- pipeline.Close()
	}()
	return load
}

func (p *loadedPipeline) waitForProgress(t *testing.T) {
	count := p.savedCount.Load()
	require.WaitUntil(t, clustertest.Timeout, "more appends are saved", func() bool { return p.savedCount.Load() > count })
}

func TestRevocationUnderLoadSparesTheOtherHandleOfAConnection(t *testing.T) {
	cluster := startCluster(t)
	cluster.MustRun("", "switchover", "--log", "pharmacy", "--yes", "--to", cluster.ForLog("lab-a").AwaitHealthy().Primary)
	operator, lab := openAdmin(t, cluster), newUser(t, cluster, pki.RoleWriter, "lab")
	operator.expectSuccess("access grant lab --log lab-a --rights read,append")
	operator.expectSuccess("access grant lab --log pharmacy --rights read,append")
	shared := lab.newClient("default")
	loads := map[string]*loadedPipeline{}
	for _, name := range []string{"lab-a", "pharmacy"} {
		loads[name] = startPipeline(cluster, shared.Log(name))
		loads[name].waitForProgress(t)
	}
	_, err := shared.Append(cluster.NewContext(), []byte("forbidden"))
	expectForbidden(t, "an append to `default`", err)

	operator.expectSuccess("access revoke lab --log pharmacy --rights append")
	err = <-loads["pharmacy"].done
	expectForbidden(t, "the pipeline", err)
	require.ErrorIs(t, err, client.ErrRefused)
	loads["lab-a"].waitForProgress(t)
	loads["lab-a"].isStopped.Store(true)
	require.NoError(t, <-loads["lab-a"].done)
	for name, load := range loads {
		storedCount := strings.Count(cluster.MustRun("", "read", "--log", name), "\n") - 1
		require.Equal(t, "records of "+name, int64(storedCount), load.savedCount.Load())
	}
}

func TestHandlesBindCloneAndCloseWhileTheWitnessesRestart(t *testing.T) {
	const handleCount = 3000
	cluster := startCluster(t)
	shared, witnesses := cluster.NewClient(), []string{"witness-1", "witness-2", "witness-3"}
	cluster.Must(cluster.Pause(witnesses...))
	var running sync.WaitGroup
	var savedCount, unknownCount atomic.Int64
	for index := range handleCount {
		handle := shared.Log("lab-a")
		running.Go(func() {
			_, err := handle.Append(cluster.NewContext(), []byte("record"))
			switch isClosed := index%10 == 0 && errors.Is(err, client.ErrClosed); {
			case err == nil:
				savedCount.Add(1)
			case isClosed && !errors.Is(err, client.ErrRefused):
				unknownCount.Add(1)
			case !isClosed:
				t.Errorf("the append of handle %d returned %v", index, err)
			}
		})
		if index%100 == 0 {
			clone := handle.Clone()
			running.Go(func() {
				defer clone.Close()
				if _, err := clone.GetBounds(cluster.NewContext()); err != nil {
					t.Errorf("the clone of closed handle %d returned %v", index, err)
				}
			})
		}
		if index%10 == 0 {
			running.Go(handle.Close)
		}
	}
	cluster.Must(cluster.Kill(witnesses...))
	cluster.Must(cluster.Start(witnesses...))
	running.Wait()
	bounds, err := shared.Log("lab-a").GetBounds(cluster.NewContext())
	require.NoError(t, err)
	if extraCount := int64(bounds.SavedOffset) - 1 - savedCount.Load(); extraCount < 0 || extraCount > unknownCount.Load() {
		t.Errorf("the log ends at %d after %d saved and %d unknown appends", bounds.SavedOffset, savedCount.Load(), unknownCount.Load())
	}
}

func TestOneWitnessOrNodeKeepsANewHandleFromADeletedLog(t *testing.T) {
	cluster := startCluster(t)
	status := cluster.ForLog("lab-a").AwaitHealthy()
	commitSet := status.Configuration.ListCommitSetNames()
	isInCommitSet := func(name string) bool { return slices.Contains(commitSet, name) }
	staleNames := slices.DeleteFunc([]string{"main-1", "main-2", "main-3"}, isInCommitSet)
	cluster.Must(cluster.AddPartition(linkemulator.Partition{From: staleNames}))
	cluster.DeleteLogs("lab-a")
	operator, pinnedPath := openAdmin(t, cluster), fmt.Sprintf("/v1/logs/lab-a/configuration?log_id=%d", status.LogID)
	require.WaitUntil(t, clustertest.Timeout, "witness-3 knows of the deletion", func() bool {
		code, _ := operator.sendRequest(http.MethodGet, "witness-3", pinnedPath)
		return code == http.StatusGone
	})
	for _, killed := range [][]string{{"witness-1", "witness-2"}, {"witness-3"}} {
		cluster.Must(cluster.Kill(killed...))
		shared := cluster.NewClient()
		handle := shared.Log("lab-a")
		require.WaitUntil(t, clustertest.Timeout, "a lookup has found the deleted log", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			defer cancel()
			_, err := handle.GetLogID(ctx)
			require.ErrorIs(t, err, context.DeadlineExceeded)
			return strings.Contains(err.Error(), "was deleted")
		})
		_, err := shared.Log("pharmacy").GetLogID(cluster.NewContext())
		require.NoError(t, err)
	}
	isReported := func() bool { return strings.Contains(operator.run("status --log lab-a").Stderr, "was deleted") }
	require.WaitUntil(t, clustertest.Timeout, "status has found the deleted log", isReported)
}
