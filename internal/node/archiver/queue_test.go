package archiver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/storage/archive"
)

// Unless the primary sees a stall, it never elects a node whose mount works.
func TestQueuedUploaderReportsProgressOnlyWhileTheStoreAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, answers := newIdleHost(t, 12), make(chan struct{})
		defer close(answers)
		getSlots := archive.NewStorePool(archive.StoreOptions{}).GetSlots
		h.now = h.now.Add(time.Minute)
		for index, worker := range h.workers {
			h.stores[index].Intercept = func(operation, _ string) error {
				if operation == "list" {
					<-answers
				}
				return nil
			}
			jobs := worker.TakeJobs(h.now, h.locals[index])
			require.Equal(t, "count of jobs, a check and a pass", len(jobs), 2)
			go func() {
				_ = jobs[1].Run(&archive.Access{Lifetime: t.Context(), Source: emptySource{}, GetSlots: getSlots})
			}()
			synctest.Wait()
		}
		last := h.workers[11]
		reportsProgress := func() bool {
			previous := last.GetReport().Progress
			h.now = h.now.Add(checkInterval)
			last.TakeJobs(h.now, h.locals[11])
			return last.GetReport().IsIdle || last.GetReport().Progress != previous
		}
		reportsProgress()
		require.Equal(t, "whether it reports progress while the store hangs", reportsProgress(), false)
		answers <- struct{}{}
		synctest.Wait()
		require.Equal(t, "whether it reports progress after an answer to another log", reportsProgress(), true)
	})
}
