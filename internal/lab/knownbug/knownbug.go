// Package knownbug marks a test's assertion as expected to fail while a bug is open.
// Each issue parameter is the start of an entry in docs/reference/known-issues.md, or under "Known issues" in README.md,
// or a heading of docs/concepts/limits.md.
package knownbug

import "regexp"

// Test is the part of testing.TB that this package uses.
type Test interface {
	Helper()
	Errorf(format string, arguments ...any)
	Logf(format string, arguments ...any)
}

// ExpectFailure is for a bug that shows in every run. err is the result of the real assertion.
// The test fails if err does not match the regular expression pattern, or is nil.
func ExpectFailure(t Test, issue, pattern string, err error) {
	t.Helper()
	if err == nil {
		t.Errorf("the known issue %q no longer shows; remove this mark and its entry in README.md or docs/reference/known-issues.md", issue)
	}
	AllowFailure(t, issue, pattern, err)
}

// AllowFailure is ExpectFailure for a bug that shows only in some runs: err may be nil.
func AllowFailure(t Test, issue, pattern string, err error) {
	t.Helper()
	switch expression := regexp.MustCompile(pattern); {
	case err == nil:
	case expression.MatchString(err.Error()):
		t.Logf("known issue %q: %v", issue, err)
	default:
		t.Errorf("%v (the known issue %q covers only failures that match %q)", err, issue, pattern)
	}
}
