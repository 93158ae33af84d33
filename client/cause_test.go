package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/producer"
)

func TestErrorMatchesOnlyItsOwnOutcomeWhateverTheContextsCause(t *testing.T) {
	for name, cause := range map[string]error{
		"conflict": producer.Refuse(&ConflictError{}), "unknown": fmt.Errorf("%w: %w", ErrUnknown, ErrClosed), "diverged": ErrDiverged, "end of file": io.EOF,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFakeCluster(t)
			c := f.newClient()
			expectOutcome := func(call string, err, expected error) {
				t.Helper()
				require.ErrorContains(t, err, cause.Error())
				for _, target := range []error{ErrRefused, ErrUnknown, ErrConflict, ErrClosed, ErrDiverged, io.EOF, context.Canceled} {
					if isExpected := errors.Is(expected, target) || errors.Is(target, context.Canceled); errors.Is(err, target) != isExpected {
						t.Errorf("%s: errors.Is(%q, %q) is %t", call, err, target, !isExpected)
					}
				}
			}
			ctx, cancel := context.WithCancelCause(t.Context())
			done := startAppend(ctx, c, "a")
			receive(t, f.nodes[0].appends)
			pipeline := c.NewPipeline(ctx)
			require.NoError(t, pipeline.Append(func(Offset, error) {}, []byte("b")))
			receive(t, f.nodes[0].appends)
			cancel(cause)
			expectOutcome("Append in flight", receive(t, done).err, ErrUnknown)
			expectOutcome("Pipeline", pipeline.Close(), ErrUnknown)
			expectOutcome("later Append", receive(t, startAppend(ctx, c, "c")).err, ErrRefused)
			expectOutcome("Trim", c.Trim(ctx, 0), ErrRefused)
			_, err := c.GetBounds(ctx)
			expectOutcome("GetBounds", err, nil)
			reader := c.NewReader(ReadOptions{Follow: true})
			defer reader.Close()
			_, err = reader.Next(ctx)
			expectOutcome("Next", err, nil)
		})
	}
}
