package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
)

const (
	injectedErrorText = "injected fault"
	// requestTimeout stands for the timeouts of the S3 client. It ends the wait, but not the request.
	requestTimeout = time.Minute
	// maxRequestCount is about 100 times what a seed needs. It ends a livelock.
	maxRequestCount = 200_000
)

// errInjected stands for a 409, a 503, a reset or a timeout, which the S3 client all reports as transient.
var errInjected = fmt.Errorf("%w: %s", objstore.ErrTransient, injectedErrorText)

// hasInjectedCause reads the text, because objstore.ErrUnavailable does not wrap its cause.
func hasInjectedCause(errorText string) bool { return strings.Contains(errorText, injectedErrorText) }

// delivery is the course of one store request.
type delivery struct {
	// requestDelay is the time until the request takes effect, and replyDelay the time from its start to its reply.
	requestDelay, replyDelay time.Duration
	// duplicateDelay, unless 0, is the time until the request takes effect again.
	duplicateDelay time.Duration
	// isDropped prevents the effect, isPartial shortens a listing or a batch of deletions, and isFailed replaces the reply.
	isDropped, isPartial, isFailed bool
	// The instance pauses or crashes before it sends the request, or before it reads the reply.
	pauseBefore, pauseAfter time.Duration
	crashesBefore           bool
	crashesAfter            bool
	hasClockJump            bool
}

// faults lists what can happen to any store request.
var faults = []struct {
	name   string
	weight int
	inject func(*delivery, *rand.Rand)
}{
	{"slow request", 3, func(d *delivery, random *rand.Rand) { d.delayRequest(drawDelay(random)) }},
	{"slow reply", 3, func(d *delivery, random *rand.Rand) { d.replyDelay += drawDelay(random) }},
	{"error before effect", 4, func(d *delivery, _ *rand.Rand) { d.isDropped, d.isFailed = true, true }},
	{"error after effect", 4, func(d *delivery, _ *rand.Rand) { d.isFailed = true }},
	{"error after partial effect", 1, func(d *delivery, _ *rand.Rand) { d.isPartial, d.isFailed = true, true }},
	{"effect after timeout", 4, func(d *delivery, random *rand.Rand) {
		d.requestDelay, d.isFailed = d.replyDelay+drawDelay(random), true
	}},
	{"duplicate", 4, func(d *delivery, random *rand.Rand) { d.duplicateDelay = d.requestDelay + drawDelay(random) }},
	{"reply to duplicate", 2, func(d *delivery, _ *rand.Rand) { d.duplicateDelay = d.requestDelay / 2 }},
	{"short page", 6, func(d *delivery, _ *rand.Rand) { d.isPartial = true }},
	{"pause before request", 2, func(d *delivery, random *rand.Rand) { d.pauseBefore = drawDelay(random) }},
	{"pause before reply", 2, func(d *delivery, random *rand.Rand) { d.pauseAfter = drawDelay(random) }},
	{"crash before request", 1, func(d *delivery, _ *rand.Rand) { d.crashesBefore = true }},
	{"crash before reply", 1, func(d *delivery, _ *rand.Rand) { d.crashesAfter = true }},
	{"clock jump", 1, func(d *delivery, _ *rand.Rand) { d.hasClockJump = true }},
}

func (d *delivery) delayRequest(delay time.Duration) {
	d.requestDelay, d.replyDelay = d.requestDelay+delay, d.replyDelay+delay
}

// request is a store call. apply runs it on the bucket, with the simulation's mutex held.
type request struct {
	description string
	isWrite     bool
	apply       func(delivery, *rand.Rand) (objstore.Response, error)
}

