package commit

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestLostHistoryIsAConflictOnlyAfterAStatedSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, committer := newHistory(t, 2)
		lost, push := &repostate.SlotRecord{Slot: 3, IsLost: true}, newPush(3, 1, 0, 3)
		require.NoError(t, memory.Create(t.Context(), keys.GetSlotKey(testRepository, lost.Slot), lost.Encode()))

		_, err := committer.StartWrite(t.Context(), Request{}).findConflict(t.Context(), &push, 2, lost.Slot)
		require.ErrorIs(t, err, ErrUnorderedChange)
		verdict, err := committer.StartWrite(t.Context(), Request{Precondition: AtSlot(2)}).findConflict(t.Context(), &push, 2, lost.Slot)
		require.NoError(t, err)
		assert.Equal(t, repostate.Stale, verdict.Code)
	})
}
