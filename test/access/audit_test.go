package access_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
)

// listAuditEntries returns a line "CERTIFICATE ACTION LOG KIND" for each entry of any process.
func listAuditEntries(t *testing.T, cluster *clustertest.Cluster) string {
	var entries strings.Builder
	for _, process := range cluster.ListProcesses() {
		output, err := os.ReadFile(cluster.GetLogPath(process.Name))
		require.NoError(t, err)
		for line := range bytes.Lines(output) {
			var entry struct{ Msg, Certificate, Action, Log, Kind string }
			if json.Unmarshal(line, &entry) == nil && entry.Msg == "audit" {
				fmt.Fprintln(&entries, strings.TrimSpace(strings.Join([]string{entry.Certificate, entry.Action, entry.Log, entry.Kind}, " ")))
			}
		}
	}
	return entries.String()
}

func awaitAuditEntries(t *testing.T, cluster *clustertest.Cluster, expected ...string) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		actual := listAuditEntries(t, cluster)
		for _, entry := range expected {
			if !strings.Contains("\n"+actual, "\n"+entry+"\n") {
				return fmt.Errorf("the audit trail lacks %q:\n%s", entry, actual)
			}
		}
		return nil
	})
}

func TestAuditTrailNamesTheCertificateOfEachAccess(t *testing.T) {
	cluster := startCluster(t)
	operator, lab := openAdmin(t, cluster), newUser(t, cluster, pki.RoleWriter, "lab")
	web, quiet := newUser(t, cluster, pki.RoleReader, "web"), newUser(t, cluster, pki.RoleWriter, "quiet")
	operator.expectSuccess("access grant lab --log lab-a --rights read,append,trim")
	operator.expectSuccess("access grant quiet --log lab-a --rights append")
	quiet.expectSuccess("append --log lab-a")
	lab.expectSuccess("read --log lab-a", "lab-a")
	lab.expectSuccess("trim --log lab-a --yes 1")
	lab.expectFailure("read --log pharmacy")
	clustertest.WaitUntil(t, func() error {
		if status, body := web.sendRequest(http.MethodGet, "main-1", "/v1/records/0"); status != http.StatusOK {
			return fmt.Errorf("the read got status %d: %s", status, body)
		}
		return nil
	})
	web.sendRequest(http.MethodPost, "main-1", "/v1/records")
	awaitAuditEntries(t, cluster, "admin change  create_log", "admin change default grant_access", "lab read lab-a", "lab change lab-a trim",
		"lab refusal pharmacy", "web read default", "web refusal default")
	if entries := listAuditEntries(t, cluster); strings.Contains(entries, "quiet") || strings.Contains(entries, "lab refusal default") {
		t.Errorf("expected no entry for a permitted append, and no refusal for the lookup of a log:\n%s", entries)
	}
}
