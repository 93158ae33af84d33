package witness

import (
	"errors"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// ErrBootstrapped is the result of Server.Serve after Server.AcceptGenesis. The caller opens the witness again.
var ErrBootstrapped = errors.New("the witness has stored a new cluster's first configuration")

// GetBootstrapTicket returns a random ID of this process, or an empty string if it has ever had a configuration.
func (s *Server) GetBootstrapTicket() string {
	return queryCore(s, func() string {
		if s.core.replica != nil || s.configuration.Load() != nil {
			return ""
		}
		return s.bootstrapTicket
	})
}

// AcceptGenesis checks a request to start a new cluster. start makes Serve store genesis and return, so call it after the reply.
func (s *Server) AcceptGenesis(ticket string, genesis *topology.View) (start func(), err error) {
	switch {
	case ticket == "" || ticket != s.GetBootstrapTicket():
		return nil, topology.Refuse("the ticket is not that of a process of %s that has never had a configuration", s.process.Name)
	case genesis == nil || genesis.ClusterID != s.process.Cluster || genesis.FindWitnessByName(s.process.Name) == nil:
		return nil, topology.Refuse("the configuration is not of cluster %s, or has no witness named %s", s.process.Cluster, s.process.Name)
	}
	if err := genesis.Validate(); err != nil {
		return nil, topology.Refuse("the configuration is invalid: %v", err)
	}
	return func() { s.genesis.Store(genesis); s.stop(nil) }, nil
}

// storeGenesis follows the closing of the core. It returns nil if none was accepted.
func (s *Server) storeGenesis() error {
	genesis := s.genesis.Load()
	if genesis == nil {
		return nil
	} else if s.GetBootstrapTicket() == "" { // A leader has admitted it meanwhile.
		return ErrBootstrapped
	} else if err := Bootstrap(vfs.OS, s.process.DataDirectory, genesis, s.process.Name); err != nil {
		return err
	}
	return ErrBootstrapped
}
