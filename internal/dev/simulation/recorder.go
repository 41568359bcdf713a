package simulation

import (
	"fmt"
	"slices"
	"sync"
	"time"
)

// The names of the checks. README.md says what each requires.
const (
	checkSlotsImmutable = "slots-immutable"
	checkVerdictInLog   = "verdict-in-log"
	checkRejectionFinal = "rejection-final"
	checkDecidedOnce    = "decided-once"
	checkFreshRead      = "fresh-read"
	checkClosure        = "closure"
	checkCheckpoint     = "checkpoint"
	checkSelfContained  = "self-contained"
	checkLifecycle      = "lifecycle"
	checkPrecondition   = "precondition"
	checkLateWrite      = "late-write"
	checkHistory        = "history"
	checkRepair         = "repair"
	checkIdempotent     = "idempotent"
	checkState          = "state"
	checkOrder          = "order"
	checkMergeQueue     = "merge-queue"
	checkFetchable      = "fetchable"
	checkNotRefused     = "not-refused"
	checkLiveDataStored = "live-data-stored"
	checkRetention      = "retention"
	checkGarbage        = "garbage"
	checkErrorHasCause  = "error-has-cause"
	checkProgress       = "progress"
	checkVerify         = "verify"
)

// Violation is a failed check.
type Violation struct {
	Check, Message string
}

func (v *Violation) String() string { return fmt.Sprintf("check %q failed: %s", v.Check, v.Message) }

// recorder collects the Result of a run. It is safe for concurrent use.
type recorder struct {
	startedAt time.Time
	cancelRun func()

	mutex     sync.Mutex
	result    Result
	isStopped bool
}

func newRecorder(cancelRun func()) *recorder {
	return &recorder{startedAt: time.Now(), cancelRun: cancelRun, result: Result{Counts: map[string]int{}}}
}

// record calls update unless the run has ended.
func (r *recorder) record(update func(result *Result)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isStopped && r.result.Violation == nil {
		update(&r.result)
	}
}

func (r *recorder) addEvent(format string, arguments ...any) {
	elapsed := time.Since(r.startedAt)
	line := fmt.Appendf(make([]byte, 0, 192), "%09d.%09d ", elapsed/time.Second, elapsed%time.Second)
	r.record(func(result *Result) {
		result.Trace = append(result.Trace, string(fmt.Appendf(line, format, arguments...)))
	})
}

func (r *recorder) incrementCount(name string) {
	r.record(func(result *Result) { result.Counts[name]++ })
}

// reportViolation ends the run, so that only the first violation counts.
func (r *recorder) reportViolation(check, format string, arguments ...any) {
	r.record(func(result *Result) { result.Violation = &Violation{check, fmt.Sprintf(format, arguments...)} })
	r.cancelRun()
}

func (r *recorder) stop() {
	r.record(func(*Result) { r.isStopped = true })
	r.cancelRun()
}

// getResult orders the events of one virtual instant by their text, because they are concurrent.
func (r *recorder) getResult() Result {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	slices.Sort(r.result.Trace)
	return r.result
}
