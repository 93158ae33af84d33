package authority_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/version"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// asyncName is the async standby that stays a member.
const asyncName = "east-1"

func startCluster(t *testing.T) *clustertest.Cluster {
	layout := devcluster.NewTopology([]devcluster.Site{{Name: "main", NodeCount: 3, WitnessCount: 3}, {Name: "east", NodeCount: 3, WitnessCount: 2}})
	layout.Policy.SyncTimeout, layout.FailureTimeout = clustertest.NewStableTopology().Policy.SyncTimeout, time.Minute // A busy machine must cause no epoch.
	return clustertest.Start(t, layout)
}

// copyCredentials returns credentials that a later renewal of the bundle does not change.
func copyCredentials(t *testing.T, c *clustertest.Cluster, name string) *pki.Credentials {
	process, err := config.LoadProcess(c.GetConfigPath(name))
	require.NoError(t, err)
	authority, authorityError := os.ReadFile(process.TLS.Authority)
	certificate, certificateError := os.ReadFile(process.TLS.Certificate)
	key, keyError := os.ReadFile(process.TLS.Key)
	credentials, err := pki.NewCredentials(pki.Bundle{Authority: authority, Certificate: certificate, Key: key})
	require.NoError(t, errors.Join(authorityError, certificateError, keyError, err))
	return credentials
}

func issueCredentials(t *testing.T, c *clustertest.Cluster, role pki.Role, name string) *pki.Credentials {
	clientContext, err := config.LoadContext(c.GetContextPath())
	require.NoError(t, err)
	certificate, certificateError := os.ReadFile(filepath.Join(clientContext.AuthorityDirectory, "certificate.pem"))
	key, keyError := os.ReadFile(filepath.Join(clientContext.AuthorityDirectory, "key.pem"))
	authority, err := pki.ParseAuthority(clientContext.Cluster, certificate, key)
	require.NoError(t, errors.Join(certificateError, keyError, err))
	bundle, err := authority.Issue(pki.Request{Role: role, Name: name})
	require.NoError(t, err)
	credentials, err := pki.NewCredentials(bundle)
	require.NoError(t, err)
	return credentials
}

// awaitEpoch waits until every member and witness knows the newest epoch.
func awaitEpoch(t *testing.T, c *clustertest.Cluster) (current *topology.View) {
	clustertest.WaitUntil(t, func() error {
		current = c.GetStatus().Configuration
		for _, endpoint := range listEndpoints(current) {
			if _, err := c.GetAdmin().FetchConfiguration(t.Context(), admin.RestoreSource{Node: endpoint, Epoch: current.Epoch}); err != nil {
				return err
			}
		}
		return nil
	})
	return current
}

func listEndpoints(current *topology.View) []wire.Endpoint {
	return slices.Concat(admin.ListNodeEndpoints(current), admin.ListWitnessEndpoints(current))
}

// sender is a certificate that has no authority.
type sender struct {
	credentials *pki.Credentials
	cluster     ids.ClusterID
	address     string

	mutex   sync.Mutex
	replies map[string][]*wire.Control
}

func newSender(credentials *pki.Credentials) *sender {
	return &sender{credentials: credentials, cluster: credentials.GetIdentity().Cluster, replies: map[string][]*wire.Control{}}
}

// listenForReplies takes the address of a stopped process, since control replies are dialed.
func (s *sender) listenForReplies(t *testing.T, address string) {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	s.address = address
	mesh := transport.NewMesh(nil, transport.MeshHandlers{Receive: func(from wire.Peer, reply *wire.Control) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.replies[from.Name] = append(s.replies[from.Name], reply)
	}})
	server := &transport.Server{
		Credentials: s.credentials, Cluster: s.cluster, Logger: slog.New(slog.DiscardHandler),
		Services: map[wire.Service]func(context.Context, *transport.Conn){wire.ServiceControl: mesh.ServeConn},
	}
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(t.Context(), listener) })
	t.Cleanup(func() {
		serving.Wait()
		mesh.Close()
	})
}

