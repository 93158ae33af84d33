package e2e

import (
	"flag"
	"os"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/experiment"
	"github.com/epochlog/epochlog/internal/lab/history"
)

var fullLoad = flag.Bool("full-load", false, "run the demo at 40,000 records/s, and check its pauses")

const lightLoad = " --topology small --rate 200 --connections 10 --history-bytes 1MiB --directory . --json"

func expectEmptyDirectory(t *testing.T, directory string) {
	t.Helper()
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Fatalf("the directory holds %v (error: %v), expected nothing", entries, err)
	}
}

func TestDemoSavesEveryRecordAndCleansUp(t *testing.T) {
	commandLine := "demo --json --directory . --rate 40000 --connections 3000"
	if !*fullLoad {
		t.Parallel()
		commandLine = "demo --json --directory . --rate 300 --connections 30 --phase 200ms"
	}
	directory := t.TempDir()
	result := clustertest.RunBinary(t, directory, "", strings.Fields(commandLine)...)
	// The report is printed only if every check but that of the pauses has passed.
	if result.Stdout == "" || *fullLoad && result.Status != 0 {
		t.Fatal(result)
	}
	report := decodeJSON[experiment.DemoReport](t, result.Stdout)
	if !report.Changes.Verified || !report.Failover.Verified || report.Failover.Saved == 0 ||
		report.IdenticalReplicas != 9 || report.NewPrimary == report.OldPrimary || report.PrimaryPeakBytes > 512<<20 {
		t.Fatalf("expected verified records, 9 identical replicas, a new primary and at most 512 MiB, but: %v", result)
	}
	expectEmptyDirectory(t, directory)
}

func TestEstateDemoSavesEveryRecordAndCleansUp(t *testing.T) {
	if !*fullLoad {
		t.Skip("it starts 18 processes; set -full-load to run it")
	}
	directory := t.TempDir()
	result := clustertest.RunBinary(t, directory, "", strings.Fields("demo --estate --json --directory .")...)
	if result.Status != 0 {
		t.Fatal(result)
	}
	report := decodeJSON[experiment.EstateReport](t, result.Stdout)
	if !report.Changes.Verified || !report.Failover.Verified || report.MovedReplicas < 2 || report.FailedOverLogs == 0 {
		t.Fatalf("expected verified records, moved replicas and a failover, but: %v", result)
	}
	expectEmptyDirectory(t, directory)
}

func TestFaultsRunChecksEveryPromise(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	report := decodeJSON[history.Report](t, s.run("", "faults run --seed 1 --duration 1s --max-pause 5s"+lightLoad))
	if len(report.Verdicts) != 18 || report.Saved == 0 || report.Epochs < 2 {
		t.Fatalf("the report is %+v, expected 18 verdicts, appends and changes", report)
	}
	expectEmptyDirectory(t, s.directory)
}

func TestFaultsObserveDetectsForeignRecords(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, nil)
	c.MustRun("written before the run\n", "append")
	observe := []string{"faults", "observe", "--duration", "2s", "--rate", "200", "--connections", "10", "--directory", "."}
	c.MustRun("", observe...)

	// To the checker, a second writer is a log that invents records.
	writer, finished := c.NewClient(), make(chan struct{})
	go func() {
		defer close(finished)
		for err := error(nil); err == nil; {
			_, err = writer.Append(t.Context(), []byte("foreign"))
		}
	}()
	result := c.Run("", observe...)
	writer.Close()
	<-finished
	if result.Status != 1 || !strings.Contains(result.Stdout, "VIOLATED") {
		t.Fatalf("expected a violation, but: %v", result)
	}
}

func TestRecoveryIncludesTheTimeout(t *testing.T) {
	t.Parallel()
	output := newShell(t).run("", "faults recovery --trials 1 --events primary-frozen"+lightLoad)
	// The witnesses cannot act before failure_timeout, so a lower figure is wrong.
	if result := decodeJSON[struct{ Result []experiment.Recovery }](t, output).Result; len(result) != 1 || result[0].Wait.WorstMs < 1500 {
		t.Fatalf("the result is %+v, expected one wait of about 2 s", result)
	}
}

func TestLaggingWitnessesCauseNoFailover(t *testing.T) {
	t.Parallel()
	output := newShell(t).run("", "faults churn --changes 10"+strings.Replace(lightLoad, "small", "birchmoor", 1))
	if result := decodeJSON[struct{ Result experiment.ChurnReport }](t, output).Result; result.ChangeCount != 10 || result.MaxWitnessLag == 0 {
		t.Fatalf("the result is %+v, expected 10 changes and a witness that lagged", result)
	}
}
