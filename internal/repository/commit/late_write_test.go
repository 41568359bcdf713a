package commit

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	stallDuration = 2 * maxWriteDelay
	clockSkew     = 25 * time.Second
	// orderMargin covers the whole seconds of both a modification time and a sample of the store's clock.
	orderMargin = 2 * storeTimeResolution
)

type operations = []repostate.Operation

// lateWrite is a write at one instance, and the operations that another commits around its arrival.
type lateWrite struct {
	operation repostate.Operation
	// The instance has read known. earlier precedes the arrival by earlierAge, and later follows it by 10 ms plus laterDelay.
	known, earlier, later  operations
	earlierAge, laterDelay time.Duration
	// headDelay precedes the read of the first head. afterHead and commitDelay follow it.
	headDelay, commitDelay                 time.Duration
	afterHead                              operations
	writerSkew, readerSkew, storeClockStep time.Duration
	lacksClockSample, statesSlot           bool
	// firstSampleDelay is the age of the reply that gives the first sample of the store's clock.
	firstSampleDelay time.Duration
	// isFirstRequestDelayed puts that delay before the store reads its clock.
	isFirstRequestDelayed bool
	// isPaused makes the write wait unread from before earlier until headDelay has passed.
	isPaused bool
	request  Request
}

func (s lateWrite) commitWrite(t *testing.T) (result repolog.Result, err error) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 2)
		time.Sleep(2*maxRetryDelay + 700*time.Millisecond)
		clock := new(objstore.Clock)
		sampleClock := func(step time.Duration) {
			if !s.lacksClockSample {
				clock.AddSample(time.Now().Add(step).Truncate(time.Second), time.Now())
			}
		}
		newWallClock := func(skew time.Duration) func() time.Time {
			return func() time.Time { return time.Now().Add(skew) }
		}
		writer := openCommitter(t, memory, repolog.Options{ReadWallClock: newWallClock(s.writerSkew)})
		stalled := openCommitter(t, memory, repolog.Options{ReadWallClock: newWallClock(s.readerSkew), StoreClock: clock})
		requireCommits(t, writer, s.known...)
		if state := syncLog(t, stalled); s.statesSlot {
			s.request.Precondition = AtSlot(state.Slot + uint64(len(s.earlier)))
		}
		pausedAt := time.Now()
		requireCommits(t, writer, s.earlier...)
		time.Sleep(s.earlierAge)
		if sentAt := time.Now().Add(-s.firstSampleDelay); s.isFirstRequestDelayed {
			clock.AddSample(time.Now().Truncate(time.Second), sentAt)
		} else if s.firstSampleDelay > 0 {
			clock.AddSample(sentAt.Truncate(time.Second), sentAt)
		} else {
			sampleClock(0)
		}
		var write *Write
		if s.isPaused {
			s.request.Precondition.PausedAt, s.request.Precondition.SentAt = pausedAt, time.Now()
		} else {
			write = stalled.StartWrite(t.Context(), s.request)
		}
		time.Sleep(10*time.Millisecond + s.laterDelay)
		requireCommits(t, writer, s.later...)
		if time.Sleep(s.headDelay); s.isPaused {
			write = stalled.StartWrite(t.Context(), s.request)
		}
		_, err = write.ReadState(t.Context())
		require.NoError(t, err)
		requireCommits(t, writer, s.afterHead...)
		time.Sleep(s.commitDelay)
		sampleClock(s.storeClockStep)
		s.operation.ValidatedAt = syncLog(t, stalled).Slot
		result, err = write.CommitOperation(t.Context(), s.operation)
	})
	return result, err
}

func (s lateWrite) requireApplied(t *testing.T) {
	t.Helper()
	result, err := s.commitWrite(t)
	require.NoError(t, err)
	require.Zero(t, result.Verdict)
}

func (s lateWrite) requireRefused(t *testing.T) {
	t.Helper()
	_, err := s.commitWrite(t)
	require.ErrorIs(t, err, ErrUnorderedChange)
	require.Equal(t, s.request.ID != 0, errors.Is(err, repolog.ErrOutcomeUnknown))
}

