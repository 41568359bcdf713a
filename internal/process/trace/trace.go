// Package trace records where one request spent its time, for its log line, and the cause of each
// store request. The functions that change a Trace do nothing if their context has none.
package trace

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"
)

// Phase names a part of a request. Phases do not overlap, and a repeated one accumulates.
type Phase string

// The phases that docs/operations.md describes.
const (
	PhaseOther     Phase = "other"
	PhaseReceive   Phase = "receive"
	PhaseQueue     Phase = "queue"
	PhaseSync      Phase = "sync"
	PhaseRead      Phase = "read"
	PhaseIndex     Phase = "index"
	PhaseValidate  Phase = "validate"
	PhaseCommit    Phase = "commit"
	PhaseNegotiate Phase = "negotiate"
	PhasePlan      Phase = "plan"
	PhaseSend      Phase = "send"
)

// PhaseTime is the total time of one phase.
type PhaseTime struct {
	Phase    Phase
	Duration time.Duration
	// FirstStart and LastEnd are offsets from the start of the request.
	FirstStart, LastEnd time.Duration
}

// Trace is the record of one request. It is safe for concurrent use.
type Trace struct {
	requestID string
	startedAt time.Time

	mutex sync.Mutex
	// phases is in the order of first occurrence.
	phases []PhaseTime
	// activePhases holds the running phase and then the waits. The last one gets the time.
	activePhases   []Phase
	phaseStartedAt time.Time
	store          storeUsage
	attributes     []slog.Attr
}

type contextKey struct{}

// Start returns a new Trace in PhaseOther, and a context that carries it.
func Start(ctx context.Context, requestID string) (context.Context, *Trace) {
	now := time.Now()
	t := &Trace{requestID: requestID, startedAt: now, activePhases: []Phase{PhaseOther}, phaseStartedAt: now}
	return context.WithValue(ctx, contextKey{}, t), t
}

func getTrace(ctx context.Context) *Trace {
	t, _ := ctx.Value(contextKey{}).(*Trace)
	return t
}

// GetRequestID returns "" outside a request.
func GetRequestID(ctx context.Context) string {
	if t := getTrace(ctx); t != nil {
		return t.requestID
	}
	return ""
}

// StartPhase ends the running phase.
func StartPhase(ctx context.Context, phase Phase) {
	getTrace(ctx).changePhase(func(t *Trace) { t.activePhases[0] = phase })
}

// StartWait counts the time until end as phase, in place of the running phase. Waits may overlap.
func StartWait(ctx context.Context, phase Phase) (end func()) {
	t := getTrace(ctx)
	t.changePhase(func(t *Trace) { t.activePhases = append(t.activePhases, phase) })
	return func() {
		t.changePhase(func(t *Trace) {
			index := 1 + slices.Index(t.activePhases[1:], phase)
			t.activePhases = slices.Delete(t.activePhases, index, index+1)
		})
	}
}

// changePhase does nothing if t is nil.
func (t *Trace) changePhase(change func(*Trace)) {
	if t != nil {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.addElapsedTime()
		change(t)
	}
}

func (t *Trace) addElapsedTime() {
	now, phase := time.Now(), t.activePhases[len(t.activePhases)-1]
	index := slices.IndexFunc(t.phases, func(known PhaseTime) bool { return known.Phase == phase })
	if index < 0 {
		index, t.phases = len(t.phases), append(t.phases, PhaseTime{Phase: phase, FirstStart: t.phaseStartedAt.Sub(t.startedAt)})
	}
	t.phases[index].Duration += now.Sub(t.phaseStartedAt)
	t.phases[index].LastEnd, t.phaseStartedAt = now.Sub(t.startedAt), now
}

// AddAttributes adds fields to the request's log line.
func AddAttributes(ctx context.Context, attributes ...slog.Attr) {
	if t := getTrace(ctx); t != nil {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.attributes = append(t.attributes, attributes...)
	}
}

// AddStoreRequest counts one attempt of a store request of kind.
func AddStoreRequest(ctx context.Context, kind string, byteCount int64) {
	if t := getTrace(ctx); t != nil {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.store.addRequest(kind, byteCount)
	}
}

// AddStoreRetry notes that an attempt of a store request follows a failed one.
func AddStoreRetry(ctx context.Context) {
	if t := getTrace(ctx); t != nil {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.store.retryCount++
	}
}

// Finish ends the running phase. Work that outlives the request does not change the result.
func (t *Trace) Finish() Summary {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.addElapsedTime()
	return Summary{startedAt: t.startedAt, phases: slices.Clone(t.phases), attributes: append(t.store.getAttributes(), t.attributes...)}
}
