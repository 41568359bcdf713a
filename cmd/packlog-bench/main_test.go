package main

import (
	"bytes"
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/dev/e2e"
	"github.com/veltrane/packlog/internal/process/exitcode"
)

func TestMain(m *testing.M) {
	// TestGeneratorsShareOneWorkload sleeps for most of its time, which would leave one of two cores idle.
	_ = flag.Set("test.parallel", strconv.Itoa(runtime.GOMAXPROCS(0)+1))
	e2e.Main(m)
}

func runCommand(t *testing.T, arguments ...string) (exitCode int, stdout, stderr string) {
	t.Helper()
	var output, progress bytes.Buffer
	exitCode = run(t.Context(), arguments, &output, &progress)
	return exitCode, output.String(), progress.String()
}

// runTinyWorkload runs a workload, which must succeed, on a tiny repository and returns its output.
func runTinyWorkload(t *testing.T, arguments string, extraArguments ...string) string {
	t.Helper()
	const tinyOptions = "--seed 1 --shape tiny --objects 100 --branches 3 --instances 3 --store-latency 1ms-3ms "
	extraArguments = append(extraArguments, "--binary", e2e.GetBinary(t))
	exitCode, stdout, stderr := runCommand(t, append(strings.Fields(tinyOptions+arguments), extraArguments...)...)
	require.Equal(t, exitcode.Success, exitCode, "%s\n%s", stderr, stdout)
	return stdout
}

const tinyMixedWorkload = "mixed --scale 0.03 --duration 1s --agents 200 --pushes-per-branch 2 --merge-rate 400 --streams 100 --agent-branches 1000 --repositories 500 --slow-rate 0"

func TestEachWorkloadRuns(t *testing.T) {
	for _, test := range []struct {
		arguments string
		runCount  int
		// operation has at least minCount successes in the last run, including those that waited for a paused instance.
		operation string
		minCount  int
	}{
		{"single --pushes 2 --pause 1ms --rotate --maintenance", 1, "push", 2},
		{"burst --pushes 6 --spread 20ms --strategies cooperative,group --peer", 3, "push", 6},
		{"burst-clones --pushes 4 --spread 20ms --clones 10 --clone-window 50ms --stock-git --balancer", 1, "clone, depth 1", 7},
		{"burst-clones --age 5 --pushes 4 --spread 20ms --clones 10 --clone-window 50ms --peer", 2, "clone, full", 1},
		{"burst-clones --age 3 --pushes 4 --spread 20ms --clones 20 --clone-window 400ms --main-rate 50 --checkout-rate 20 --fetch-pushes", 1, "sparse checkout, lazy fetch", 8},
		{"steady --rate 40 --duration 200ms --agents 4 --fetch-pushes --realistic-sizes --checkout-rate 10 --peer", 2, "fetch of a push", 4},
		{"burst --pushes 3 --large-pushes 1 --spread 0s --store-tls --store-bandwidth 90 --store-late-visibility", 1, "push, large", 1},
		{"burst --pushes 3 --large-pushes 1 --spread 0s", 1, "push, large", 1},
		{"burst-faults --pushes 12 --spread 300ms --instance-share 0.4 --pause 50ms --slow-rate 0", 1, "push", 12},
		{"steady --rate 40 --duration 200ms --agents 20", 1, "push", 8},
		{"sustained --agents 4 --duration 200ms --windows 4", 1, "push", 4},
		{"deletions --idle-branches 50 --agents 5 --rate 40 --deletion-rates 0,60 --duration 100ms --warm-up 50ms --idempotency-keys", 2, "deletion", 6},
		{"deletions --idle-branches 50 --agents 5 --rate 20 --deletion-rates 20 --duration 100ms --warm-up 0s --stock-git", 1, "deletion", 2},
		{"busy --repositories 3 --rates 40,80 --duration 100ms --store-tail 0.001", 1, "push", 12},
		{"watchers --rate 40 --duration 100ms --streams 3 --listings 0", 1, "event after its ok", 12},
		{"watchers --rate 40 --duration 100ms --streams 1 --listings 100", 2, "list one branch", 10},
		{tinyMixedWorkload, 1, "push, busiest repository", 20},
		{tinyMixedWorkload + " --balancer --failures kill,brown-out,backup --failure-duration 50ms", 1, "sparse checkout", 5},
		{"sweeps --repositories 5 --rate 40 --duration 100ms", 2, "push", 4},
		{"trunk --agents 4 --duration 200ms", 1, "push, won", 1},
		{"trunk --agents 4 --duration 1ns", 1, "push, won", 1},
		{"land --agents 4", 1, "merge", 4},
		{"queue --entries 8 --depth 4 --failure-rate 0.25 --ci-duration 10ms", 1, "last check to landing", 6},
		{"late-push --updates 3 --kinds full,sparse", 2, "push", 1},
		{"forks --forks 3 --rate 30 --idle-branches 20 --main-rate 30", 1, "fork", 3},
		{"duplicates --agents 3 --rate 100 --dependency-files 30", 1, "push", 3},
		{"lockfile --agents 3 --rate 100 --lockfile-size 5000", 1, "push", 3},
		{"history --pushes 20 --agent-branches 4 --samples 1", 1, "list refs", 1},
		{"wake --samples 1", 1, "push", 1},
		{"clone --instances 1 --requests 2 --agent-branches 6", 8, "fetch, incremental", 2},
		{"clone-throughput --duration 100ms --concurrency 2 --kind full --instance-counts 1,3", 2, "clone, full", 1},
		{"clone-throughput --duration 1ns --concurrency 2 --kind full", 1, "clone, full", 2},
		{"reads --instances 1 --match ^clone$|20|changes|all.pages$|file|archive", 10, "cold", 1},
		{"import --instances 1", 1, "import", 1},
		{"fleet --repositories 2,20 --duration 100ms --push-rate 50 --clone-rate 50 --creation-rate 50", 2, "push, new repository", 5},
		{"caches --instances 1 --repositories 2 --duration 200ms --concurrency 2", 1, "push", 1},
		{"noisy --instances 1 --loads all --scale 0.001 --duration 300ms", 2, "large-file-clones", 1},
		{"cost --repositories 3 --idle 10ms --cooldown 0s --pushes 4", 3, "", 0},
	} {
		t.Run(strings.Fields(test.arguments)[0], func(t *testing.T) {
			t.Parallel()
			var results report.Report
			require.NoError(t, json.Unmarshal([]byte(runTinyWorkload(t, test.arguments, "--json")), &results))
			require.Len(t, results.Runs, test.runCount)
			lastRun := results.Runs[test.runCount-1]
			assert.GreaterOrEqual(t, lastRun.GetOperation(test.operation).Count+lastRun.GetOperation(test.operation+", sent to a paused instance").Count, test.minCount)
			assert.NotNil(t, results.Runs[0].Store)
		})
	}
}

