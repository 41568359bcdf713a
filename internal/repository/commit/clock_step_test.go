package commit

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// keyedWriteAcrossStep is a keyed push, its rollback, a step of the store's clock, and a copy of that push.
type keyedWriteAcrossStep struct {
	// initialOffset and finalOffset are the errors of the store's clock.
	initialOffset, finalOffset time.Duration
	// isDisplaced makes the state forget the key. isNewInstance sends the copy to an instance that starts after the step.
	isDisplaced, isNewInstance bool
	copyDelay                  time.Duration
	// isIdle means that no slot follows the step.
	isIdle bool
}

// openSampledCommitter returns a Committer whose clock follows that of the store, which is ahead by offset nanoseconds.
func openSampledCommitter(t *testing.T, store objstore.Store, offset, requestCount *atomic.Int64) *Committer {
	clock := new(objstore.Clock)
	return openCommitter(t, objstore.Intercept(store, func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
		requestCount.Add(1)
		clock.AddSample(time.Now().Add(time.Duration(offset.Load())).Truncate(time.Second), time.Now())
		return send(ctx)
	}), repolog.Options{StoreClock: clock, ReadWallClock: clock.ReadTime})
}

func commitKeyed(t *testing.T, committer *Committer, id repostate.RequestID, operation repostate.Operation) (repolog.Result, error) {
	operation.ValidatedAt, operation.RequestID = syncLog(t, committer).Slot, id
	return committer.StartWrite(t.Context(), NewRequest(&operation)).CommitOperation(t.Context(), operation)
}

// displaceKeys moves branch 1, which is at newID(1), back and forth with 80 keyed pushes.
func displaceKeys(t *testing.T, committer *Committer) {
	for index := range 80 {
		result, err := commitKeyed(t, committer, repostate.RequestID(0x0101010101010101*uint64(2+index)), newPush(1, 1, 1+index%2, 2-index%2))
		require.NoError(t, err)
		require.Zero(t, result.Verdict)
	}
}

// sendCopy returns an error if the copy applies.
func (s keyedWriteAcrossStep) sendCopy(t *testing.T) (violation error) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 1)
		var offset, requestCount atomic.Int64
		offset.Store(int64(s.initialOffset))
		committer := openSampledCommitter(t, memory, &offset, &requestCount)
		_, err := commitKeyed(t, committer, 1, newPush(1, 1, 1, 2))
		require.NoError(t, err)
		requireCommits(t, committer, newPush(1, 1, 2, 1))
		if s.isDisplaced {
			displaceKeys(t, committer)
		}
		offset.Store(int64(s.finalOffset))
		if !s.isIdle {
			requireCommits(t, committer, newPush(2, 1, 0, 1))
		}
		time.Sleep(s.copyDelay)
		if s.isNewInstance {
			committer = openSampledCommitter(t, memory, &offset, &requestCount)
		}
		if result, err := commitKeyed(t, committer, 1, newPush(1, 1, 1, 2)); err == nil && result.Verdict.IsAccepted() {
			violation = errors.New("the copy undid the rollback")
		} else {
			require.ErrorIs(t, err, ErrChangedAgain)
		}
	})
	return violation
}

func TestKeyLastsTenMinutesAcrossAForwardStepOfTheStoreClock(t *testing.T) {
	for _, write := range []keyedWriteAcrossStep{
		{initialOffset: -15 * time.Minute},
		{initialOffset: -15 * time.Minute, isNewInstance: true},
		{initialOffset: -15 * time.Minute, isNewInstance: true, isIdle: true},
		{initialOffset: -40 * 24 * time.Hour, finalOffset: -time.Hour},
		{finalOffset: 5 * time.Minute},
		{finalOffset: 40 * 24 * time.Hour},
	} {
		for _, write.isDisplaced = range []bool{false, true} {
			write.copyDelay = 9*time.Minute + 50*time.Second
			assert.NoError(t, write.sendCopy(t), "%+v", write)
			write.copyDelay = RequestLifetime + 5*time.Second
			assert.Error(t, write.sendCopy(t), "the key must expire: %+v", write)
		}
	}
}

// The log and the store's replies equal those after 15 minutes without a step, on a host whose clock is behind. See journal/bugs/clock-step-ends-idempotency-key.md.
func TestKeyLastsOnAnInstanceThatStartsAfterTheStoreClockWentAhead(t *testing.T) {
	knownbug.ExpectFailure(t, keyedWriteAcrossStep{finalOffset: 15 * time.Minute, isNewInstance: true}.sendCopy(t), "undid the rollback")
}

