package main

import (
	"testing"

	"github.com/epochlog/epochlog/client/clienttest"
	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestInvalidUTF8IsRefused(t *testing.T) {
	store := NewStore(clienttest.NewCluster(t).NewClient())
	require.NoError(t, store.TakeOver(t.Context()))
	for key, value := range map[string]string{"name": "M\xfcller", "M\xfcller": "name"} {
		require.ErrorContains(t, store.Update(t.Context(), key, func(*string) (*string, error) { return &value, nil }), "not valid UTF-8")
	}
}
