package pki

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestSeenClientsKeepTheLastCertificateOfEachHost(t *testing.T) {
	newSeen := func(host, serial string, second int64) SeenCertificate {
		return SeenCertificate{Identity: Identity{Name: "app", Serial: serial}, Host: host, SeenAt: time.Unix(second, 0)}
	}
	var seen SeenClients
	seen.Merge(newSeen("a", "2", 20), newSeen("a", "1", 10), newSeen("b", "1", 10))
	require.Equal(t, "certificates", seen.List(), []SeenCertificate{newSeen("a", "2", 20), newSeen("b", "1", 10)})
	revision := seen.GetRevision()
	seen.Merge(newSeen("a", "2", 1_000_000), newSeen("a", "2", 1_000_001))
	require.Equal(t, "revision", seen.GetRevision(), revision+1)

	for index := range 2 * MaxSeenClientCount {
		seen.Merge(newSeen(fmt.Sprint("host-", index), "3", int64(100+index)))
		seen.dropOldest()
	}
	listed := seen.List()
	require.Equal(t, "the table is bounded", len(listed) <= MaxSeenClientCount, true)
	require.Equal(t, "the remaining hosts", []string{listed[0].Host, listed[1].Host[:5]}, []string{"a", "host-"})
}
