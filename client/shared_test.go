package client_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
)

func newRandomBytes(byteCount int) []byte {
	data := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It never fails.
	return data
}

// verifyRecord reads the record at offset, and compares it with expected.
func verifyRecord(ctx context.Context, c *client.Client, offset client.Offset, expected []byte) error {
	reader := c.NewReader(client.ReadOptions{From: &offset, Count: 1})
	defer reader.Close()
	record, err := reader.Next(ctx)
	if err == nil && !bytes.Equal(record.Data, expected) {
		return fmt.Errorf("the %d bytes at offset %d differ from the %d bytes that were appended", len(record.Data), offset, len(expected))
	}
	return err
}

// A GetBounds frame that is written during a large append must not land inside it.
func TestLargeAppendsBesideGetBoundsKeepTheirBytes(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, nil)
	options, err := client.LoadOptions(cluster.GetContextPath())
	cluster.Must(err)
	options.Hooks.OnConnectionError = func(node string, err error) { t.Errorf("the connection to %s failed: %v", node, err) }
	c, err := client.New(options)
	cluster.Must(err)
	defer c.Close()
	ctx, cancel := context.WithCancel(cluster.NewContext())
	var group errgroup.Group
	group.Go(func() error {
		for {
			if _, err := c.GetBounds(ctx); ctx.Err() != nil {
				return nil
			} else if err != nil {
				return err
			}
		}
	})
	group.Go(func() error {
		defer cancel()
		source := newRandomBytes(15 << 20)
		for _, mebibytes := range []int{2, 15, 5, 9} {
			data := source[len(source)-mebibytes<<20:]
			offset, err := c.Append(ctx, data)
			if err == nil {
				err = verifyRecord(ctx, c, offset, data)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	cluster.Must(group.Wait())
}
