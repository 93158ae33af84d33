package cli

import (
	"context"
	"time"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/node"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/postgres/expiry"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// confirmationTimeout bounds a node's read from the witnesses before it deletes a backup.
const confirmationTimeout = 30 * time.Second

// newBackupReviewer returns one that asks the witnesses under the node's certificate.
func newBackupReviewer(server *node.Host, process *config.Process) *expiry.Reviewer {
	readCommitted := func(ctx context.Context, known *topology.Configuration) (*topology.Configuration, error) {
		self := server.GetDefaultReplica()
		dialer := &transport.Dialer{Credentials: self.GetCredentials(), Cluster: process.Cluster, Proxy: process.Proxy}
		client := admin.NewClientWithHTTP(dialer.NewHTTPClient(), process.Cluster, process.Witnesses)
		defer client.Close()
		client.ReplyTimeout = confirmationTimeout
		cluster := client.LearnConfiguration(self.GetConfiguration())
		committed, err := client.ReadCommittedLog(ctx, &topology.View{Cluster: cluster.Cluster, Configuration: *known})
		if err != nil {
			return nil, err
		}
		return &committed.Configuration, nil
	}
	return expiry.NewReviewer(readCommitted, time.Now)
}
