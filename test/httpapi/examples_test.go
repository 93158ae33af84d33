package httpapi_test

import (
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/testenv"
	"github.com/epochlog/epochlog/internal/network/pki"
)

func TestCurlExample(t *testing.T) {
	t.Parallel()
	testenv.FindProgram(t, "curl")
	testenv.FindProgram(t, "jq")
	cluster := clustertest.Start(t, clustertest.NewStableTopology())
	_, operator := issueContext(t, cluster, pki.RoleAdmin)
	output, err := newProgram(cluster.NewContext(), t, "sh", repositoryRoot+"/examples/http/tour.sh",
		filepath.Dir(operator.TLS.Key), cluster.FindProcess("east-1").Address).Output()
	if err != nil {
		t.Fatalf("%v, after:\n%s", err, output)
	}
	for _, expected := range []string{
		`{"outcome":"saved","offset":1,"count":2,"cursor":"2:`, `attempt 2: {"outcome":"saved","offset":3,"count":1,"cursor":"3:`,
		`"base64":"AAH/"`, `{"type":"end","next_offset":4}`, "\nadmit 17\n", "removed standby east-1",
	} {
		if !strings.Contains(string(output), expected) {
			t.Errorf("output lacks %q:\n%s", expected, output)
		}
	}
}

func TestPythonExampleSurvivesFailover(t *testing.T) {
	t.Parallel()
	const recordCount, script = 300, repositoryRoot + "/examples/http/client.py"
	python := testenv.FindProgram(t, "python3")
	cluster := clustertest.Start(t, clustertest.NewStableTopology())
	contextPath, _ := issueContext(t, cluster, pki.RoleWriter)
	var input strings.Builder
	for index := range recordCount {
		fmt.Fprintf(&input, "record %d \xff\n", index)
	}
	records := startProgram(t, newProgram(cluster.NewContext(), t, python, script, "follow", contextPath, "0", strconv.Itoa(recordCount)))
	writer := newProgram(cluster.NewContext(), t, python, script, "append", contextPath)
	writer.Stdin = strings.NewReader(input.String())
	offsets := startProgram(t, writer)

	for index := range recordCount {
		if !offsets.Scan() || !strings.HasPrefix(offsets.Text(), strconv.Itoa(index)+":") {
			t.Fatalf("writer printed cursor %q, expected one of offset %d", offsets.Text(), index)
		}
		if expected := fmt.Sprintf("record %d \xff", index); !records.Scan() || records.Text() != expected {
			t.Fatalf("follower printed %q, expected %q", records.Text(), expected)
		}
		if index == 10 {
			cluster.Must(cluster.Kill("main-1"))
		}
	}
	awaitSuccessor(cluster, "main-1")
	if actual := cluster.MustRun("", "read"); actual != input.String() {
		t.Errorf("log has %d records, expected exactly the %d of the input", strings.Count(actual, "\n"), recordCount)
	}
}