func TestMixedWorkloadDeletesBranchesAndFetchesOldOnes(t *testing.T) {
	t.Parallel()
	readyPath := filepath.Join(t.TempDir(), "ready.json")
	environment := []string{"PACKLOG_ALLOW_SHORT_PERIODS=true", "PACKLOG_GRACE=1s", "PACKLOG_SWEEP_INTERVAL=1s"}
	require.NoError(t, e2e.StartCluster(t, devcluster.Options{InstanceCount: 3, Env: environment}).WriteFile(readyPath))
	const workload = "mixed --scale 0.01 --duration 15s --windows 2 --push-rate 4000 --small-pushes --pushes-per-branch 1 --branch-lifetime 1s --old-fetch-rate 2000 " +
		"--agent-branches 1000 --streams 100 --repositories 1 --fleet-rate 0 --creation-rate 0 --slow-rate 0 --json"
	var results report.Report
	require.NoError(t, json.Unmarshal([]byte(runTinyWorkload(t, workload, "--ready-file", readyPath)), &results))
	run := results.Runs[0]
	for _, operation := range []string{"branch deletion", "fetch of an old branch", "fetch of an old branch, unknown haves"} {
		assert.Positive(t, run.GetOperation(operation).Count, operation)
	}
	assert.True(t, slices.ContainsFunc(run.Metrics, func(metric report.Metric) bool { return metric.Name == "drift of stored bytes, last window / middle" }))
	assert.True(t, slices.ContainsFunc(run.Causes.Traffic, func(traffic report.CauseTraffic) bool { return traffic.Cause == "push" && traffic.BytesWritten > 0 }))
}

func TestPreparedStoreServesOneRun(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	source, store := filepath.Join(directory, "source.git"), filepath.Join(directory, "store")
	runTinyWorkload(t, "generate", source)
	options := []string{"--repository", source, "--data", store, "--seed", "1", "--age", "2", "--instances", "1", "--binary", e2e.GetBinary(t)}
	burst := append(strings.Fields("burst --prepared --pushes 2 --spread 0s --store-latency 1ms-3ms"), options...)
	for _, arguments := range [][]string{append([]string{"prepare"}, options...), burst} {
		exitCode, _, stderr := runCommand(t, arguments...)
		require.Equal(t, exitcode.Success, exitCode, stderr)
	}
	exitCode, _, stderr := runCommand(t, burst...)
	assert.Equal(t, exitcode.Failure, exitCode)
	assert.Contains(t, stderr, "requires an unused copy")
}

func TestRunningClusterIsMeasuredAndPlotted(t *testing.T) {
	t.Parallel()
	description := e2e.StartCluster(t, devcluster.Options{InstanceCount: 3}).Describe()
	directory := t.TempDir()
	readyPath, reportPath := filepath.Join(directory, "ready.json"), filepath.Join(directory, "report.json")
	require.NoError(t, description.WriteFile(readyPath))
	const burst = "burst --pushes 4 --spread 0s"

	table := runTinyWorkload(t, burst, "--ready-file", readyPath)
	assert.Regexp(t, `(?s)4 pushes at once.*p99 R.*push +4 .*per million pushes.*CPU seconds`, table)

	urls := strings.Join(description.InstanceURLs, "/,")
	output := runTinyWorkload(t, burst, "--urls", urls, "--token", description.Token, "--json")
	require.NoError(t, os.WriteFile(reportPath, []byte(output), 0o600))
	exitCode, _, stderr := runCommand(t, "plot", "latency", reportPath, "-o", filepath.Join(directory, "plot.svg"))
	assert.Equal(t, exitcode.Success, exitCode, stderr)
	assert.FileExists(t, filepath.Join(directory, "plot.svg"))

	exitCode, _, stderr = runCommand(t, "single", "--shape", "tiny", "--urls", urls, "--token", "wrong")
	assert.Equal(t, exitcode.Failure, exitCode)
	assert.Contains(t, stderr, "HTTP status 401")
}