func TestBriefErrorOfTheStoreClockDoesNotExtendTheSearchForACopy(t *testing.T) {
	for _, briefOffset := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			memory, writer := newHistory(t, 1)
			displaceKeys(t, writer)
			time.Sleep(time.Hour)
			var offset, requestCount atomic.Int64
			committer := openSampledCommitter(t, memory, &offset, &requestCount)
			for _, value := range []time.Duration{0, briefOffset, 0} {
				offset.Store(int64(value))
				time.Sleep(5 * time.Second)
				syncLog(t, committer)
			}
			requireCommits(t, committer, newPush(2, 1, 0, 1))
			requestCount.Store(0)
			result, err := commitKeyed(t, committer, 1, newPush(1, 1, 1, 2))
			require.NoError(t, err)
			assert.Zero(t, result.Verdict)
			assert.Less(t, requestCount.Load(), int64(15), briefOffset)
		})
	}
}

func TestCopyUnderAFormerNameIsFoundAfterACorrectionOfTheStoreClock(t *testing.T) {
	for _, isNewInstance := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			memory, _ := newHistory(t, 1)
			var offset, requestCount atomic.Int64
			offset.Store(int64(-15 * time.Minute))
			committer := openSampledCommitter(t, memory, &offset, &requestCount)
			result, err := commitKeyed(t, committer, 1, newPush(1, 1, 1, 2))
			require.NoError(t, err)
			renamed := &repostate.State{}
			renamed.CreatedSlot, renamed.CreatedAt, renamed.RenamedFrom, renamed.OriginSlot = 1, result.State.Time, testRepository, result.Slot
			offset.Store(0)
			if isNewInstance {
				committer = openSampledCommitter(t, memory, &offset, &requestCount)
			}
			findCopy := func() *slotAddress {
				address, err := committer.StartWrite(t.Context(), Request{Precondition: AtSlot(0)}).findCopyUnderFormerName(t.Context(), renamed, 1)
				require.NoError(t, err)
				return address
			}
			time.Sleep(9 * time.Minute)
			syncLog(t, committer)
			assert.Equal(t, &slotAddress{testRepository, result.Slot}, findCopy())

			time.Sleep(4 * time.Minute)
			requestCount.Store(0)
			assert.Nil(t, findCopy())
			assert.LessOrEqual(t, requestCount.Load(), int64(1), "only the slot of the freeze is read")
		})
	}
}

func TestNewInstanceIgnoresTheLostLogOfAnOldRename(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 1)
		var offset, requestCount atomic.Int64
		committer := openSampledCommitter(t, memory, &offset, &requestCount)
		syncLog(t, committer)
		renamed := &repostate.State{}
		renamed.CreatedSlot, renamed.CreatedAt, renamed.RenamedFrom, renamed.OriginSlot = 1, repostate.NewTimestamp(time.Now().Add(-time.Hour)), "acme/lost", 7
		for range 2 {
			requestCount.Store(0)
			address, err := committer.StartWrite(t.Context(), Request{Precondition: AtSlot(0)}).findCopyUnderFormerName(t.Context(), renamed, 1)
			require.NoError(t, err)
			assert.Nil(t, address)
		}
		assert.Zero(t, requestCount.Load(), "the slot of the rename is read once")
	})
}

func TestSlotOfASlowClockHidesNoDisplacedKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, writer := newHistory(t, 1)
		var offset, slowOffset, requestCount atomic.Int64
		committer := openSampledCommitter(t, memory, &offset, &requestCount)
		syncLog(t, committer)
		time.Sleep(time.Hour)
		_, err := commitKeyed(t, writer, 1, newPush(1, 1, 1, 2))
		require.NoError(t, err)
		requireCommits(t, writer, newPush(1, 1, 2, 1))
		displaceKeys(t, writer)
		slowOffset.Store(int64(-15 * time.Minute))
		requireCommits(t, openSampledCommitter(t, memory, &slowOffset, &requestCount), newPush(2, 1, 0, 1))

		_, err = commitKeyed(t, committer, 1, newPush(1, 1, 1, 2))
		require.ErrorIs(t, err, ErrChangedAgain)
	})
}

func TestLostSlotOfAnIdleLogFailsNoKeyedWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, writer := newHistory(t, 1)
		displaceKeys(t, writer)
		require.NoError(t, writer.log.Settle(t.Context()))
		require.NoError(t, memory.Delete(t.Context(), keys.GetSlotKey(testRepository, syncLog(t, writer).GetPushHorizon())))
		time.Sleep(time.Hour)

		result, err := commitKeyed(t, openCommitter(t, memory, repolog.Options{}), 1, newPush(1, 1, 1, 2))
		require.NoError(t, err)
		assert.Zero(t, result.Verdict)
	})
}