func newConfigure(configure repostate.Configure) repostate.Operation {
	return repostate.Operation{Configure: &configure}
}

var (
	protection   = newConfigure(repostate.Configure{Protect: []string{"refs/heads/1"}})
	unprotection = newConfigure(repostate.Configure{Unprotect: []string{"refs/heads/1"}})
	creation     = repostate.Operation{Create: &repostate.Create{}}
	deletion     = repostate.Operation{Delete: &repostate.Delete{}}
	lfsUpload    = repostate.Operation{AddLFSObjects: &repostate.AddLFSObjects{Objects: []repostate.LFSObject{{OID: "a", LFSPrefix: "lfs/"}}}}
)

// forEachRollback runs test on each kind of write, with an operation that undoes it.
func forEachRollback(t *testing.T, test func(t *testing.T, operation, rollback repostate.Operation)) {
	for name, pair := range map[string][2]repostate.Operation{
		"branch creation":              {newPush(3, 1, 0, 3), newPush(3, 1, 3, 0)},
		"branch update":                {newPush(1, 1, 1, 2), newPush(1, 1, 2, 1)},
		"branch deletion":              {newPush(2, 1, 2, 0), newPush(2, 1, 0, 2)},
		"rewind":                       {newPush(2, 1, 2, 1), newFastForward(2, 1, 2)},
		"last of many refs":            {newPush(100, 32, 0, 1), newPush(100, 32, 1, 0)},
		"push to a deleted repository": {newPush(3, 1, 0, 3), deletion},
		"protection":                   {protection, unprotection},
		"default branch":               {newConfigure(repostate.Configure{Head: "refs/heads/2"}), newConfigure(repostate.Configure{Head: "refs/heads/1"})},
		"repository deletion":          {deletion, creation},
	} {
		t.Run(name, func(t *testing.T) { test(t, pair[0], pair[1]) })
	}
}

func newFastForward(branch, oldValue, newValue int) repostate.Operation {
	operation := newPush(branch, 1, oldValue, newValue)
	operation.Push.Updates[0].Ancestry = repostate.FastForward
	return operation
}

var stalls = map[string]lateWrite{
	"late head":                  {headDelay: stallDuration},
	"late head, keyed":           {headDelay: stallDuration, request: Request{ID: 1}},
	"long stall":                 {laterDelay: stallDuration, headDelay: time.Hour},
	"short stall, late commit":   {headDelay: 500 * time.Millisecond, commitDelay: time.Minute},
	"short stall, writer behind": {headDelay: 500 * time.Millisecond, commitDelay: time.Minute, writerSkew: -time.Second},
	"writer ahead":               {headDelay: stallDuration, writerSkew: clockSkew},
	"skewed instances":           {headDelay: stallDuration, writerSkew: -clockSkew, readerSkew: clockSkew},
	"store's clock stepped":      {headDelay: stallDuration, writerSkew: -clockSkew, storeClockStep: clockSkew},
}

func TestLateWriteDoesNotUndoARollbackAfterItsArrival(t *testing.T) {
	forEachRollback(t, func(t *testing.T, operation, rollback repostate.Operation) {
		for name, stall := range stalls {
			t.Run(name, func(t *testing.T) {
				for _, stall.lacksClockSample = range []bool{false, true} {
					stall.operation, stall.later, stall.earlierAge = operation, operations{rollback}, orderMargin
					knownCopy, earlierCopy, laterCopy := stall, stall, stall
					knownCopy.known, earlierCopy.earlier, laterCopy.later = operations{operation}, operations{operation}, operations{operation, rollback}
					knownCopy.requireRefused(t)
					earlierCopy.requireRefused(t)
					laterCopy.requireRefused(t)
				}
			})
		}
	})
}

