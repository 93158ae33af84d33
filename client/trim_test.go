package client

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestTrimFailsOnlyIfMostWitnessesRejectIt(t *testing.T) {
	t.Parallel()
	f, foreign := newFakeCluster(t), newFakeCluster(t)
	commitTrim := func(http.ResponseWriter, *http.Request) {}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	options := f.newOptions(f.authority)
	options.Witnesses = []Endpoint{foreign.startWitness("reused", commitTrim), f.startWitness("running", commitTrim)}
	require.NoError(t, f.openClient(options).Trim(ctx, 1))

	options.Witnesses = options.Witnesses[:1]
	if err := f.openClient(options).Trim(ctx, 1); !isRejection(err) || ctx.Err() != nil {
		t.Fatalf("Trim returned %v, expected a rejection before the deadline", err)
	}
}
