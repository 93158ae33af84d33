// Package testenv finds the outside programs that some tests need.
package testenv

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
)

// FindProgram returns the path of a program on PATH, in /usr/sbin, or in the last directory that
// matches one of directoryPatterns. Without it the test is skipped, or fails if CI is "true".
func FindProgram(t testing.TB, name string, directoryPatterns ...string) string {
	t.Helper()
	candidates := []string{name, filepath.Join("/usr/sbin", name)}
	for _, pattern := range directoryPatterns {
		matches, err := filepath.Glob(filepath.Join(pattern, name))
		if err != nil {
			t.Fatal(err)
		}
		slices.Reverse(matches)
		candidates = append(candidates, matches...)
	}
	for _, candidate := range candidates {
		if path, err := exec.LookPath(candidate); err == nil {
			return path
		}
	}
	if os.Getenv("CI") == "true" {
		t.Fatalf("%s is not installed, and CI must run every test; add it to .ci/run", name)
	}
	t.Skipf("%s is not installed; install it to run this test", name)
	return ""
}
