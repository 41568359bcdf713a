package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/reponame"
)

// The exit codes are an API, listed in docs/configuration.md.
const (
	exitSuccess     = 0
	exitFailure     = 1
	exitUsage       = 2
	exitNotFound    = 3
	exitConflict    = 4
	exitCheckFailed = 5
	exitInterrupted = 130
)

type exitError struct {
	error
	code int
}

func (e exitError) Unwrap() error { return e.error }

// withExitCode makes the process exit with code if a command returns err.
func withExitCode(code int, err error) error {
	if err == nil {
		return nil
	}
	return exitError{error: err, code: code}
}

func getExitCode(err error) int {
	if coded, found := errors.AsType[exitError](err); found {
		return coded.code
	}
	if errors.Is(err, context.Canceled) {
		return exitInterrupted
	}
	return exitFailure
}

func newNotFoundError(name reponame.Name) error {
	return withExitCode(exitNotFound, fmt.Errorf("repository %s does not exist", name))
}
