package httpapi

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestChunkedBodyReservesMemoryInProportionToItsSize(t *testing.T) {
	budget := newBodyBudget()
	readChunked := func(byteCount int) (func(), error) {
		_, release, err := budget.readBody(httptest.NewRequest(http.MethodPost, "/", io.MultiReader(bytes.NewReader(make([]byte, byteCount)))), 3)
		return release, err
	}
	var releases []func()
	for range 8 {
		release, err := readChunked(3 << 20)
		require.NoError(t, err)
		releases = append(releases, release)
	}
	for _, release := range releases {
		release()
	}
	// Each of these needs the whole budget, and so shows that all was returned.
	for range 2 {
		_, err := readChunked(maxAppendBodyBytes + 1)
		require.ErrorIs(t, err, &wire.Error{Code: wire.CodeTooLarge})
	}
}

// barrierReader is empty, and blocks until all that share its WaitGroup have been read.
type barrierReader struct{ arrivals *sync.WaitGroup }

func (r barrierReader) Read([]byte) (int, error) {
	r.arrivals.Done()
	r.arrivals.Wait()
	return 0, io.EOF
}

func TestChunkedBodiesThatFillTheBudgetDoNotDeadlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bodyCount = 8
		budget, part := newBodyBudget(), make([]byte, 5<<20)
		var arrivals, reading sync.WaitGroup
		arrivals.Add(bodyCount)
		for range bodyCount {
			reading.Go(func() {
				body := io.MultiReader(bytes.NewReader(part), barrierReader{&arrivals}, bytes.NewReader(part))
				if _, release, err := budget.readBody(httptest.NewRequest(http.MethodPost, "/", body), 2); err != nil {
					t.Error(err)
				} else {
					release()
				}
			})
		}
		reading.Wait()
	})
}
