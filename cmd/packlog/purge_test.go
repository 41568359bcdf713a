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

func TestSummaryNamesWhatAPurgeHasNotRemoved(t *testing.T) {
	var stdout strings.Builder
	summary := &gcSummary{IsVersioned: true, KeptLFSObjects: []string{"3a6eb079"}}

	require.NoError(t, new(gcCommand).printSummary(&console{Stdout: &stdout, Stderr: io.Discard}, "acme/web", summary))

	assert.Contains(t, stdout.String(), "noncurrent versions")
	assert.Contains(t, stdout.String(), "3a6eb079")
}

func TestOnlyAProvenExistingHolderGetsACommand(t *testing.T) {
	for _, holder := range []purge.Holder{
		{ObjectCount: 1}, {HasLFSObjects: true, LFSObjectCount: 1},
		{ObjectCount: 1, IsDeleted: true, DeletionSlots: []uint64{7}}, {HasLFSObjects: true, IsDeleted: true}, {ObjectCount: 1, IsUnproven: true},
	} {
		holder.Repository = "acme/task"
		text := formatHolder(holder, " --objects-of acme/web")
		if holder.IsDeleted || holder.IsUnproven {
			assert.NotContains(t, text, "packlog ")
		} else {
			assert.True(t, strings.HasSuffix(text, "run: packlog purge acme/task --no-wait --objects-of acme/web\n"), text)
		}
	}
}

func TestPurgeRefusesAnEmptyObjectID(t *testing.T) {
	id := strings.Repeat("a", 40)
	for flags, isValid := range map[string]bool{"--object=" + id + "," + id: true, "--object=" + id + " --object=": false} {
		command, _ := parseWithStderr[*purgeCommand](t, "purge acme/web --store s3://bucket "+flags)
		_, err := parseObjectIDs(command.ObjectIDs)
		assert.Equal(t, isValid, err == nil, flags)
	}
}