// exchangeFrames sends message on a new connection, and returns the types of all replies
// and the refusal, if any. It does not use transport.Dialer, which refuses some services itself.
func (s *sender) exchangeFrames(t *testing.T, to wire.Endpoint, service wire.Service, message wire.Message) (replies []wire.Type, refusal *wire.Error) {
	configuration := s.credentials.NewClientTLS(to.Name)
	configuration.NextProtos = []string{"epochlog"}
	connection, err := tls.Dial("tcp", to.Address, configuration)
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(clustertest.Timeout)))
	hello := &wire.Hello{Protocol: service.GetProtocolVersion(), Cluster: s.cluster, Service: service, Address: s.address, Versions: version.GetSupported()}
	require.NoError(t, wire.WriteMessage(connection, frameList{hello, message}))
	_ = connection.CloseWrite() // The recipient may have closed it already.
	for reader := wire.NewReader(connection); ; {
		frameType, _, err := reader.ReadFrame(wire.MaxFrameBytes)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("%s keeps a %s connection open after its end", to.Name, service)
		} else if err != nil {
			refusal, _ = errors.AsType[*wire.Error](err)
			return replies, refusal
		}
		replies = append(replies, frameType)
	}
}

// sendEverything sends every frame of every service that admits the sender, each on its own connection.
func (s *sender) sendEverything(t *testing.T, to wire.Endpoint, forger *forger, admitted []wire.Service) {
	for _, service := range []wire.Service{wire.ServiceControl, wire.ServiceReplication, wire.ServiceClient, wire.ServiceReceiver, wire.ServiceRead} {
		var messages []wire.Message
		for _, message := range forger.listFrames() {
			messages = append(messages, message)
		}
		if !slices.Contains(admitted, service) {
			if replies, refusal := s.exchangeFrames(t, to, service, frameList(messages)); len(replies) > 0 || refusal == nil || refusal.Code != wire.CodeForbidden {
				t.Errorf("service %s of %s replied with the frame types %v and the error %v, expected only a refusal", service, to.Name, replies, refusal)
			}
			continue
		}
		if service == wire.ServiceControl {
			var controls frameList
			for _, samples := range forger.listControls() {
				for _, control := range samples {
					controls = append(controls, control)
				}
			}
			messages = append(messages, append(controls, &wire.Control{Poll: &wire.Poll{Epochs: wire.Epochs{ids.DefaultLog: 0}}}))
		}
		for _, message := range messages {
			replies, _ := s.exchangeFrames(t, to, service, message)
			harmless := []wire.Type{wire.TypeKeepalive, wire.TypeAnnounce}
			if _, isHeartbeat := message.(*wire.Heartbeat); isHeartbeat { // Its echo is the keepalive of a connection with idle logs.
				harmless = append(harmless, wire.TypeHeartbeat)
			}
			if slices.ContainsFunc(replies, func(reply wire.Type) bool { return !slices.Contains(harmless, reply) }) {
				t.Errorf("service %s of %s answered %T with the frame types %v", service, to.Name, message, replies)
			}
		}
	}
}

// checkControlReplies waits for the answer to the last Poll, which follows any other reply.
func (s *sender) checkControlReplies(t *testing.T, from string, current *topology.View) {
	clustertest.WaitUntil(t, func() error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if len(s.replies[from]) == 0 {
			return fmt.Errorf("%s has not announced the configuration", from)
		}
		for _, reply := range s.replies[from] {
			if reply.Announce == nil || reply.Announce.FindDefaultView().Epoch != current.Epoch {
				t.Errorf("%s replied %.200s, expected only epoch %d", from, encodeJSON(reply), current.Epoch)
			}
		}
		return nil
	})
}

