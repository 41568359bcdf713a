// Package replay removes the runtime's avoidable reordering from tests in virtual time: parallelism
// and garbage collection. Two sources remain. The race detector randomizes the scheduler, and the
// runtime preempts a goroutine after 10 ms of real time. See journal/deterministic-replay.md.
package replay

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/process/ctxtime"
)

const (
	// childVariable is set in the environment of a child process. Set it by hand to profile a test.
	childVariable = "REPLAY_CHILD"
	// heapCheckInterval is in virtual time. It is prime, so that no other timer expires at the same instant.
	heapCheckInterval = 20_000_003 * time.Nanosecond
	minHeapGrowth     = 128 << 20
)

// statusLinePattern matches the lines of a child's output that the parent prints too.
var statusLinePattern = regexp.MustCompile(`(?m)^( *(=== [A-Z]+|--- PASS:) .*|PASS|FAIL)\n`)

// RunTest runs test in a child process with one thread, in parallel with other tests. The child
// repeats t and its parents up to this call, so they must do no other work before it. test must not skip.
func RunTest(t *testing.T, test func(t *testing.T)) {
	t.Helper()
	if os.Getenv(childVariable) != "" {
		runtime.GOMAXPROCS(1)
		test(t)
		return
	}
	t.Parallel()
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^")+"$")
	if deadline, hasDeadline := t.Deadline(); hasDeadline { // The child must time out first, to print its goroutines.
		command.Args = append(command.Args, fmt.Sprint("-test.timeout=", time.Until(deadline)*9/10))
	}
	command.Env = append(os.Environ(), childVariable+"=1")
	output, err := command.CombinedOutput()
	_, _ = t.Output().Write(statusLinePattern.ReplaceAll(output, nil)) // It never returns an error.
	require.NoError(t, err, "child process")
	require.Contains(t, string(output), "--- PASS: "+t.Name()+" (", "the child process did not run the test")
}

// ControlGarbageCollection makes the garbage collector, which preempts goroutines, run
// only while all others in the bubble are blocked. t is the argument of synctest.Test's function.
func ControlGarbageCollection(t *testing.T) {
	previousPercent := debug.SetGCPercent(-1)
	t.Cleanup(func() { debug.SetGCPercent(previousPercent) })
	go func() {
		samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}}
		for ctxtime.Sleep(t.Context(), heapCheckInterval) {
			metrics.Read(samples)
			if allocatedSize, liveSize := samples[0].Value.Uint64(), samples[1].Value.Uint64(); allocatedSize > 2*liveSize+minHeapGrowth {
				runtime.GC()
			}
		}
	}()
}