func TestLateWriteAppliesAfterAProvablyEarlierRollback(t *testing.T) {
	forEachRollback(t, func(t *testing.T, operation, rollback repostate.Operation) {
		for name, stall := range stalls {
			t.Run(name, func(t *testing.T) {
				stall.operation = operation
				known := stall
				known.known = operations{operation, rollback}
				known.requireApplied(t)
				stall.earlier, stall.earlierAge = known.known, orderMargin
				stall.requireApplied(t)
				stall.lacksClockSample = true
				stall.requireRefused(t)
			})
		}
	})
}

func TestTimelyHeadOrdersARollbackRightBeforeTheArrival(t *testing.T) {
	forEachRollback(t, func(t *testing.T, operation, rollback repostate.Operation) {
		earlier := operations{operation, rollback}
		lateWrite{operation: operation, earlier: earlier, commitDelay: time.Minute}.requireApplied(t)
		lateWrite{operation: operation, earlier: earlier, headDelay: getMaxDelay(&operation) / 2, writerSkew: clockSkew}.requireApplied(t)
	})
}

const shortStallDuration = maxWriteDelay / 4

func TestCopyWithAShortStallDoesNotUndoARollback(t *testing.T) {
	forEachRollback(t, func(t *testing.T, operation, rollback repostate.Operation) {
		lateWrite{operation: operation, later: operations{operation, rollback}, headDelay: shortStallDuration}.requireRefused(t)
		lateWrite{operation: operation, earlier: operations{operation}, later: operations{rollback}, headDelay: shortStallDuration}.requireRefused(t)
	})
}

func TestRepetitionWithAShortStallAppliesRightAfterARollback(t *testing.T) {
	forEachRollback(t, func(t *testing.T, operation, rollback repostate.Operation) {
		for _, writerSkew := range []time.Duration{-clockSkew, 0, time.Second, clockSkew} {
			lateWrite{operation: operation, earlier: operations{operation, rollback}, headDelay: shortStallDuration, writerSkew: writerSkew}.requireApplied(t)
		}
	})
}

// The slots equal those of a deliberate repetition after a rollback by a right clock. See journal/bugs/early-rollback-is-undone.md.
func TestCopyWithAShortStallDoesNotUndoARollbackOfASlowClock(t *testing.T) {
	push, rollback := newPush(1, 1, 1, 2), newPush(1, 1, 2, 1)
	result, violation := lateWrite{operation: push, later: operations{push, rollback}, headDelay: shortStallDuration, writerSkew: -200 * time.Millisecond}.commitWrite(t)
	if violation == nil && result.Verdict.IsAccepted() {
		violation = errors.New("the copy undid the rollback")
	}
	knownbug.ExpectFailure(t, violation, "undid the rollback")
}

func TestStatedSlotDecidesWithoutAClock(t *testing.T) {
	forEachRollback(t, func(t *testing.T, operation, rollback repostate.Operation) {
		for _, headDelay := range []time.Duration{0, time.Second, time.Hour} {
			observed := lateWrite{operation: operation, statesSlot: true, lacksClockSample: true, headDelay: headDelay}
			unobserved := observed
			observed.earlier, unobserved.later = operations{operation, rollback}, operations{operation, rollback}
			observed.requireApplied(t)
			result, err := unobserved.commitWrite(t)
			require.NoError(t, err)
			require.NotZero(t, result.Verdict.ChangedSlot)
		}
	})
}

func TestLateWriteAppliesIfItUndoesNothing(t *testing.T) {
	hasNewCommit := Request{CopyHints: CopyHints{LacksSharedObject: func(context.Context, *repostate.State) (bool, error) { return true, nil }}}
	advance, rewind := newPush(2, 1, 2, 3), newPush(2, 1, 3, 2)
	for name, write := range map[string]lateWrite{
		"own preceding push":               {earlier: operations{advance}, operation: rewind},
		"deletion of a rolled-back branch": {earlier: operations{advance, rewind}, operation: newPush(2, 1, 2, 0)},
		"own preceding setting":            {earlier: operations{protection}, operation: unprotection},
		"rollback of another ref":          {later: operations{advance, rewind}, laterDelay: stallDuration, operation: newPush(1, 1, 1, 2)},
		"first creation after a deletion":  {earlier: operations{deletion}, operation: creation},
		"new commit":                       {later: operations{advance, rewind}, laterDelay: stallDuration, operation: newPush(2, 1, 2, 4), request: hasNewCommit},
	} {
		write.headDelay = stallDuration
		t.Run(name, write.requireApplied)
	}
}