// checkRoutes covers the routes that change state or return records, and the one that
// admits members. test/httpapi has the matrix of every role and route.
func (s *sender) checkRoutes(t *testing.T, to wire.Endpoint, isWitness bool) {
	routes := []string{"GET /v1/process", "GET /v1/status", "POST /v1/changes", "POST /v1/trim", "POST /v1/writer-fence"}
	if isWitness {
		routes = append(routes, "POST /v1/trust-disks", "GET /v1/bootstrap", "POST /v1/bootstrap")
	} else {
		routes = append(routes, "POST /v1/records", "POST /v1/producers", "GET /v1/records")
	}
	client := (&transport.Dialer{Credentials: s.credentials, Cluster: s.cluster}).NewHTTPClient()
	defer client.CloseIdleConnections()
	for _, route := range routes {
		method, path, _ := strings.Cut(route, " ")
		request, err := http.NewRequestWithContext(t.Context(), method, "https://"+to.Address+path, nil)
		require.NoError(t, err)
		response, err := client.Do(request)
		require.NoError(t, err)
		if _ = response.Body.Close(); response.StatusCode != http.StatusForbidden {
			t.Errorf("%s on %s has status %d, expected %d", route, to.Name, response.StatusCode, http.StatusForbidden)
		}
	}
}

func (s *sender) checkRecipient(t *testing.T, to wire.Endpoint, forger *forger, isRevoked bool) {
	role, witness := s.credentials.GetIdentity().Role, forger.current.FindWitnessByName(to.Name)
	var admitted []wire.Service
	if role.IsServer() && !isRevoked {
		admitted = append(admitted, wire.ServiceControl)
	}
	if witness != nil {
		forger.recipientID = witness.ID
	} else if role == pki.RoleNode && !isRevoked {
		admitted = append(admitted, wire.ServiceReplication)
	}
	s.sendEverything(t, to, forger, admitted)
	if len(admitted) > 0 && (witness != nil || role == pki.RoleWitness) {
		s.checkControlReplies(t, to.Name, forger.current)
	}
	if role.IsServer() {
		s.checkRoutes(t, to, witness != nil)
	}
}

func TestOnlyMembersChangeState(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.MustRun("first\nsecond\n", "append")
	before := c.GetStatus().Configuration
	for _, command := range []string{
		"standby remove east-2", "standby remove east-3", "witness remove witness-4", "witness remove witness-5", "cert revoke east-3", "cert revoke witness-5",
	} {
		c.MustRun("", append(strings.Fields(command), "--yes")...)
	}
	c.Must(c.Kill("east-2", "east-3", "witness-4", "witness-5"))
	current := awaitEpoch(t, c)

	for _, testCase := range []struct {
		name        string
		credentials *pki.Credentials
		isRevoked   bool
	}{
		{"removed node", copyCredentials(t, c, "east-2"), false},
		{"removed witness", copyCredentials(t, c, "witness-4"), false},
		{"revoked node", copyCredentials(t, c, "east-3"), true},
		{"revoked witness", copyCredentials(t, c, "witness-5"), true},
		{"node that was never added", issueCredentials(t, c, pki.RoleNode, "east-9"), false},
		{"witness that was never added", issueCredentials(t, c, pki.RoleWitness, "witness-9"), false},
		{"witness role with the primary's name", issueCredentials(t, c, pki.RoleWitness, "main-1"), false},
		{"node role with a witness's name", issueCredentials(t, c, pki.RoleNode, "witness-1"), false},
		{"monitor role with the primary's name", issueCredentials(t, c, pki.RoleMonitor, "main-1"), false},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			s, identity := newSender(testCase.credentials), testCase.credentials.GetIdentity()
			s.listenForReplies(t, c.FindProcess("east-3").Address)
			forger := &forger{current: current, witnessID: forgedNumber}
			if former := before.FindWitnessByName(identity.Name); former != nil {
				forger.witnessID = former.ID
			}
			for _, name := range []string{"main-1", current.ListCommitSetNames()[2], asyncName, "witness-1", "witness-2", "witness-3"} {
				s.checkRecipient(t, wire.Endpoint{Name: name, Address: c.FindProcess(name).Address}, forger, testCase.isRevoked)
			}
			if actual := c.GetStatus().Epoch; actual != current.Epoch {
				t.Fatalf("the newest epoch is %d, expected %d", actual, current.Epoch)
			}
		})
	}

	// Halted or misled witnesses could not commit this, nor could misled nodes carry it out.
	c.Must(c.Start("east-2"))
	c.MustRun("", "standby", "resync", "east-2", "--yes", "--wait")
	require.Equal(t, "the term", c.AwaitHealthy().Term, current.Term)
	for _, name := range []string{"main-1", "east-2"} {
		require.Equal(t, "the log of "+name, c.MustRun("", "read", "--node", name, "--min-offset", "1"), "first\nsecond\n")
	}
}

