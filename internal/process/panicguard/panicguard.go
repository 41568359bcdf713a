// Package panicguard turns a panic into the error of one job. It suits
// work on private or immutable data, which a panic cannot leave inconsistent for others.
package panicguard

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
)

// ErrPanic is wrapped by the error of a job that panicked.
var ErrPanic = errors.New("recovered from a panic")

// Wrap returns a function that calls job, and that returns a panic as an ErrPanic with the stack trace.
func Wrap(job func() error) func() error {
	return func() (err error) {
		defer func() {
			if cause := recover(); cause != nil {
				err = fmt.Errorf("%w: %v\n%s", ErrPanic, cause, debug.Stack())
			}
		}()
		return job()
	}
}

// RunPrefetch calls prefetch, whose result no request requires, and logs its panic.
func RunPrefetch(prefetch func()) {
	err := Wrap(func() error {
		prefetch()
		return nil
	})()
	if err != nil {
		slog.Error("prefetch failed", "error", err)
	}
}
