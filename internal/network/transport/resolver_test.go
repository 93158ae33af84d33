package transport

import (
	"context"
	"errors"
	"net"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/wait"
)

// newFakeResolver has nameservers that each answer after a delay, with answerErr if it is set.
func newFakeResolver(answerErr error, delays ...time.Duration) *hostResolver {
	return &hostResolver{lookUp: func(ctx context.Context, _ string, firstNameserver int) ([]string, error) {
		if firstNameserver >= len(delays) {
			return nil, errNameserverSkipped
		}
		if wait.Sleep(ctx, delays[firstNameserver]); ctx.Err() != nil || answerErr != nil {
			return nil, errors.Join(ctx.Err(), answerErr)
		}
		return []string{"127.0.0.1"}, nil
	}}
}

func TestSlowNameserversDelayALookupButNeverPreventIt(t *testing.T) {
	const silent, callerTimeout = time.Hour, 3 * time.Second
	notFound := errors.New("no such host")
	for name, test := range map[string]struct {
		delays   []time.Duration
		err      error
		expected time.Duration
	}{
		"first is silent":             {[]time.Duration{silent, 0}, nil, nextNameserverDelay},
		"two are silent":              {[]time.Duration{silent, silent, 0}, nil, 2 * nextNameserverDelay},
		"slower than a caller waits":  {[]time.Duration{5 * time.Second}, nil, 5 * time.Second},
		"unknown name, second silent": {[]time.Duration{time.Millisecond, silent}, notFound, time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			resolver, start, err := newFakeResolver(test.err, test.delays...), time.Now(), context.DeadlineExceeded
			for errors.Is(err, context.DeadlineExceeded) && time.Since(start) < time.Minute {
				ctx, cancel := context.WithTimeout(t.Context(), callerTimeout)
				_, err = resolver.lookUpHost(ctx, "main-2.example")
				cancel()
			}
			if elapsed := time.Since(start); !errors.Is(err, test.err) || elapsed != test.expected {
				t.Errorf("%s: the result is %v after %s, expected %v after %s", name, err, elapsed, test.err, test.expected)
			}
		})
	}
}

func TestSkippingResolverDialsOnlyLaterNameservers(t *testing.T) {
	var dialed []string
	resolver := newSkippingResolver(1, func(_ context.Context, _, address string) (net.Conn, error) {
		dialed = append(dialed, address)
		return nil, syscall.ECONNREFUSED
	})
	for _, address := range []string{"first", "first", "second", "first", "third"} {
		_, _ = resolver.Dial(t.Context(), "udp", address)
	}
	if expected := []string{"second", "third"}; !slices.Equal(dialed, expected) {
		t.Errorf("dialed %q, expected %q", dialed, expected)
	}
}

func TestHedgedAttemptsDiscardLateSuccessesAndReportTheFirstError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		discarded := make(chan int)
		winner, err := runHedged(t.Context(), 2, time.Second, func(_ context.Context, index int) (int, error) {
			time.Sleep(time.Duration(1-index) * time.Minute)
			return index, nil
		}, func(late int) { discarded <- late })
		require.NoError(t, err)
		require.Equal(t, "winner", winner, 1)
		require.Equal(t, "discarded attempt", <-discarded, 0)

		errs := []error{syscall.ECONNREFUSED, syscall.ENETUNREACH}
		_, err = runHedged(t.Context(), 2, time.Second, func(_ context.Context, index int) (int, error) { return 0, errs[index] }, nil)
		require.Equal(t, "error", err, errs[0])
	})
}