func TestLateWriteDoesNotReachAnotherRepository(t *testing.T) {
	for name, write := range map[string]lateWrite{
		"first push after a deletion":           {later: operations{deletion}, operation: newPush(3, 1, 0, 3)},
		"first Git LFS upload after a deletion": {later: operations{deletion}, operation: lfsUpload},
		"repeated Git LFS upload":               {later: operations{lfsUpload, deletion, creation}, operation: lfsUpload},
		"first push after a later reuse":        {later: operations{deletion, creation}, laterDelay: stallDuration, operation: newPush(3, 1, 0, 3)},
		"setting":                               {later: operations{deletion, creation}, operation: protection},
	} {
		write.headDelay = stallDuration
		t.Run(name, write.requireRefused)
	}
}

func TestLatePushFindsADeletionWithoutItsTombstone(t *testing.T) {
	const unrelatedRefCount = 600
	for _, refCount := range []int{1, 2, 32} {
		push, rollback := newPush(100, refCount, 0, 1), operations{newPush(100, refCount, 1, 0)}
		write := lateWrite{
			operation: push, earlier: operations{newPush(1000, unrelatedRefCount, 0, 1), push}, earlierAge: 10 * time.Second,
			afterHead: operations{newPush(1000, unrelatedRefCount, 1, 0)}, commitDelay: stallDuration,
		}
		for _, write.headDelay = range []time.Duration{500 * time.Millisecond, stallDuration} {
			earlier, later := write, write
			earlier.earlier, earlier.later = slices.Concat(write.earlier, rollback), operations{newPush(3, 1, 0, 3)}
			later.later = slices.Concat(rollback, earlier.later)
			earlier.requireApplied(t)
			later.requireRefused(t)
		}
	}
}

func TestLatePushesShareTheirSearchForARollback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slotCount, pushCount = 200, 10
		memory, _ := newHistory(t, slotCount)
		recorder := storetest.NewRecorder(memory, testLatency)
		committer, writes := openCommitter(t, recorder, repolog.Options{}), map[int]*Write{}
		for index := range pushCount {
			writes[slotCount-index] = committer.StartWrite(t.Context(), Request{})
		}
		time.Sleep(stallDuration)
		for branch, write := range writes {
			result, err := write.CommitOperation(t.Context(), newPush(branch, 1, branch, 0))
			require.NoError(t, err)
			require.Zero(t, result.Verdict)
		}
		assert.Less(t, recorder.GetStats().Counts[objstore.KindGet], 2*slotCount)
	})
}

func TestWaitDoesNotMakeAWriteLate(t *testing.T) {
	for name, test := range map[string]struct {
		queueDelay, uploadDelay time.Duration
		isRollbackLater         bool
	}{
		"queue": {queueDelay: stallDuration}, "rollback in the queue": {queueDelay: stallDuration, isRollbackLater: true},
		"slow upload": {uploadDelay: 5 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			memory, writer := newHistory(t, 1)
			committer := openCommitter(t, objstore.Intercept(memory, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
				if time.Sleep(testLatency); request.Kind == objstore.KindPut && strings.HasPrefix(request.Key, keys.UploadsRoot) {
					time.Sleep(test.uploadDelay)
				}
				return send(ctx)
			}), repolog.Options{})
			syncLog(t, committer)
			push, rollback := newPush(2, 1, 0, 2), newPush(2, 1, 2, 0)
			requireCommits(t, writer, push, rollback)
			precondition := committer.BindPrecondition(t.Context(), Precondition{})
			stop := precondition.WatchWait()
			time.Sleep(test.queueDelay)
			if stop(); test.isRollbackLater {
				requireCommits(t, writer, push, rollback)
			}
			result, err := committer.StartWrite(t.Context(), Request{Precondition: precondition}).CommitOperation(t.Context(), push)
			require.NoError(t, err, name)
			require.Equal(t, !test.isRollbackLater, result.Verdict.IsAccepted(), name)
		})
	}
}

