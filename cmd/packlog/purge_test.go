package main

import (
	"io"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPurgeOfAllUnreachableObjectsMayDropACorruptPack(t *testing.T) {
	for selector, expected := range map[string]bool{"--all-unreachable": true, "--deletion 2": true, "--objects-of acme/app": false} {
		command, _ := parseWithStderr[*purgeCommand](t, "purge acme/web --store s3://bucket "+selector)
		command.Store = "invalid://"
		require.Error(t, command.Run(t.Context(), &console{Stdout: io.Discard, Stderr: io.Discard}))
		assert.Equal(t, expected, command.detectsCorruption)
	}
}
