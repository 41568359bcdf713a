package repository

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func getUpdateTime(updateCount int) time.Time {
	return time.Unix(1_700_000_000, 0).Add(time.Duration(updateCount) * time.Second / 4)
}

func getHeadValue(updateCount int) []byte {
	return binary.BigEndian.AppendUint64([]byte("head value #"), uint64(updateCount))
}

// newStateAfterUpdates returns the state of a repository whose default branch moves four times a second.
func newStateAfterUpdates(updateCount int) *repostate.State {
	state := &repostate.State{Metadata: repostate.Metadata{Slot: uint64(1 + updateCount), CreatedSlot: 1}}
	state.Time, state.HeadHistory.UpdateCount = repostate.NewTimestamp(getUpdateTime(updateCount)), uint64(updateCount)
	for number := max(updateCount-repostate.MaxFormerHeadCount, 0); number < updateCount; number++ {
		state.HeadHistory.FormerIDs = append(state.HeadHistory.FormerIDs, getHeadValue(number)...)
	}
	return state
}

func recordUpdates(updateCount int) (*HeadTimeline, *repostate.State) {
	timeline := new(HeadTimeline)
	for number := 0; number <= updateCount; number += 50 {
		timeline.RecordState(newStateAfterUpdates(number))
	}
	return timeline, newStateAfterUpdates(updateCount)
}

func TestHeadTimelineHasTheBaseOfACloneThatFollowedItsCredential(t *testing.T) {
	const updateCount = 100_000
	timeline, state := recordUpdates(updateCount)
	for issue := updateCount - maxTimelineUpdateCount + 2*minPageUpdateCount; issue < updateCount; issue += 97 {
		ids := slices.Concat(timeline.ListProbableBases(state, getUpdateTime(issue))...)
		require.LessOrEqual(t, len(ids), 600*object.SHA1.Size())
		for _, clone := range []int{issue - 40, issue, min(issue+200, updateCount-1)} {
			require.True(t, bytes.Contains(ids, getHeadValue(clone)) || bytes.Contains(state.HeadHistory.FormerIDs, getHeadValue(clone)), "issue %d, clone %d", issue, clone)
		}
	}
	require.LessOrEqual(t, len(timeline.pages), maxTimelineUpdateCount/minPageUpdateCount)
	require.InEpsilon(t, maxTimelineUpdateCount*object.SHA1.Size(), timeline.GetMemorySize(), 0.1)
	for _, issuedAt := range []time.Time{{}, getUpdateTime(100), getUpdateTime(updateCount - 500), getUpdateTime(updateCount + 500)} {
		require.Empty(t, timeline.ListProbableBases(state, issuedAt))
	}
}

func TestHeadTimelineForgetsValuesThatMayHaveBeenDiscarded(t *testing.T) {
	for name, discardValues := range map[string]func(*repostate.State){
		"rewind":   func(state *repostate.State) { state.HeadHistory.RewindSlot = state.Slot },
		"deletion": func(state *repostate.State) { state.DeletedSlot = state.Slot },
		"creation": func(state *repostate.State) { state.CreatedSlot = state.Slot },
		"reset":    func(state *repostate.State) { state.LastReset.Slot = state.Slot },
	} {
		timeline, earlier := recordUpdates(2000)
		require.NotEmpty(t, timeline.ListProbableBases(earlier, getUpdateTime(100)))
		later := newStateAfterUpdates(2001)
		discardValues(later)
		require.Empty(t, timeline.ListProbableBases(later, getUpdateTime(100)), name)
		timeline.RecordState(later)
		timeline.RecordState(earlier)
		require.Empty(t, timeline.ListProbableBases(later, getUpdateTime(100)), name)
	}
}
