package httpapi_test

import (
	"crypto/tls"
	"errors"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/pki/pkitest"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/version"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// The expected access is written out here, and derived from nothing that the
// servers use.
var (
	admins   = []pki.Role{pki.RoleAdmin}
	writers  = []pki.Role{pki.RoleAdmin, pki.RoleWriter}
	readers  = []pki.Role{pki.RoleAdmin, pki.RoleWriter, pki.RoleReader}
	clients  = []pki.Role{pki.RoleAdmin, pki.RoleWriter, pki.RoleReader, pki.RoleMonitor}
	servers  = []pki.Role{pki.RoleNode, pki.RoleWitness}
	allRoles = slices.Concat(clients, servers)
)

// access lists the roles that each kind of process admits. Nil means that it
// has no such endpoint.
type access struct{ node, witness []pki.Role }

var routeAccess = map[string]access{
	"POST /v1/producers":       {node: writers},
	"POST /v1/records":         {node: writers},
	"GET /v1/records":          {node: readers},
	"GET /v1/records/{offset}": {node: readers},
	"GET /v1/bounds":           {node: readers},
	"GET /v1/segments":         {node: admins},
	"GET /v1/archive/check":    {node: admins},
	"GET /v1/digests":          {node: admins},
	"GET /primary":             {node: clients},
	"GET /standby":             {node: clients},
	"POST /v1/trust-disks":     {witness: admins},
	"GET /v1/bootstrap":        {witness: admins},
	"POST /v1/bootstrap":       {witness: admins},
	"POST /v1/changes":         {admins, admins},
	"POST /v1/trim":            {writers, writers},
	"POST /v1/writer-fence":    {writers, writers},
	"GET /v1/history":          {clients, clients},
	"GET /v1/access":           {admins, admins},
	"GET /v1/rights":           {readers, readers},
	"GET /v1/status":           {clients, clients},
	"GET /v1/check":            {clients, clients},
	"GET /v1/configuration":    {clients, clients},
	"GET /livez":               {clients, clients},
	"GET /readyz":              {clients, clients},
	"GET /metrics":             {clients, clients},
	"GET /openapi.yaml":        {clients, clients},
	"GET /v1/process":          {allRoles, allRoles},
	"GET /v1/process/logs":     {allRoles, allRoles},
	"GET /v1/logs":             {clients, clients},
	"POST /v1/logs":            {admins, admins},
	"DELETE /v1/logs/{log}":    {admins, admins},

	"GET /v1/writer-fence/cursor": {node: []pki.Role{pki.RoleWitness}},

	"GET /v1/consumers":                    {node: readers},
	"POST /v1/consumers/{consumer}":        {node: writers},
	"DELETE /v1/consumers/{consumer}":      {node: writers},
	"POST /v1/consumers/{consumer}/resume": {node: readers},
	"POST /v1/consumers/{consumer}/commit": {node: readers},
}

var serviceAccess = map[wire.Service]access{
	wire.ServiceControl:     {servers, servers},
	wire.ServiceReplication: {node: []pki.Role{pki.RoleNode}},
	wire.ServiceStripe:      {node: []pki.Role{pki.RoleNode}},
	wire.ServiceClient:      {node: readers},
	wire.ServiceRead:        {node: readers},
}

func (a access) listTargets() map[string][]pki.Role {
	return map[string][]pki.Role{"main-1": a.node, "main-2": a.node, "witness-1": a.witness}
}

// Package httpapi tests that openapi.yaml has every route.
func TestAccessTableHasEveryRoute(t *testing.T) {
	var document struct{ Paths map[string]map[string]any }
	require.NoError(t, yaml.Unmarshal([]byte(readRepositoryFile(t, "internal/node/httpapi/openapi.yaml")), &document))
	var expected []string
	for path, operations := range document.Paths {
		for method := range operations {
			expected = append(expected, strings.ToUpper(method)+" "+path)
		}
	}
	slices.Sort(expected)
	if actual := slices.Sorted(maps.Keys(routeAccess)); !slices.Equal(actual, expected) {
		t.Errorf("routeAccess has %q, expected %q", actual, expected)
	}
}

func newDialer(t *testing.T, cluster *clustertest.Cluster, role pki.Role) *transport.Dialer {
	var files pki.Files
	if name, isServer := map[pki.Role]string{pki.RoleNode: "east-1", pki.RoleWitness: "witness-3"}[role]; isServer {
		process, err := config.LoadProcess(cluster.GetConfigPath(name))
		require.NoError(t, err)
		files = process.TLS
	} else {
		_, issued := issueContext(t, cluster, role)
		files = issued.TLS
	}
	credentials, err := pki.Load(files)
	require.NoError(t, err)
	return &transport.Dialer{Credentials: credentials, Cluster: credentials.GetIdentity().Cluster}
}

func TestEveryRoleAgainstEveryEndpoint(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.NewStableTopology())
	cluster.MustRun("", "access", "grant", "test-writer", "--log", "default", "--rights", "read,append,trim,fence")
	for _, role := range allRoles {
		t.Run(string(role), func(t *testing.T) {
			dialer := newDialer(t, cluster, role)
			checkRoutes(t, cluster, dialer.NewHTTPClient(), role)
			for service, expected := range serviceAccess {
				for name, roles := range expected.listTargets() {
					if actual := isServiceAdmitted(t, dialer, cluster.FindProcess(name).Address, service); actual != slices.Contains(roles, role) {
						t.Errorf("service %s on %s admitted the client: %t", service, name, actual)
					}
				}
			}
			if slices.Contains(readers, role) {
				checkNativeAppend(t, cluster, dialer, slices.Contains(writers, role))
			}
		})
	}
	t.Run("no valid certificate", func(t *testing.T) { checkInvalidCertificates(t, cluster) })
	t.Run("revoked", func(t *testing.T) { checkRevokedCertificate(t, cluster) })

	expected := strings.Repeat("native\n", len(writers))
	if actual := cluster.MustRun("", "read"); actual != expected {
		t.Errorf("log is %q, expected only the permitted appends %q", actual, expected)
	}
}

