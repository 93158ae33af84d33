package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/storage/wal"
)

func TestInspectCommand(t *testing.T) {
	directory := t.TempDir()
	if err := os.CopyFS(directory, os.DirFS("../storage/wal/testdata/v1")); err != nil {
		t.Fatal(err)
	}
	check := func(expectedStatus int, expectedText string, arguments ...string) {
		t.Helper()
		var output strings.Builder
		status := Execute(t.Context(), append([]string{"inspect"}, arguments...), nil, &output, &output)
		if status != expectedStatus || !strings.Contains(output.String(), expectedText) {
			t.Errorf("inspect %v exited with %d and printed %q, expected %d and %q", arguments, status, output.String(), expectedStatus, expectedText)
		}
	}
	check(exitSuccess, "6, from offset 4 to before 10", directory)
	check(exitSuccess, `"damage": []`, directory, "--json")
	check(exitSuccess, `{"offset":10,"time":"1970-01-01T00:00:00.000000012Z","data":"cmVjb3Jk","cursor":"10:4"}`,
		filepath.Join(directory, "quarantine", "0001-diverged"), "--records")
	check(exitError, "neither a data node's directory nor a quarantine", t.TempDir())
	check(exitError, "no such file", filepath.Join(directory, "absent"))

	log, err := wal.Open(wal.Options{Directory: directory})
	if err != nil {
		t.Fatal(err)
	}
	check(exitError, "stop the node first", directory)
	if err := log.Close(); err != nil {
		t.Fatal(err)
	}

	segments, _ := filepath.Glob(filepath.Join(directory, "log", "*.log"))
	if err := os.Truncate(segments[0], 100); err != nil {
		t.Fatal(err)
	}
	check(exitError, "is damaged", directory)
}
