package access_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
)

// startDelayedPost returns once the server has admitted the request and waits for body. finish sends that, and returns the status.
func (u *user) startDelayedPost(processName, path, mediaType, body string) (finish func() int) {
	reader, writer := io.Pipe()
	isAdmitted, statuses := make(chan struct{}), make(chan int, 1)
	ctx := httptrace.WithClientTrace(u.cluster.NewContext(), &httptrace.ClientTrace{Got100Continue: func() { close(isAdmitted) }})
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+u.cluster.FindProcess(processName).Address+path, reader)
	require.NoError(u.t, err)
	request.Close, request.ContentLength = true, int64(len(body))
	request.Header = http.Header{"Content-Type": {mediaType}, "Expect": {"100-continue"}}
	go func() {
		defer close(statuses)
		if response, err := u.dialer.NewHTTPClient().Do(request); err == nil {
			statuses <- response.StatusCode
			_ = response.Body.Close()
		}
	}()
	select {
	case <-isAdmitted:
	case status := <-statuses:
		u.t.Fatalf("POST %s ended with status %d before its body", path, status)
	}
	return func() int {
		_, _ = io.WriteString(writer, body) // The status shows a failure.
		_ = writer.Close()
		return <-statuses
	}
}

func TestRightsAreCheckedWhereRequestsTakeEffect(t *testing.T) {
	cluster := startCluster(t)
	operator, lab := openAdmin(t, cluster), newUser(t, cluster, pki.RoleWriter, "lab")
	operator.expectSuccess("consumer create billing --log lab-a")
	operator.expectSuccess("access grant lab --log lab-a --rights read,append,trim,fence")
	primary := cluster.ForLog("lab-a").AwaitHealthy().Primary
	requests := map[string]func() int{
		"append": lab.startDelayedPost(primary, "/v1/logs/lab-a/records", "application/octet-stream", "late"),
		"reset":  lab.startDelayedPost(primary, "/v1/logs/lab-a/consumers/billing", "application/json", `{"reset": true, "at_end": true}`),
		"trim":   lab.startDelayedPost("witness-1", "/v1/logs/lab-a/trim", "application/json", `{"offset": 1}`),
		"fence":  lab.startDelayedPost("witness-2", "/v1/logs/lab-a/writer-fence", "application/json", `{}`),
	}
	operator.expectSuccess("access revoke lab")
	for name, finish := range requests {
		// On a stalled host, the server may have given up on the body.
		if status := finish(); status != http.StatusForbidden && status != http.StatusServiceUnavailable {
			t.Errorf("the %s whose body followed the revocation has status %d, expected 403", name, status)
		}
	}
	operator.expectSuccess("read --log lab-a --from 0", "lab-a\n")

	// A witness that lacks a grant must not refuse for good what the others permit.
	cluster.Must(cluster.AddPartition(linkemulator.Partition{From: []string{"witness-1"}}))
	operator.run("access grant lab --log lab-a --rights read,append,fence --timeout 1ms")
	if status, body := lab.sendRequest(http.MethodPost, "witness-1", "/v1/logs/lab-a/writer-fence"); status != http.StatusServiceUnavailable {
		t.Errorf("a cut-off witness answers a granted fence with status %d, expected 503: %s", status, body)
	}
	cluster.Heal()
	cluster.AwaitHealthy()

	// A silent node may still serve the clients that reach it. One that has stopped cannot.
	silent := "main-3"
	if cluster.GetStatus().Primary == silent {
		silent = "main-2"
	}
	cluster.Must(cluster.Pause(silent))
	for _, command := range []string{"access revoke lab", "cert revoke lab --yes"} {
		if result := operator.run(command + " --timeout 2s"); result.Status != 4 {
			t.Errorf("%s while %s is frozen: expected status 4, actual %v", command, silent, result)
		}
	}
	cluster.Must(cluster.Kill(silent))
	operator.expectSuccess("access revoke lab --wait", "except on "+silent)
}

func TestCertificateGetsNoMoreThanItsRoleAndGrantsState(t *testing.T) {
	cluster := startCluster(t)
	operator := openAdmin(t, cluster)

	sensor := newUser(t, cluster, pki.RoleWriter, "sensor")
	operator.expectSuccess("consumer create billing")
	for _, command := range []string{"writer fence", "consumer delete billing", "consumer create billing --reset"} {
		sensor.expectFailure(command, "has never had a grant")
	}
	sensor.expectSuccess("consumer create own")
	sensor.expectSuccess("consumer delete own")
	operator.expectSuccess("access revoke sensor --rights read", "then has only append")
	sensor.expectFailure("writer fence", "lacks the right fence")
	sensor.expectSuccess("append")

	alice, bob := newUser(t, cluster, pki.RoleAdmin, "alice"), newUser(t, cluster, pki.RoleAdmin, "bob")
	bob.expectSuccess("append")
	alice.expectFailure("access revoke bob", "has role admin")
	alice.expectSuccess("access revoke carol", "grants do not restrict a certificate with role admin")

	operator.expectSuccess("log create oncology --replicas main=2 --wait")
	drained := cluster.ForLog("oncology").AwaitHealthy().Primary
	reader := newUser(t, cluster, pki.RoleReader, "reports")
	clustertest.WaitUntil(t, func() error {
		operator.run("drain " + drained + " --yes --timeout 1ms") // It is refused while the node is slow to answer.
		if _, body := operator.sendRequest(http.MethodGet, drained, "/v1/process"); !strings.Contains(body, "in log oncology, ") {
			return fmt.Errorf("the drain of %s is not blocked by the log oncology: %s", drained, body)
		}
		return nil
	})
	if _, body := reader.sendRequest(http.MethodGet, drained, "/v1/process"); strings.Contains(body, "oncology") {
		t.Errorf("the status of a drain names a hidden log: %s", body)
	}

	removed := openProcess(t, cluster, "witness-3")
	cluster.MustRunWhenReachable("witness", "remove", "witness-3", "--yes")
	clustertest.WaitUntil(t, func() error {
		if status, body := removed.sendRequest(http.MethodGet, "main-1", "/v1/logs/missing/writer-fence/cursor?epoch=1"); status != http.StatusForbidden {
			return fmt.Errorf("a removed witness gets status %d, expected 403: %s", status, body)
		}
		return nil
	})
}