// checkRoutes sends a body that every POST with side effects finds invalid.
func checkRoutes(t *testing.T, cluster *clustertest.Cluster, client *http.Client, role pki.Role) {
	// An unknown consumer would get the status of a missing endpoint, so the name is malformed.
	replacer := strings.NewReplacer("{offset}", "0", "{log}", "default", "{consumer}", "!")
	for endpoint, expected := range routeAccess {
		method, path, _ := strings.Cut(replacer.Replace(endpoint), " ")
		for name, roles := range expected.listTargets() {
			actual, err := sendRequest(cluster.NewContext(), client, method, "https://"+cluster.FindProcess(name).Address+path, "application/json", nil)
			require.NoError(t, err)
			isMissing, isForbidden := actual.status == http.StatusNotFound, actual.status == http.StatusForbidden
			if isMissing != (roles == nil) || isForbidden != (roles != nil && !slices.Contains(roles, role)) || actual.status == http.StatusInternalServerError {
				t.Errorf("%s on %s: response is %d %.200s, expected access for %v only", endpoint, name, actual.status, actual.body, roles)
			}
		}
	}
}

// isServiceAdmitted does not use Dialer.Dial, which refuses some combinations
// before the server can.
func isServiceAdmitted(t *testing.T, dialer *transport.Dialer, address string, service wire.Service) bool {
	configuration := dialer.Credentials.NewClientTLS("")
	configuration.NextProtos = []string{"epochlog"}
	connection, err := tls.Dial("tcp", address, configuration)
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(clustertest.Timeout)))
	require.NoError(t, wire.WriteMessage(connection, &wire.Hello{Protocol: service.GetProtocolVersion(), Cluster: dialer.Cluster, Service: service, Versions: version.GetSupported()}))
	require.NoError(t, connection.CloseWrite())
	_, _, err = wire.NewReader(connection).ReadFrame(wire.MaxFrameBytes)
	refusal, found := errors.AsType[*wire.Error](err)
	return !found || refusal.Code != wire.CodeForbidden
}

