// Package require has the assertions that tests share. Each one stops the test
// if it fails.
package require

import (
	"errors"
	"reflect"
	"strings"
	"time"
)

// Test is the part of testing.TB that an assertion uses.
type Test interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// NoError asserts that err is nil.
func NoError(t Test, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

// ErrorIs asserts errors.Is(actual, expected).
func ErrorIs(t Test, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error is %v, expected %v", actual, expected)
	}
}

// ErrorContains asserts that err has a message that contains expected.
func ErrorContains(t Test, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v, expected the text %q", err, expected)
	}
}

// Equal asserts that the value called name is deeply equal to expected.
func Equal[T any](t Test, name string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s is %+v, expected %+v", name, actual, expected)
	}
}

// WaitUntil polls isDone, and asserts that it returns true within timeout.
func WaitUntil(t Test, timeout time.Duration, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !isDone(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out after %v waiting until %s", timeout, description)
		}
	}
}
