package client

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestUnansweredFenceDoesNotBlameAReachableWitness(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	hasReturned := make(chan struct{})
	defer close(hasReturned)
	options := f.newOptions(f.authority)
	options.Witnesses = []Endpoint{f.startWitnessWith("waiting", http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			cancel()
			<-hasReturned
		}
	}))}
	_, _, err := f.openClient(options).FenceWriters(ctx)
	require.ErrorIs(t, err, ErrUnknown)
	if errors.Is(err, errNoWitness) || !strings.Contains(err.Error(), "until the log is writable") {
		t.Fatalf("FenceWriters returned %q, expected it to name the wait for a writable log", err)
	}
}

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
