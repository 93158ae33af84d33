package transport

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// SurveyTimeout bounds how long silent servers delay the start of a client or an empty process.
	SurveyTimeout = 500 * time.Millisecond
	// fetchTimeout is that of a dial.
	fetchTimeout = 10 * time.Second
	// maxConfigurationBytes exceeds a configuration at all of topology's limits.
	maxConfigurationBytes = 4 << 20
)

// SurveyServers calls ask for every witness at once. It returns when most witnesses, and at least two servers, have
// answered, when all have failed, or after SurveyTimeout. One answer is not enough, since it may be from a revoked server.
// The remaining calls continue.
//
// If too few witnesses answer, it asks two random nodes, and another for each that fails. Witnesses are also late
// when thousands of clients start together, and asking every node would then multiply that load.
func SurveyServers(witnesses, nodes []wire.Endpoint, ask func(wire.Endpoint) (hasAnswered bool)) {
	const minAnswerCount = 2
	results := make(chan bool, len(witnesses)+len(nodes))
	pendingCount, missingCount := 0, max(minAnswerCount, len(witnesses)/2+1)
	startCall := func(server wire.Endpoint) {
		pendingCount++
		go func() { results <- ask(server) }()
	}
	for _, witness := range witnesses {
		startCall(witness)
	}
	nodeOrder := rand.Perm(len(nodes))
	askNodes := func(count int) {
		for ; count > 0 && len(nodeOrder) > 0; count, nodeOrder = count-1, nodeOrder[1:] {
			startCall(nodes[nodeOrder[0]])
		}
	}
	lateTimer, timeout := time.After(SurveyTimeout/2), time.After(SurveyTimeout)
	for missingCount > 0 {
		if pendingCount < missingCount {
			askNodes(missingCount - pendingCount)
		}
		if pendingCount == 0 {
			return
		}
		select {
		case hasAnswered := <-results:
			pendingCount--
			if hasAnswered {
				missingCount--
			} else if lateTimer == nil {
				askNodes(1)
			}
		case <-lateTimer:
			lateTimer = nil
			askNodes(minAnswerCount)
		case <-timeout:
			return
		}
	}
}

// FetchConfiguration returns the configuration that source knows, and the certificate with which it answered.
// query is empty, or that of GET /v1/configuration with its "?".
func (d *Dialer) FetchConfiguration(ctx context.Context, source wire.Endpoint, query string) (*topology.View, pki.Identity, error) {
	var process struct {
		Configuration topology.View `json:"configuration"`
	}
	path, reply := "/v1/configuration"+query, any(&process.Configuration)
	if d.Credentials.GetIdentity().Role.IsServer() { // No other route admits a node or witness.
		path, reply = "/v1/process", &process
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+source.Address+path, nil)
	if err != nil {
		return nil, pki.Identity{}, err
	}
	request.Close = true
	response, err := d.NewHTTPClientFor(source.Name).Do(request)
	if err != nil {
		return nil, pki.Identity{}, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, pki.Identity{}, fmt.Errorf("%s answered GET %s with status %s", source.Name, path, response.Status)
	}
	server, err := pki.IdentifyPeer(response.TLS)
	if err == nil {
		err = json.NewDecoder(io.LimitReader(response.Body, maxConfigurationBytes)).Decode(reply)
	}
	if err == nil {
		err = process.Configuration.Validate()
	}
	if err != nil {
		return nil, pki.Identity{}, err
	}
	return &process.Configuration, server, nil
}

// afterEveryCertificate, as a Revocation's IssuedBefore, covers all certificates of a name.
var afterEveryCertificate = time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)

// RefuseFormerSeeds prepares a node or witness without a configuration. Until the next SetRevocations, its Credentials
// refuse every certificate that any of seeds knows to be revoked, and every name that one knows to be removed.
func (d *Dialer) RefuseFormerSeeds(ctx context.Context, seeds []wire.Endpoint) {
	ctx, cancel := context.WithCancel(ctx)
	var requests sync.WaitGroup
	var learned pki.LearnedRevocations
	requests.Add(len(seeds))
	SurveyServers(seeds, nil, func(seed wire.Endpoint) bool {
		defer requests.Done()
		configuration, _, err := d.FetchConfiguration(ctx, seed, "")
		if err != nil {
			return false
		}
		learned.Merge(configuration.Revocations)
		// A seed that reports its own removal names its successors, and may be the only way to them.
		if removed := configuration.ListRemovedNames(); !slices.Contains(removed, seed.Name) {
			for _, name := range removed {
				learned.Merge([]topology.Revocation{{Name: name, IssuedBefore: afterEveryCertificate}})
			}
		}
		return true
	})
	cancel()
	requests.Wait()
	d.Credentials.SetRevocations(learned.List())
}
