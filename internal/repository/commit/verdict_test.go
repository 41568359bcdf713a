package commit

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// contendedStore lets another writer win the first slot that is created through it.
type contendedStore struct {
	objstore.Store
	buildWinner func(loser *repostate.SlotRecord) *repostate.SlotRecord
	hasLost     atomic.Bool
}

func (s *contendedStore) Create(ctx context.Context, key string, data []byte) error {
	if slot, isSlot := keys.ParseSlotKey(key); isSlot && !s.hasLost.Swap(true) {
		loser, err := repostate.DecodeRecord(data, slot)
		if err == nil {
			err = s.Store.Create(ctx, key, s.buildWinner(loser).Encode())
		}
		if err != nil {
			return err
		}
	}
	return s.Store.Create(ctx, key, data)
}

// openLosingCommitter returns a Committer whose first slot another writer wins. That writer
// gives its upload the verdict code, and accepts laterOperations in the same slot.
func openLosingCommitter(t *testing.T, memory objstore.Store, code repostate.VerdictCode, laterOperations ...repostate.Operation) *Committer {
	state := syncLog(t, openCommitter(t, memory, repolog.Options{}))
	return openCommitter(t, &contendedStore{Store: memory, buildWinner: func(loser *repostate.SlotRecord) *repostate.SlotRecord {
		decisions := repostate.DecisionList{loser.Decisions[0]}
		decisions[0].Verdict = repostate.Verdict{Code: code}
		for index, operation := range laterOperations {
			decisions = append(decisions, repostate.Decision{ID: repostate.UploadID{byte(index + 1)}, Expiry: decisions[0].Expiry, Operation: &operation})
		}
		winner := state.Decide(nil, repostate.Stamp{Time: loser.Time, WriterID: 1})
		winner.Decisions, winner.AcceptedDigest = decisions, state.AcceptedDigest.Xor(decisions.ComputeDigest())
		return winner
	}}, repolog.Options{})
}

func TestUnverifiedWriteIsRejectedForALaterOperationOfItsSlot(t *testing.T) {
	dependentPush := newPush(3, 1, 0, 3)
	dependentPush.Push.DependsOnSettings = true
	for name, test := range map[string]struct {
		operation    repostate.Operation
		later        operations
		expectedCode repostate.VerdictCode
	}{
		"push, deletion":            {newPush(3, 1, 0, 3), operations{deletion}, repostate.NotFound},
		"push, next repository":     {newPush(3, 1, 0, 3), operations{deletion, creation}, repostate.NotFound},
		"setting, next repository":  {protection, operations{deletion, creation}, repostate.NotFound},
		"dependent push, a setting": {dependentPush, operations{protection}, repostate.Stale},
		"push, another ref":         {newPush(3, 1, 0, 3), operations{newPush(4, 1, 0, 4)}, repostate.Accepted},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				memory, _ := newHistory(t, 2)
				committer := openLosingCommitter(t, memory, repostate.Unverified, test.later...)
				test.operation.ValidatedAt = syncLog(t, committer).Slot
				result, err := committer.StartWrite(t.Context(), Request{Precondition: AtSlot(2)}).CommitOperation(t.Context(), test.operation)
				require.NoError(t, err)
				require.Equal(t, test.expectedCode, result.Verdict.Code)
			})
		})
	}
}

func TestRefusalThatAResetFencesKeepsItsVerdict(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, writer := newHistory(t, 2)
		verdict := repostate.Verdict{Code: repostate.Stale, Message: "stale info"}
		for _, committer := range []*Committer{openLosingCommitter(t, memory, repostate.Fenced), writer} {
			syncLog(t, committer)
			result, err := committer.StartWrite(t.Context(), Request{ID: 1}).RecordRejection(t.Context(), repostate.NewRefusal(verdict, nil))
			require.NoError(t, err)
			require.Equal(t, verdict, result.Verdict)
		}
	})
}

func TestKeyLastsTenMinutesBetweenUncorrectedClocks(t *testing.T) {
	const maxUncorrectedSkew = 30 * time.Second
	synctest.Test(t, func(t *testing.T) {
		memory, other := newHistory(t, 1)
		commitCopy := func(skew time.Duration) (repolog.Result, error) {
			committer, push := openCommitter(t, memory, repolog.Options{ReadWallClock: func() time.Time { return time.Now().Add(skew) }}), newPush(2, 1, 0, 2)
			push.ValidatedAt = syncLog(t, committer).Slot
			return committer.StartWrite(t.Context(), Request{ID: 1}).CommitOperation(t.Context(), push)
		}
		_, err := commitCopy(-maxUncorrectedSkew)
		require.NoError(t, err)
		requireCommits(t, other, newPush(2, 1, 2, 0))
		time.Sleep(10*time.Minute - time.Second)
		_, err = commitCopy(maxUncorrectedSkew)
		require.ErrorIs(t, err, ErrChangedAgain)
	})
}
