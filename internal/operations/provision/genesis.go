package provision

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const genesisFileName = "genesis.json"

// Genesis is the first configuration of a cluster whose bundles have no data. It exists only until that cluster has started.
type Genesis struct {
	Configuration *topology.View `json:"configuration"`
	// Tickets holds, by name, the ticket of each witness process that may be given Configuration. It is stored before the first is used.
	Tickets map[string]string `json:"tickets,omitempty"`

	path string
}

func writeGenesis(context *config.Context, configuration *topology.View) error {
	return (&Genesis{Configuration: configuration, path: filepath.Join(context.AuthorityDirectory, genesisFileName)}).Store()
}

// UseGenesis calls bootstrap with the Genesis of clientContext, which no other process has meanwhile. It deletes it if that succeeds.
func UseGenesis(ctx context.Context, clientContext *config.Context, bootstrap func(*Genesis) error) error {
	return lockAuthority(ctx, clientContext, func() error { return consumeGenesis(clientContext, bootstrap) })
}

func consumeGenesis(context *config.Context, bootstrap func(*Genesis) error) error {
	genesis := &Genesis{path: filepath.Join(context.AuthorityDirectory, genesisFileName)}
	content, err := os.ReadFile(genesis.path)
	if errors.Is(err, fs.ErrNotExist) {
		return topology.Refuse("%s does not exist: the cluster was started already, or `epochlog init` ran without --empty-volumes. "+
			"If it has lost its disks, use `epochlog failover --trust-disks` or `epochlog init --from-archive`", genesis.path)
	}
	if err == nil {
		err = json.Unmarshal(content, genesis)
	}
	if err == nil && (genesis.Configuration == nil || genesis.Configuration.ClusterID != context.Cluster) {
		err = fmt.Errorf("it has no configuration of cluster %s", context.Cluster)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", genesis.path, err)
	}
	if err := bootstrap(genesis); err != nil {
		return err
	}
	return errors.Join(os.Remove(genesis.path), syncDirectory(os.Open(context.AuthorityDirectory)))
}

// Store replaces the file durably.
func (g *Genesis) Store() error {
	content, err := json.Marshal(g)
	if err != nil {
		return err
	}
	return writeFile(g.path, content)
}