// The rollback is between the arrival and a first head within promptRoundTrips. See journal/late-writes.md.
func TestSlowWriteDoesNotUndoARollbackBeforeItsPromptHead(t *testing.T) {
	forEachRollback(t, func(t *testing.T, operation, rollback repostate.Operation) {
		lateWrite{operation: operation, earlier: operations{operation}, later: operations{rollback}, commitDelay: stallDuration}.requireRefused(t)
		lateWrite{operation: operation, later: operations{operation, rollback}, commitDelay: stallDuration}.requireRefused(t)
	})
}

func TestTimestampOfAFastClockDoesNotOverruleTheStore(t *testing.T) {
	forEachRollback(t, func(t *testing.T, operation, rollback repostate.Operation) {
		earlier := operations{operation, rollback}
		lateWrite{operation: operation, earlier: earlier, earlierAge: orderMargin, commitDelay: stallDuration, writerSkew: clockSkew}.requireApplied(t)
	})
}

func TestUploadedPushDoesNotReachARepositoryOfUnprovenOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, writer := newHistory(t, 1)
		var resumeAt time.Time
		committer := openCommitter(t, objstore.Intercept(memory, func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
			time.Sleep(max(testLatency, time.Until(resumeAt)))
			return send(ctx)
		}), repolog.Options{})
		push := newPush(2, 1, 0, 2)
		push.ValidatedAt = syncLog(t, committer).Slot
		synctest.Wait()
		resumeAt = time.Now().Add(time.Minute)
		time.AfterFunc(time.Nanosecond, func() { requireCommits(t, writer, deletion, creation) })
		committer.log.StoreClock.AddSample(time.Now(), time.Now())
		_, err := committer.StartWrite(t.Context(), Request{}).CommitOperation(t.Context(), push)
		require.ErrorIs(t, err, ErrUnorderedChange)
	})
}

func TestLateWriteAppliesAfterAnOldRollbackDespiteABackwardStepOfTheStoreClock(t *testing.T) {
	push := newPush(100, 1, 0, 1)
	write := lateWrite{operation: push, earlier: operations{push, newPush(100, 1, 1, 0)}, earlierAge: 30 * time.Second, headDelay: stallDuration}
	write.requireApplied(t)
	write.storeClockStep = -time.Minute
	_, err := write.commitWrite(t)
	knownbug.ExpectFailure(t, err, ErrUnorderedChange.Error())
}

func TestLateWriteAppliesAfterAnOldRollbackDespiteADelayedFirstClockSample(t *testing.T) {
	push := newPush(100, 1, 0, 1)
	write := lateWrite{operation: push, earlier: operations{push, newPush(100, 1, 1, 0)}, earlierAge: 8 * time.Second, headDelay: stallDuration}
	write.requireApplied(t)
	write.firstSampleDelay = 9 * time.Second
	_, err := write.commitWrite(t)
	knownbug.ExpectFailure(t, err, ErrUnorderedChange.Error())
}

// Its samples equal those of a store without that step, whose first reply was delayed. See journal/bugs/delayed-first-clock-sample.md.
func TestLateWriteDoesNotUndoARollbackAfterADelayedFirstClockSampleAndAForwardStep(t *testing.T) {
	push := newPush(100, 1, 0, 1)
	lateWrite{
		operation: push, later: operations{push, newPush(100, 1, 1, 0)}, headDelay: stallDuration,
		firstSampleDelay: 9 * time.Second, isFirstRequestDelayed: true, storeClockStep: 8 * time.Second,
	}.requireRefused(t)
}