func TestAddingAUsedNameRevokesItsEarlierCertificates(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	for kind, name := range map[string]string{"standby": "east-3", "witness": "witness-5"} {
		former, process := newSender(copyCredentials(t, c, name)), c.FindProcess(name)
		c.MustRun("", kind, "remove", name, "--yes")
		// The running process reloads the new bundle, so the addition completes.
		c.MustRun("", kind, "add", name, "--site", process.Site, "--address", process.Address, "--wait")
		for _, endpoint := range listEndpoints(awaitEpoch(t, c)) {
			if _, refusal := former.exchangeFrames(t, endpoint, wire.ServiceControl, wire.Signal(wire.TypeKeepalive)); refusal == nil || !strings.Contains(refusal.Message, "revoked") {
				t.Errorf("%s answered the earlier certificate of %s with %v, expected a revocation", endpoint.Name, name, refusal)
			}
		}
	}
	c.AwaitHealthy()
}

// The command may end between the commit and the bundle, which then holds a revoked certificate.
func TestRepeatedAdditionReplacesARevokedCertificate(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, nil)
	c.MustRun("", "standby", "remove", "east-1", "--yes")
	process := c.FindProcess("east-1")
	addition := process.NewAddChange()
	addition.Revocation = topology.Revocation{Name: "main-1", IssuedBefore: time.Now()}
	if _, err := c.GetAdmin().Submit(c.NewContext(), addition); !errors.Is(err, admin.ErrRefused) {
		t.Fatalf("an addition that revokes another name returned %v, expected a refusal", err)
	}
	addition.Revocation.Name = process.Name
	_, err := c.GetAdmin().Submit(c.NewContext(), addition)
	require.NoError(t, err)
	c.MustRun("", "standby", "add", process.Name, "--site", process.Site, "--address", process.Address, "--wait")
}

func TestKeyThatEveryoneCanReadIsRefused(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, nil)
	clientContext, err := config.LoadContext(c.GetContextPath())
	require.NoError(t, err)
	c.Must(c.Kill("east-1"))
	process, err := config.LoadProcess(c.GetConfigPath("east-1"))
	require.NoError(t, err)
	for path, arguments := range map[string][]string{
		clientContext.TLS.Key: {"history"},
		process.TLS.Key:       {"node", "--config", c.GetConfigPath("east-1")},
		filepath.Join(clientContext.AuthorityDirectory, "key.pem"): {"cert", "issue", "--role", "reader", "reports"},
	} {
		require.NoError(t, os.Chmod(path, 0o644))
		if result := c.Run("", arguments...); result.Status == 0 || !strings.Contains(result.Stderr, "chmod o-rw "+path) {
			t.Errorf("%q with mode 0644 gave %v, expected a refusal with the fix", arguments, result)
		}
		require.NoError(t, os.Chmod(path, 0o440))
	}
	c.Must(c.Start("east-1"))
	c.MustRun("", "cert", "issue", "--role", "reader", "reports")
	c.AwaitHealthy()
}
