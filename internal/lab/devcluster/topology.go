package devcluster

import (
	"fmt"
	"time"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// DefaultHistoryBytes is the history window of a topology that sets none.
const DefaultHistoryBytes = 1 << 30

// Site is the number of data nodes and witnesses to create in one site.
type Site struct {
	Name                    string
	NodeCount, WitnessCount int
}

// NewTopology returns a topology with the nodes SITE-1, SITE-2, ... and the
// witnesses witness-1, witness-2, ... The first site has the primary.
func NewTopology(sites []Site, links ...config.Link) *config.Topology {
	built := &config.Topology{Policy: topology.NewPolicy(topology.HistoryWindow{Bytes: DefaultHistoryBytes}), Links: links}
	for _, site := range sites {
		for index := range site.NodeCount {
			built.Nodes = append(built.Nodes, config.Node{Name: fmt.Sprintf("%s-%d", site.Name, index+1), Site: site.Name})
		}
		for range site.WitnessCount {
			built.Witnesses = append(built.Witnesses, config.Node{Name: fmt.Sprintf("witness-%d", len(built.Witnesses)+1), Site: site.Name})
		}
	}
	return built
}

// NewBirchmoorTopology returns nine data nodes and five witnesses in three sites.
func NewBirchmoorTopology() *config.Topology {
	return NewTopology([]Site{{"main", 3, 2}, {"east", 3, 2}, {"west", 3, 1}},
		config.Link{Sites: [2]string{"main", "east"}, RoundTrip: 10 * time.Millisecond},
		config.Link{Sites: [2]string{"main", "west"}, RoundTrip: 40 * time.Millisecond},
		config.Link{Sites: [2]string{"east", "west"}, RoundTrip: 50 * time.Millisecond})
}

// NewSmallTopology returns main-1 to main-3, east-1 and three witnesses.
func NewSmallTopology() *config.Topology {
	return NewTopology([]Site{{"main", 3, 2}, {"east", 1, 1}},
		config.Link{Sites: [2]string{"main", "east"}, RoundTrip: 10 * time.Millisecond})
}

// NewEstateTopology returns twelve data nodes in three sites that are 2 ms apart, and five witnesses with a majority outside each site.
// Its logs have sync_sites = 2.
func NewEstateTopology() *config.Topology {
	const roundTrip = 2 * time.Millisecond
	built := NewTopology([]Site{{"main", 4, 2}, {"east", 4, 2}, {"west", 4, 1}},
		config.Link{Sites: [2]string{"main", "east"}, RoundTrip: roundTrip},
		config.Link{Sites: [2]string{"main", "west"}, RoundTrip: roundTrip},
		config.Link{Sites: [2]string{"east", "west"}, RoundTrip: roundTrip})
	built.Policy.SyncSites = 2
	return built
}

// LoadTopology returns the topology "birchmoor", "estate" or "small", or reads a file.
func LoadTopology(nameOrPath string) (*config.Topology, error) {
	switch nameOrPath {
	case "birchmoor":
		return NewBirchmoorTopology(), nil
	case "estate":
		return NewEstateTopology(), nil
	case "small":
		return NewSmallTopology(), nil
	}
	loaded, err := config.LoadTopology(nameOrPath)
	if err != nil {
		return nil, fmt.Errorf("the topology is birchmoor, estate, small or a file: %w", err)
	}
	if loaded.Policy.History == (topology.HistoryWindow{}) {
		loaded.Policy.History.Bytes = DefaultHistoryBytes
	}
	return loaded, nil
}
