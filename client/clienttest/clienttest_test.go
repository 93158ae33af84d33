package clienttest_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/client/clienttest"
)

func TestClusterFailsOverRefusesAndRecovers(t *testing.T) {
	cluster := clienttest.NewCluster(t)
	log := cluster.NewClient()
	appendAt := func(offset client.Offset) {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := log.AppendAt(ctx, offset, []byte("record")); err != nil {
			t.Fatal(err)
		}
	}
	appendAt(0)
	first := cluster.GetPrimary()
	cluster.StopNode(first)
	appendAt(1)
	if primary := cluster.GetPrimary(); primary == first {
		t.Fatalf("the primary is still %s", primary)
	}

	cluster.StopNode("node-4")
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err := log.AppendAt(ctx, 2, []byte("record"))
	if !errors.Is(err, client.ErrRefused) && !errors.Is(err, client.ErrUnknown) {
		t.Fatalf("the error with two nodes stopped is %v, expected a failure", err)
	}
	cluster.StartNode(first)
	if _, err := log.Append(t.Context(), []byte("record")); err != nil {
		t.Fatal(err)
	}
}

func TestNamedLogFailsOverAndIsDeleted(t *testing.T) {
	cluster := clienttest.NewCluster(t)
	cluster.CreateLogs("orders", "audit")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c := cluster.NewClient()
	cluster.StopNode(cluster.GetLogPrimary("orders"))
	if _, err := c.Log("orders").AppendAt(ctx, 0, []byte("record")); err != nil {
		t.Fatal(err)
	}
	cluster.DeleteLog("audit")
	if _, err := c.Log("audit").Append(ctx, []byte("record")); !errors.Is(err, client.ErrUnknownLog) {
		t.Fatalf("the error for a deleted log's name is %v, expected ErrUnknownLog", err)
	}
}
