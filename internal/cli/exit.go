package cli

import (
	"errors"
	"fmt"
)

// Exit statuses. Scripts depend on the values.
const (
	exitSuccess = 0
	exitError   = 1
	exitUsage   = 2
	exitRefused = 3 // the request had no effect
	exitUnknown = 4 // the request may or may not have taken effect
)

// errReported stands for an error that the command has already printed.
var errReported = errors.New("")

// statusError is an error with the exit status that it causes.
type statusError struct {
	status int
	cause  error
}

func (e *statusError) Error() string { return e.cause.Error() }
func (e *statusError) Unwrap() error { return e.cause }

// withExitStatus attaches status to err. It returns nil if err is nil.
func withExitStatus(status int, err error) error {
	if err == nil {
		return nil
	}
	return &statusError{status: status, cause: err}
}

// newUsageError reports invalid flags or arguments.
func newUsageError(format string, values ...any) error {
	return withExitStatus(exitUsage, fmt.Errorf(format, values...))
}

// getExitStatus returns the outermost status attached to err, or defaultStatus.
func getExitStatus(err error, defaultStatus int) int {
	if attached, found := errors.AsType[*statusError](err); found {
		return attached.status
	}
	return defaultStatus
}
