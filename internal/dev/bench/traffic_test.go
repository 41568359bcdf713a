package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/git/object"
)

func TestStaleDefaultBranchIsDetected(t *testing.T) {
	f, _ := newPeerFixture(t)
	f.mainUpdater = newMainUpdater(f)
	staleClone, err := f.runClone(t.Context(), f.client, sparseClone, false)
	require.NoError(t, err)
	beforeUpdate := time.Now()
	require.NoError(t, f.mainUpdater.pushCommit(t.Context()))
	require.NoError(t, f.checkClone(staleClone, sparseClone, beforeUpdate))
	require.ErrorContains(t, f.checkClone(staleClone, sparseClone, time.Now().Add(time.Second)), "was acknowledged")
	for _, kind := range []cloneKind{sparseClone, shallowClone, bloblessClone, fullClone} {
		assert.NoError(t, f.clone(t.Context(), f.client, kind), kind.operation)
	}
}

func TestWrongFetchOfAPushIsDetected(t *testing.T) {
	f, agent := newPeerFixture(t)
	require.NoError(t, agent.fetchCommit(t.Context(), f.client, agent.next.Commit))
	require.NoError(t, agent.preparePush())
	require.NoError(t, agent.push(t.Context(), f.client))
	f.pushSamples[0].wants, f.pushSamples[0].haves = []object.ID{agent.next.ID}, []object.ID{agent.previousID}
	var run report.Run
	f.verify(t.Context(), &run)
	require.Len(t, run.Failures, 1)
	assert.Contains(t, run.Failures[0], "pack lacks object "+agent.next.ID.String())
}

func TestFetchAvoidsTheInstanceOfThePush(t *testing.T) {
	indexes := map[int]bool{}
	for range 1000 {
		indexes[pickOtherIndex(3, 1)] = true
	}
	assert.Equal(t, map[int]bool{0: true, 2: true}, indexes)
	assert.Zero(t, pickOtherIndex(1, 0))
}
