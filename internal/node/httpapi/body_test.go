package httpapi

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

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