func TestTimeTableCoversEveryPushOfSeveralRuns(t *testing.T) {
	t.Parallel()
	tracePaths := []string{filepath.Join(t.TempDir(), "first.json"), filepath.Join(t.TempDir(), "second.json")}
	for index, routing := range []string{"", "--balancer"} {
		table := runTinyWorkload(t, "burst --pushes 6 --spread 20ms "+routing, "--trace", tracePaths[index])
		assert.Regexp(t, `(?s)complete records 6 of 6.*limit.*slot write.*computing.*the slowest 1%.*PUT uploads/`, table)
	}
	exitCode, stdout, stderr := runCommand(t, append([]string{"time-table"}, tracePaths...)...)
	require.Equal(t, exitcode.Success, exitCode, stderr)
	assert.Contains(t, stdout, "runs 2; pushes with complete records 12 of 12")
}

func TestGeneratorsShareOneWorkload(t *testing.T) {
	e2e.SkipUnlessLong(t)
	t.Parallel()
	readyPath := filepath.Join(t.TempDir(), "ready.json")
	require.NoError(t, e2e.StartCluster(t, devcluster.Options{InstanceCount: 3}).WriteFile(readyPath))
	tracePaths := make([]string, 4)
	startAt := time.Now().Add(20 * time.Second).Format(time.RFC3339)
	var generators sync.WaitGroup
	for index, expected := range []struct{ pushCount, cloneCount int }{{2, 0}, {2, 0}, {0, 10}, {0, 10}} {
		tracePaths[index] = filepath.Join(t.TempDir(), "trace.json")
		generators.Go(func() {
			t.Run(strconv.Itoa(index), func(t *testing.T) {
				output := runTinyWorkload(t, "burst-clones --pushes 4 --spread 20ms --clones 20 --clone-window 200ms --push-generators 2 --clone-generators 2 --json",
					"--generator", strconv.Itoa(index), "--start-at", startAt, "--ready-file", readyPath, "--trace", tracePaths[index])
				var results report.Report
				require.NoError(t, json.Unmarshal([]byte(output), &results))
				operationCount := 0
				for _, operation := range results.Runs[0].Operations {
					operationCount += operation.Count
				}
				assert.Equal(t, expected.pushCount, results.Runs[0].GetOperation("push").Count)
				assert.Equal(t, expected.pushCount+expected.cloneCount, operationCount)
			})
		})
	}
	generators.Wait()
	_, stdout, stderr := runCommand(t, append([]string{"time-table"}, tracePaths...)...)
	assert.Contains(t, stdout, "runs 1; pushes with complete records 4 of 4", stderr)
}

func TestGeneratorsShareTheMixedWorkload(t *testing.T) {
	e2e.SkipUnlessLong(t)
	t.Parallel()
	readyPath := filepath.Join(t.TempDir(), "ready.json")
	require.NoError(t, e2e.StartCluster(t, devcluster.Options{InstanceCount: 3}).WriteFile(readyPath))
	startAt := time.Now().Add(25 * time.Second).Format(time.RFC3339)
	var generators sync.WaitGroup
	for _, index := range []string{"0", "1"} {
		generators.Go(func() {
			t.Run(index, func(t *testing.T) {
				table := runTinyWorkload(t, tinyMixedWorkload+" --age 2 --push-generators 2", "--generator", index, "--start-at", startAt, "--ready-file", readyPath)
				assert.Contains(t, table, "p99 ms, push, busiest repository")
			})
		})
	}
	generators.Wait()
}

func TestLateGeneratorFails(t *testing.T) {
	t.Parallel()
	exitCode, _, stderr := runCommand(t, "single", "--shape", "tiny", "--start-at", "2020-01-01T00:00:00Z", "--binary", e2e.GetBinary(t))
	assert.Equal(t, exitcode.Failure, exitCode)
	assert.Contains(t, stderr, "after --start-at")
}

func TestBadOptionsAreRefused(t *testing.T) {
	for arguments, expected := range map[string]string{
		"burst --pushes 0":           "--pushes must be greater than 0",
		"sustained --rates=10,-1":    "--rates is -1, but must not be negative",
		"burst --store-latency fast": "invalid duration range",
	} {
		exitCode, _, stderr := runCommand(t, strings.Fields(arguments)...)
		assert.Equal(t, exitcode.Usage, exitCode)
		assert.Contains(t, stderr, expected)
	}
}
