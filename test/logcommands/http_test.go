package logcommands

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// reply is a response, with the fields of its body if that is a JSON object.
type reply struct {
	status                          int
	header                          http.Header
	body                            string
	Code, Outcome, Producer, Cursor string
	Deleted                         bool
	Primary                         wire.Endpoint
	Replicas                        []wire.Endpoint
	Logs                            []struct{ ID uint64 }
}

// callProcess sends a request with the administrator's certificate, and a JSON body unless that is empty.
func callProcess(t *testing.T, cluster *clustertest.Cluster, name, method, path, body string) reply {
	t.Helper()
	target := "https://" + cluster.FindProcess(name).Address + path
	request, err := http.NewRequestWithContext(cluster.NewContext(), method, target, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := cluster.GetAdmin().GetHTTPClient().Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	result := reply{status: response.StatusCode, header: response.Header, body: string(content)}
	_ = json.Unmarshal(content, &result) // Other bodies leave the fields empty.
	return result
}

func (r reply) expect(t *testing.T, status int, code string) reply {
	t.Helper()
	if r.status != status || r.Code != code {
		t.Fatalf("response is %d %s, expected %d with code %q", r.status, r.body, status, code)
	}
	return r
}

func TestHTTPServesEachLogAndNeverItsSuccessor(t *testing.T) {
	cluster := startCluster(t)
	const path, record = "/v1/logs/orders", `{"records": [{"text": "a"}]}`
	call := func(name, method, path, body string) reply { return callProcess(t, cluster, name, method, path, body) }
	create := func() (id uint64, primary string) {
		created := call("witness-2", "POST", "/v1/logs", `{"names": ["orders"], "replicas": "main=3"}`).expect(t, 200, "")
		cluster.ForLog("orders").AwaitHealthy()
		referral := call("east-1", "POST", path+"/records", record).expect(t, 421, "not_primary")
		require.Equal(t, "outcome and count of replicas", fmt.Sprint(referral.Outcome, len(referral.Replicas)), "refused3")
		return created.Logs[0].ID, referral.Primary.Name
	}
	call("main-1", "POST", "/v1/logs", `{"names": ["orders"]}`).expect(t, 421, "not_witness")
	id, primary := create()
	pin := fmt.Sprint("?log_id=", id)

	producer := call(primary, "POST", path+"/producers", "").expect(t, 200, "").Producer
	retry := path + "/records?sequence=1&producer=" + producer
	cursor := call(primary, "POST", retry, record).expect(t, 200, "").Cursor
	read := call(primary, "GET", path+"/records"+pin, "").expect(t, 200, "")
	suffix := read.header.Get("Epochlog-Cluster")
	require.Equal(t, "cursor", strings.SplitN(cursor, ":", 3)[2], suffix)
	require.Equal(t, "ID", read.header.Get("Epochlog-Log-Id"), fmt.Sprint(id))
	require.Equal(t, "record", call(primary, "GET", path+"/records/0", "").body, "a")
	for _, resource := range []string{"/records?after=" + cursor, "/records?from=1&previous_cluster=" + suffix, "/primary", "/bounds"} {
		call(primary, "GET", path+resource, "").expect(t, 200, "")
	}
	call("main-1", "GET", "/v1/records?after="+cursor, "").expect(t, 409, "wrong_log")
	call("main-1", "GET", "/v1/logs/default/records", "").expect(t, 200, "")
	call("east-1", "GET", path+"/readyz", "").expect(t, 503, "unavailable")
	for _, name := range []string{"east-1", "witness-1"} {
		require.Equal(t, "count of logs", len(call(name, "GET", "/v1/logs?pattern=o*", "").expect(t, 200, "").Logs), 1)
		status := call(name, "GET", path+"/status", "")
		require.Equal(t, "whether the status is the log's", strings.Contains(status.body, `"log":"orders"`), true)
		call(name, "GET", "/v1/logs/nothing/status", "").expect(t, 404, "unknown_log")
		call(name, "GET", "/v1/logs/Orders/status", "").expect(t, 400, "malformed")
		call(name, "GET", path+"/status?log_id=0", "").expect(t, 400, "malformed")
		call(name, "GET", "/v1/status"+pin, "").expect(t, 400, "malformed")
	}
	call("witness-1", "POST", "/v1/changes", fmt.Sprintf(`{"kind": "delete_log", "log": %d}`, id)).expect(t, 400, "malformed")
	call("witness-1", "DELETE", path, `{"dry_run": true}`).expect(t, 400, "malformed")
	call("witness-1", "DELETE", path+"?dry_run=true", "").expect(t, 200, "")
	call("witness-1", "DELETE", path+pin, "").expect(t, 200, "")
	require.Equal(t, "deleted", call("east-1", "GET", path+"/records", "").expect(t, 404, "unknown_log").Deleted, true)

	_, primary = create()
	call("witness-1", "DELETE", path, "").expect(t, 400, "malformed")
	call("witness-1", "POST", path+"/trim", `{"offset": 0, "request_id": "retried"}`).expect(t, 400, "malformed")
	call(primary, "POST", retry, record).expect(t, 409, "wrong_log")
	call(primary, "POST", path+"/records?after="+cursor, record).expect(t, 409, "wrong_log")
	call(primary, "GET", path+"/records?from=0&previous_cluster="+suffix, "").expect(t, 409, "wrong_log")
	call(primary, "POST", path+"/records"+pin, record).expect(t, 410, "log_deleted")
	call(primary, "GET", path+"/status"+pin, "").expect(t, 410, "log_deleted")
	call("witness-2", "POST", path+"/trim"+pin, `{"offset": 0}`).expect(t, 410, "log_deleted")
	call("witness-2", "DELETE", path+pin, "").expect(t, 410, "log_deleted")
	require.Equal(t, "records of the new log", cluster.MustRun("", "read", "--log", "orders"), "")
}