func checkNativeAppend(t *testing.T, cluster *clustertest.Cluster, dialer *transport.Dialer, isPermitted bool) {
	conn, err := dialer.Dial(cluster.NewContext(), wire.Endpoint{Address: cluster.FindProcess(cluster.AwaitHealthy().Primary).Address}, wire.ServiceClient)
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetDeadline(time.Now().Add(clustertest.Timeout)))
	payload := record.Payload(nil).AppendRecord([]byte("native"))
	require.NoError(t, wire.WriteMessage(conn, &wire.Append{NotBefore: wire.AnyOffset, ExpectedOffset: wire.AnyOffset, Checksum: payload.ComputeChecksum(), Payload: payload}))
	for {
		frameType, body, err := conn.Frames.ReadFrame(wire.MaxFrameBytes)
		require.NoError(t, err)
		if frameType != wire.TypeAppendResult {
			continue
		}
		result, err := wire.ParseAppendResult(body)
		require.NoError(t, err)
		if expected := map[bool]wire.Code{true: wire.CodeOK, false: wire.CodeForbidden}[isPermitted]; result.Code != expected {
			t.Errorf("result of a native append is %s, expected %s", result.Code, expected)
		}
		return
	}
}

func checkInvalidCertificates(t *testing.T, cluster *clustertest.Cluster) {
	bundle := pkitest.NewAuthority(t).IssueBundle(pki.RoleAdmin, "admin")
	foreign, err := tls.X509KeyPair(bundle.Certificate, bundle.Key)
	require.NoError(t, err)
	for _, certificate := range []*tls.Certificate{{}, &foreign} {
		configuration := newDialer(t, cluster, pki.RoleMonitor).Credentials.NewClientTLS("")
		configuration.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate, nil }
		for _, name := range []string{"main-1", "witness-1"} {
			for _, protocol := range []string{"epochlog", "http/1.1"} {
				configuration.NextProtos = []string{protocol}
				// In TLS 1.3, the server's verdict arrives after the client's handshake.
				connection, err := tls.Dial("tcp", cluster.FindProcess(name).Address, configuration)
				require.NoError(t, err)
				if _, err := connection.Read(make([]byte, 1)); err == nil || !strings.Contains(err.Error(), "remote error: tls") {
					t.Errorf("%s on %s: first read returned %v, expected a TLS alert", protocol, name, err)
				}
				_ = connection.Close()
			}
		}
	}
}

// checkRevokedCertificate revokes a client whose connections are already open.
func checkRevokedCertificate(t *testing.T, cluster *clustertest.Cluster) {
	dialer := newDialer(t, cluster, pki.RoleReader)
	client := dialer.NewHTTPClient()
	findProblem := func(expected int) (problem error) {
		for _, process := range cluster.ListProcesses() {
			actual, err := sendRequest(cluster.NewContext(), client, http.MethodGet, "https://"+process.Address+"/livez", "", nil)
			problem = errors.Join(problem, err, expectStatus(process.Name, actual, expected))
		}
		return problem
	}
	require.NoError(t, findProblem(http.StatusOK))
	revocation := topology.Revocation{Serial: dialer.Credentials.GetIdentity().Serial}
	require.NoError(t, cluster.ApplyChange(cluster.NewContext(), topology.Change{Kind: topology.KindRevoke, Revocation: revocation}))
	clustertest.WaitUntil(t, func() error { return findProblem(http.StatusForbidden) })
	if isServiceAdmitted(t, dialer, cluster.FindProcess("main-1").Address, wire.ServiceRead) {
		t.Error("a revoked certificate may still read")
	}
}