// planDelivery draws the latency and the fault of a request.
func (i *instance) planDelivery(call request) (plan delivery, random *rand.Rand) {
	s, random := i.simulation, i.newRandom(call.description)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.requestCount++; s.requestCount > maxRequestCount {
		s.recorder.reportViolation(checkProgress, "more than %d store requests", maxRequestCount)
	}
	plan.requestDelay = drawLogUniform(random, 5*time.Millisecond, 60*time.Millisecond)
	plan.replyDelay = plan.requestDelay + drawLogUniform(random, 5*time.Millisecond, 60*time.Millisecond)
	if !s.injectsFaults || random.Float64() >= s.scenario.getFaultProbability(call.isWrite) {
		return plan, random
	}
	fault := faults[drawIndex(random, s.scenario.faultWeights)]
	if fault.inject(&plan, random); plan.replyDelay > requestTimeout {
		plan.replyDelay, plan.isFailed = requestTimeout, true
	}
	s.recorder.incrementCount("fault: " + fault.name)
	s.recorder.addEvent("%s fault %q at %s", i.name, fault.name, call.description)
	s.extendFaultsLocked(max(plan.requestDelay, plan.replyDelay, plan.duplicateDelay))
	if plan.hasClockJump {
		i.clockOffset.Store(int64(s.scenario.drawClockOffset(random)))
	}
	return plan, random
}

func (s *simulation) extendFaultsLocked(duration time.Duration) {
	if endAt := time.Now().Add(duration); endAt.After(s.lastFaultEndAt) {
		s.lastFaultEndAt = endAt
	}
}

// send delivers a request to the bucket and its reply to the instance.
func (i *instance) send(ctx context.Context, call request) (objstore.Response, error) {
	if err := cmp.Or(ctx.Err(), i.ctx.Err()); err != nil {
		return objstore.Response{}, err
	}
	plan, random := i.planDelivery(call)
	if err := i.interrupt(plan.pauseBefore, plan.crashesBefore, random); err != nil {
		return objstore.Response{}, err
	}
	if plan.duplicateDelay > 0 && call.isWrite {
		i.scheduleEffect(call, plan, plan.duplicateDelay)
	}
	var replies <-chan reply
	sentAt := time.Now()
	if !plan.isDropped && (call.isWrite || !plan.isFailed) {
		replies = i.scheduleEffect(call, plan, plan.requestDelay)
	}
	select {
	case <-time.After(plan.replyDelay):
	case <-ctx.Done():
	case <-i.ctx.Done():
	}
	if err := cmp.Or(i.interrupt(plan.pauseAfter, plan.crashesAfter, random), ctx.Err()); errors.Is(err, context.DeadlineExceeded) {
		return objstore.Response{}, fmt.Errorf("%s outlasted a timeout: %w", injectedErrorText, err)
	} else if err != nil {
		return objstore.Response{}, err
	}
	if plan.isFailed {
		return objstore.Response{}, errInjected
	}
	var storeTime time.Time
	i.simulation.runLocked(func() { storeTime = i.simulation.storeClockStep.toStoreTime(sentAt.Add(plan.requestDelay)) })
	i.storeClock.AddSample(storeTime.Truncate(time.Second).Add(-i.initialClockOffset), sentAt)
	i.simulation.runLocked(func() {
		delay := max(time.Since(sentAt), time.Nanosecond)
		i.minClockSampleDelay = min(cmp.Or(i.minClockSampleDelay, delay), delay)
	})
	answer := <-replies
	return answer.response, answer.err
}

// interrupt pauses or crashes the whole instance if asked to, and then waits while it is paused.
func (i *instance) interrupt(pause time.Duration, isCrash bool, random *rand.Rand) error {
	i.simulation.runLocked(func() {
		if isCrash {
			i.crashLocked()
		}
		i.pauseLocked(pause)
	})
	return i.waitWhilePaused(random)
}

type reply struct {
	response objstore.Response
	err      error
}

// scheduleEffect applies call after delay, whatever happens to its sender meanwhile.
func (i *instance) scheduleEffect(call request, plan delivery, delay time.Duration) <-chan reply {
	s, replies := i.simulation, make(chan reply, 1)
	s.tasks.addCount(1)
	if delay > time.Second {
		s.runLocked(func() { s.extendFaultsLocked(delay) })
	}
	time.AfterFunc(delay, func() {
		defer s.tasks.addCount(-1)
		s.runLocked(func() {
			response, err := call.apply(plan, rand.New(rand.NewPCG(s.seed, uint64(delay))))
			s.recorder.addEvent("%s %s: %s", i.name, call.description, describeStatus(err))
			replies <- reply{response, err}
		})
	})
	return replies
}
