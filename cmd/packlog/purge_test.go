package main

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/purge"
)

func TestPurgeOfAllUnreachableObjectsMayDropACorruptPack(t *testing.T) {
	for selector, expected := range map[string]bool{"--all-unreachable": true, "--deletion 2": true, "--objects-of acme/app": false} {
		command, _ := parseWithStderr[*purgeCommand](t, "purge acme/web --store s3://bucket "+selector)
		command.Store = "invalid://"
		require.Error(t, command.Run(t.Context(), &console{Stdout: io.Discard, Stderr: io.Discard}))
		assert.Equal(t, expected, command.detectsCorruption)
	}
}

func TestPurgeFailsForALargeObjectThatNoRefReaches(t *testing.T) {
	command, _ := parseWithStderr[*purgeCommand](t, "purge acme/web --store s3://bucket --all-unreachable")
	var stdout strings.Builder
	output := &console{Stdout: &stdout, Stderr: io.Discard}
	command.Store = "invalid://"
	require.Error(t, command.Run(t.Context(), output))
	summary := &gcSummary{IsVersioned: true}
	require.NoError(t, command.printSummary(output, command.Name, summary))
	assert.Contains(t, stdout.String(), "noncurrent versions")

	summary.KeptLargeObjects = []string{"3a6eb079"}

	require.ErrorIs(t, command.printSummary(output, command.Name, summary), purge.ErrLargeObjectRemains)
	require.NoError(t, new(gcCommand).printSummary(output, command.Name, summary))
}

func TestPurgeRefusesAnEmptyObjectID(t *testing.T) {
	id := strings.Repeat("a", 40)
	for flags, isValid := range map[string]bool{"--object=" + id + "," + id: true, "--object=" + id + " --object=": false} {
		command, _ := parseWithStderr[*purgeCommand](t, "purge acme/web --store s3://bucket "+flags)
		_, err := parseObjectIDs(command.ObjectIDs)
		assert.Equal(t, isValid, err == nil, flags)
	}
}
