package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/process/exitcode"
	"github.com/veltrane/packlog/internal/repository/reponame"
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
		return exitcode.Interrupted
	}
	return exitcode.Failure
}

func newNotFoundError(name reponame.Name) error {
	return withExitCode(exitcode.NotFound, fmt.Errorf("repository %s does not exist", name))
}
