package chaos

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/dev/historycheck"
)

// faultKind decides which failures a fault can cause.
type faultKind uint8

const (
	// faultStopsInstance is a kill, a termination or a pause, after which the instance may close connections that timed out.
	faultStopsInstance faultKind = iota
	// faultBlocksStore keeps one instance or all from the store. Retries must hide the faults of single requests.
	faultBlocksStore
)

// A failure may follow the end of its fault by these delays: a client notices a
// closed connection late, and a request may join a store request that is about to give up.
const (
	maxConnectionFailureDelay = 5 * time.Second
	maxStoreFailureDelay      = 15 * time.Second
)

// maxUnorderedAge is how long before the arrival of a late write a change may still refuse it.
const maxUnorderedAge = 4 * time.Second

var (
	errAbandoned = errors.New("the client abandoned the attempt")

	connectionFailurePattern = regexp.MustCompile(`EOF|connection refused|connection reset|broken pipe|closed (idle|network) connection`)
	lateWritePattern         = regexp.MustCompile(lateWriteMessage + `|changed while the request was delayed`)
	storeFailurePattern      = regexp.MustCompile(`unavailable|deadline exceeded|i/o timeout|outcome_unknown|outcome of this push is unknown|` + lateWriteMessage)
)

// faultPeriod is on the clock of the record.
type faultPeriod struct {
	kind faultKind
	// url is empty for a fault of all instances.
	url        string
	start, end time.Duration
}

// startFault must precede the injection of a fault, and endFault must follow its removal.
func (t *Traffic) startFault(kind faultKind, url string) (endFault func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	period := &faultPeriod{kind: kind, url: url, start: time.Since(t.startedAt), end: math.MaxInt64}
	t.faultPeriods = append(t.faultPeriods, period)
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		period.end = time.Since(t.startedAt)
	}
}

// ListUnexplainedFailures returns an error for each request that failed without a fault that
// can cause its failure. It applies if the faults, if any, were those of an Injector.
func (t *Traffic) ListUnexplainedFailures() (failures []error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, operation := range t.operations {
		hasFailed := operation.Outcome == historycheck.OutcomeUnknown || strings.Contains(operation.Error, unchangedMessage)
		isInterrupted := strings.Contains(operation.Error, errAbandoned.Error()) || operation.Error == errStalled.Error()
		if hasFailed && !isInterrupted && !slices.ContainsFunc(t.faultPeriods, func(period *faultPeriod) bool {
			return period.explains(operation) && t.hasRequiredConflict(operation, period)
		}) {
			failures = append(failures, fmt.Errorf("%s: no fault explains %s", operation.Repository, operation))
		}
	}
	return failures
}

// hasRequiredConflict is false for a push or a lifecycle change that was refused as late, if no conflicting write
// can have applied between maxUnorderedAge before its call or the start of period, and its return.
func (t *Traffic) hasRequiredConflict(failed *historycheck.Operation, period *faultPeriod) bool {
	if !lateWritePattern.MatchString(failed.Error) {
		return true
	}
	earliestChange := min(failed.Call, period.start) - maxUnorderedAge
	if failed.Kind != historycheck.KindPush {
		return !isLifecycleChange(failed) || hasLifecycleConflict(t.operations, failed, earliestChange)
	}
	sharesRef := func(update historycheck.Update) bool {
		return slices.ContainsFunc(failed.Updates, func(own historycheck.Update) bool { return own.Ref == update.Ref })
	}
	return slices.ContainsFunc(t.operations, func(other *historycheck.Operation) bool {
		isRecent := other.Outcome == historycheck.OutcomeOK && other.Return >= earliestChange
		mayHaveApplied := other.Call <= failed.Return && (isRecent || other.Outcome == historycheck.OutcomeUnknown)
		return other != failed && other.Repository == failed.Repository && mayHaveApplied && slices.ContainsFunc(other.Updates, sharesRef)
	})
}

func (p *faultPeriod) explains(failed *historycheck.Operation) bool {
	if p.url != "" && p.url != failed.Instance || p.start > failed.Return {
		return false
	}
	if storeFailurePattern.MatchString(failed.Error) {
		return failed.Call-maxStoreFailureDelay <= p.end
	}
	return p.kind == faultStopsInstance && connectionFailurePattern.MatchString(failed.Error) && failed.Call-maxConnectionFailureDelay <= p.end
}
