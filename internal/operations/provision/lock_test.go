package provision

import (
	"context"
	"sync"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

func TestConcurrentRotationsAgreeOnOneAuthority(t *testing.T) {
	_, opened := initSample(t)
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, UseIssuer(t.Context(), opened.context, func(*Issuer) error {
		return UseIssuer(canceled, opened.context, (*Issuer).CreateNextAuthority)
	}), vfs.ErrLocked)

	var commands sync.WaitGroup
	authorityIDs, failures := make([]string, 8), make([]error, 8)
	for index := range authorityIDs {
		commands.Go(func() {
			failures[index] = UseIssuer(t.Context(), opened.context, func(issuer *Issuer) (err error) {
				if err = issuer.CreateNextAuthority(); err == nil {
					authorityIDs[index] = issuer.next.GetID()
				}
				return err
			})
		})
	}
	commands.Wait()
	for index, id := range authorityIDs {
		require.NoError(t, failures[index])
		require.Equal(t, "the next authority", id, authorityIDs[0])
	}
}
