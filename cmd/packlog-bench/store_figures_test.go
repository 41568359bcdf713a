package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/bench/timetable"
	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/dev/e2e"
)

func TestTraceOmitsTheStartOfARun(t *testing.T) {
	t.Parallel()
	tracePath := filepath.Join(t.TempDir(), "trace.json")
	runTinyWorkload(t, "steady --rate 10 --agents 30 --duration 3s --trace-after 2s", "--trace", tracePath)
	encoded, err := os.ReadFile(tracePath)
	require.NoError(t, err)
	var trace timetable.Trace
	require.NoError(t, json.Unmarshal(encoded, &trace))
	assert.InDelta(t, 10, len(trace.Pushes), 7, "a third of 30 pushes")
	require.NotEmpty(t, trace.Requests)
	for _, request := range trace.Requests {
		require.False(t, request.Start.Before(trace.Start), request.Key)
	}
}

func TestReportHasTheRoundTripOfEachProxy(t *testing.T) {
	t.Parallel()
	description := e2e.StartCluster(t, devcluster.Options{InstanceCount: 3}).Describe()
	readyPath := filepath.Join(t.TempDir(), "ready.json")
	require.NoError(t, description.WriteFile(readyPath))
	table := runTinyWorkload(t, "burst --pushes 2 --spread 20ms", "--ready-file", readyPath, "--stats-url", description.StoreStatsURL+","+description.StoreStatsURL)
	assert.Regexp(t, `R of each proxy, ms: \[\d+ \d+\]`, table)
}
