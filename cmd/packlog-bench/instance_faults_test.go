package main

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/process/exitcode"
)

func TestHealthyPushesAreASubsetThatCountsOnce(t *testing.T) {
	t.Parallel()
	const pushCount = 60
	var results report.Report
	require.NoError(t, json.Unmarshal([]byte(runTinyWorkload(t, "burst --pushes 60 --spread 100ms --slow-instances 0.3 --instance-bandwidth 40 --json")), &results))
	run := results.Runs[0]
	assert.Equal(t, pushCount, run.GetOperation("push").Count)
	assert.Positive(t, run.GetOperation("push, healthy instances").Count)
	assert.Less(t, run.GetOperation("push, healthy instances").Count, pushCount)
	assert.InEpsilon(t, run.Store.Dollars*1e6/pushCount, run.Store.DollarsPerMillionPushes, 0.001)
}

func TestInvalidInstanceFaultsAreRefused(t *testing.T) {
	for expectedMessage, arguments := range map[string][]string{
		"must be below 1":    {"--slow-instances", "10"},
		"need a new cluster": {"--instance-bandwidth", "40", "--urls", "http://127.0.0.1:1"},
	} {
		exitCode, _, stderr := runCommand(t, append([]string{"burst", "--shape", "tiny"}, arguments...)...)
		assert.Equal(t, exitcode.Failure, exitCode)
		assert.Contains(t, stderr, expectedMessage)
	}
}
