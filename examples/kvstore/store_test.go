package main

import (
	"strconv"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestConcurrentIncrementsSurviveAFailover(t *testing.T) {
	const storeCount, incrementCount = 4, 20
	cluster := clustertest.Start(t, nil)
	ctx := cluster.NewContext()
	var group errgroup.Group
	for storeIndex := range storeCount {
		store := NewStore(cluster.NewClient())
		group.Go(func() (err error) {
			for index := 0; index < incrementCount && err == nil; index++ {
				if err = store.Update(ctx, "counter", incrementValue); err == nil && storeIndex == 0 && index == 0 {
					err = cluster.Kill("main-1")
				}
			}
			return err
		})
	}
	cluster.Must(group.Wait())

	store, expected := NewStore(cluster.NewClient()), strconv.Itoa(storeCount*incrementCount)
	actual, err := store.Get(ctx, "counter")
	if cluster.Must(err); actual == nil || *actual != expected {
		t.Fatalf("the store holds %v, expected a counter of %s", store.values, expected)
	}
	cluster.Must(store.Update(ctx, "counter", func(*string) (*string, error) { return nil, nil }))
	if actual, err := NewStore(cluster.NewClient()).Get(ctx, "counter"); actual != nil || err != nil {
		t.Fatalf("the deleted key has value %v and error %v", actual, err)
	}
}
