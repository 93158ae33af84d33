package access_test

import (
	"errors"
	"maps"
	"math"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// What a writer needs, other than one right. The tables are derived from nothing that the servers use.
const (
	anyRight    = "any right"
	adminRole   = "role admin"
	witnessRole = "role witness"
	// noRight admits every client. The response omits the logs that it may not see.
	noRight = "no right"
)

var routeRights = map[string]string{
	"POST /v1/producers": "append", "POST /v1/records": "append", "POST /v1/trim": "trim", "POST /v1/writer-fence": "fence",
	"GET /v1/records": "read", "GET /v1/records/{offset}": "read", "GET /v1/rights": "read",
	"GET /v1/consumers": "read", "POST /v1/consumers/{consumer}/resume": "read", "POST /v1/consumers/{consumer}/commit": "read",
	"POST /v1/consumers/{consumer}": "trim", "DELETE /v1/consumers/{consumer}": "trim",

	"GET /v1/bounds": anyRight, "GET /v1/history": anyRight, "GET /v1/status": anyRight, "GET /v1/check": anyRight,
	"GET /v1/configuration": anyRight, "GET /v1/process": anyRight,
	"GET /primary": anyRight, "GET /standby": anyRight, "GET /readyz": anyRight,

	"GET /v1/segments": adminRole, "GET /v1/archive/check": adminRole, "GET /v1/digests": adminRole, "POST /v1/trust-disks": adminRole,
	"GET /v1/bootstrap": adminRole, "POST /v1/bootstrap": adminRole,
	"POST /v1/changes": adminRole, "GET /v1/access": adminRole, "POST /v1/logs": adminRole, "DELETE /v1/logs/{log}": adminRole,

	"GET /v1/writer-fence/cursor": witnessRole,

	"GET /livez": noRight, "GET /metrics": noRight, "GET /openapi.yaml": noRight, "GET /v1/process/logs": noRight, "GET /v1/logs": noRight,
}

type operation struct {
	LogPath  string   `yaml:"x-log-path"`
	ServedBy []string `yaml:"x-served-by"`
}

// listOperations relies on the test of package httpapi that openapi.yaml has every route.
func listOperations(t *testing.T) map[string]operation {
	data, err := os.ReadFile("../../internal/node/httpapi/openapi.yaml")
	require.NoError(t, err)
	var document struct {
		Paths map[string]map[string]operation
	}
	require.NoError(t, yaml.Unmarshal(data, &document))
	operations := map[string]operation{}
	for path, byMethod := range document.Paths {
		for method, entry := range byMethod {
			operations[strings.ToUpper(method)+" "+path] = entry
		}
	}
	return operations
}

// Each writer is named after its one right, on lab-a.
func TestEachRequestNeedsItsRight(t *testing.T) {
	operations := listOperations(t)
	require.Equal(t, "routes with a decision", slices.Sorted(maps.Keys(routeRights)), slices.Sorted(maps.Keys(operations)))
	cluster := startCluster(t)
	operator := openAdmin(t, cluster)
	operator.expectSuccess("access grant pharmacist --log pharmacy --rights read")
	for _, right := range []string{"read", "append", "trim", "fence"} {
		writer := newUser(t, cluster, pki.RoleWriter, right)
		operator.expectSuccess("access grant " + right + " --log lab-a --rights " + right)
		for route, entry := range operations {
			for _, kind := range entry.ServedBy {
				writer.checkRoute(route, entry, kind, right)
			}
		}
		for _, logName := range []string{"lab-a", "pharmacy", "default"} {
			status := cluster.ForLog(logName).AwaitHealthy()
			for _, request := range listNativeRequests(status.LogID) {
				expected := logName != "lab-a" || request.right != anyRight && request.right != right
				if actual := writer.isForbidden(status.Primary, request.service, request.messages); actual != expected {
					t.Errorf("%T on %s with the right %s on lab-a: forbidden = %t",
						request.messages[len(request.messages)-1], logName, right, actual)
				}
			}
		}
	}
	operator.checkClientFrameTypes()

	reader := newUser(t, cluster, pki.RoleReader, "remote-reader")
	for _, request := range listNativeRequests(ids.DefaultLog) {
		if request.right != anyRight && request.right != "read" && !reader.isForbidden("main-1", request.service, request.messages) {
			t.Errorf("a reader may send %+v, which needs the right %s", request.messages[0], request.right)
		}
	}
	for _, process := range []string{"main-1", "witness-1"} {
		for _, path := range []string{"/v1/history", "/v1/status", "/v1/check", "/v1/configuration", "/v1/process", "/v1/logs", "/metrics"} {
			_, body := reader.sendRequest(http.MethodGet, process, path)
			if strings.Contains(body, "pharmac") || strings.Contains(body, "lab-a") {
				t.Errorf("%s of %s shows other logs to a reader of `default`: %s", path, process, body)
			}
		}
	}
}

func (u *user) checkRoute(route string, entry operation, kind, right string) {
	method, path, _ := strings.Cut(route, " ")
	process, required := map[string]string{"node": "main-1", "witness": "witness-1"}[kind], routeRights[route]
	send := func(path, logName string) (int, string) {
		return u.sendRequest(method, process, strings.NewReplacer("{offset}", "0", "{consumer}", "billing", "{log}", logName).Replace(path))
	}
	if kind == "node" && (path == "/v1/history" || path == "/v1/trim" || path == "/v1/writer-fence") {
		if status, body := send(entry.LogPath, "nonexistent"); status != http.StatusMisdirectedRequest {
			u.t.Errorf("%s on a node: status is %d, expected a referral to the witnesses for every name: %s", route, status, body)
		}
		return
	}
	if kind == "witness" && path == "/readyz" {
		required, entry.LogPath = noRight, ""
	}
	isDiscovery := path == "/v1/configuration" || path == "/v1/process" && kind == "witness"
	status, body := send(path, "lab-a")
	if (status == http.StatusOK) != (required == noRight || isDiscovery) || status != http.StatusOK && status != http.StatusForbidden {
		u.t.Errorf("%s on a %s, with no right on `default`: status is %d: %s", route, kind, status, body)
	}
	if strings.Contains(body, "pharmac") {
		u.t.Errorf("%s on a %s shows another team's log or certificate: %s", route, kind, body)
	}
	if entry.LogPath == "" {
		return
	}
	status, body = send(entry.LogPath, "lab-a")
	if (status != http.StatusForbidden) != (required == anyRight || required == right) || strings.Contains(body, "pharmac") {
		u.t.Errorf("%s of lab-a on a %s, with the right %s: status is %d: %s", route, kind, right, status, body)
	}
	status, body = send(entry.LogPath, "pharmacy")
	_, unknownBody := send(entry.LogPath, "nonexistent")
	if status != http.StatusForbidden || strings.ReplaceAll(body, "pharmacy", "nonexistent") != unknownBody {
		u.t.Errorf("%s on a %s: another team's log gives %d %s, and an unknown name %s", route, kind, status, body, unknownBody)
	}
}

type nativeRequest struct {
	service  wire.Service
	right    string
	messages []wire.Message
}

func listNativeRequests(log ids.LogID) []nativeRequest {
	payload := record.Payload(nil).AppendRecord([]byte("native"))
	message := &wire.Append{
		Log: log, NotBefore: wire.AnyOffset, ExpectedOffset: wire.AnyOffset, Checksum: payload.ComputeChecksum(), Payload: payload,
	}
	return []nativeRequest{
		{wire.ServiceClient, "append", []wire.Message{message}},
		{wire.ServiceClient, anyRight, []wire.Message{&wire.LinkSelect{Log: log}, &wire.Locate{Log: log}}},
		{wire.ServiceClient, anyRight, []wire.Message{&wire.GetBounds{Log: log}}},
		{wire.ServiceClient, "read", []wire.Message{&wire.Commit{Log: log, Name: "absent"}}},
		{wire.ServiceRead, "read", []wire.Message{&wire.ReadRequest{Log: log}}},
		{wire.ServiceReceiver, "append", []wire.Message{&wire.ReceiverStatus{Log: log, State: wire.ReceiverSpare}}},
		{wire.ServiceReceiver, "read", []wire.Message{&wire.ReceiverStatus{Log: log, State: wire.ReceiverNodeQuery}}},
		{wire.ServiceReceiver, "read", []wire.Message{&wire.ReceiverStatus{Log: log, State: wire.ReceiverFeed}}},
		{wire.ServiceReceiver, "fence", []wire.Message{&wire.ReceiverStatus{Log: log, State: wire.ReceiverQuery}}},
	}
}

// exchangeFrames returns the refusal in the last reply to messages, or nil.
func (u *user) exchangeFrames(nodeName string, service wire.Service, messages []wire.Message) (refusal *wire.Error) {
	conn, err := u.dialer.Dial(u.cluster.NewContext(), wire.Endpoint{Address: u.cluster.FindProcess(nodeName).Address}, service)
	require.NoError(u.t, err)
	defer conn.Close()
	require.NoError(u.t, conn.SetDeadline(time.Now().Add(clustertest.Timeout)))
	var expectedLog ids.LogID
	for _, message := range messages {
		require.NoError(u.t, wire.WriteMessage(conn, message))
		if locate, isLocate := message.(*wire.Locate); isLocate {
			expectedLog = locate.Log
		}
	}
	for {
		frameType, body, err := conn.Frames.ReadFrame(wire.MaxFrameBytes)
		if refusal, isRefusal := errors.AsType[*wire.Error](err); isRefusal {
			return refusal
		}
		require.NoError(u.t, err)
		switch frameType { //nolint:exhaustive // Any other frame is a permitted answer.
		case wire.TypeLinkSelect, wire.TypeKeepalive:
		case wire.TypeAppendResult:
			result, err := wire.ParseAppendResult(body)
			require.NoError(u.t, err)
			return &wire.Error{Code: result.Code, Message: result.Message}
		case wire.TypeCommitResult:
			result, err := wire.ParseCommitResult(body)
			require.NoError(u.t, err)
			return &wire.Error{Code: result.Code, Message: result.Message}
		case wire.TypeLocation:
			location, err := wire.ParseJSON[wire.Location](body)
			require.NoError(u.t, err)
			if location.Log == expectedLog {
				return location.Refusal
			}
			require.Equal(u.t, "saved offset of `default` in a referral", location.SavedOffset, 0)
		default:
			return nil
		}
	}
}

func (u *user) isForbidden(nodeName string, service wire.Service, messages []wire.Message) bool {
	refusal := u.exchangeFrames(nodeName, service, messages)
	return refusal != nil && refusal.Code == wire.CodeForbidden
}

// checkClientFrameTypes fails if a session accepts a type of request that has no decision here.
func (u *user) checkClientFrameTypes() {
	// The last three have no reply, and the first of them takes the right append.
	decided := []wire.Type{
		wire.TypeAppend, wire.TypeLocate, wire.TypeGetBounds, wire.TypeCommit, wire.TypeCloseProducer, wire.TypeLinkSelect, wire.TypeLinkClose,
	}
	for number := range math.MaxUint8 + 1 {
		frameType := wire.Type(number)
		if frameType.IsIgnored() || slices.Contains(decided, frameType) {
			continue
		}
		refusal := u.exchangeFrames("main-1", wire.ServiceClient, []wire.Message{wire.Signal(frameType), &wire.Locate{}})
		if refusal == nil || !strings.Contains(refusal.Message, "is not valid on a client connection") {
			u.t.Errorf("a session answers frame type %d with %v; decide which right it needs", number, refusal)
		}
	}
}
