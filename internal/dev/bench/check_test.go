package bench

import (
	"context"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/dev/bench/target"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/git/object"
)

// newPeerFixture returns a repository on git http-backend in which one agent has pushed once.
func newPeerFixture(t *testing.T) (*fixture, *agent) {
	t.Helper()
	server, err := target.StartPeer()
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, server.Close()) })
	h := NewHarness("test", Options{Seed: 1, Objects: 50, Timeout: time.Minute}, io.Discard)
	repository, err := h.createRepository(t.Context(), "tiny", 1)
	require.NoError(t, err)
	f := h.newFixture(server, repository)
	require.NoError(t, f.importRepository(t.Context(), f.client))
	agents, err := f.addAgents(t.Context(), 1)
	require.NoError(t, err)
	require.NoError(t, agents[0].push(t.Context(), f.client))
	return f, agents[0]
}

func TestWrongClonesAreDetected(t *testing.T) {
	f, _ := newPeerFixture(t)
	startedAt := time.Now().Add(time.Second)
	correct, err := f.client.Clone(t.Context(), f.name, gitclient.FetchOptions{})
	require.NoError(t, err)
	require.NoError(t, f.checkClone(correct, fullClone, startedAt))

	const agentIndex, mainIndex = 1, 2
	otherID := object.SHA1.HashObject(object.TypeBlob, nil)
	for expected, corrupt := range map[string]func(*gitclient.CloneResult){
		"objects, expected":       func(r *gitclient.CloneResult) { r.ObjectCount-- },
		"was acknowledged":        func(r *gitclient.CloneResult) { r.Refs = slices.Delete(r.Refs, agentIndex, agentIndex+1) },
		"imported refs, expected": func(r *gitclient.CloneResult) { r.Refs = r.Refs[:mainIndex] },
		"refs/heads/main is at":   func(r *gitclient.CloneResult) { r.Refs[mainIndex].ID = otherID },
		"refs/heads/extra is at":  func(r *gitclient.CloneResult) { r.Refs[0].Name = "refs/heads/extra" },
	} {
		wrong := correct
		wrong.Refs = slices.Clone(correct.Refs)
		corrupt(&wrong)
		assert.ErrorContains(t, f.checkClone(wrong, fullClone, startedAt), expected)
	}
}

func TestLostPushIsDetected(t *testing.T) {
	f, agent := newPeerFixture(t)
	var run report.Run
	f.verify(t.Context(), &run)
	require.Empty(t, run.Failures)

	require.NoError(t, agent.preparePush())
	require.NoError(t, agent.pushWith(t.Context(), func(context.Context) error { return nil }))
	require.ErrorContains(t, agent.checkVisibility(t.Context(), f.client), "was acknowledged")
	f.verify(t.Context(), &run)
	assert.Equal(t, 1, run.FailureCount)
}

func TestListedPushMustStayVisible(t *testing.T) {
	_, agent := newPeerFixture(t)
	previousID := agent.next.ID
	require.NoError(t, agent.preparePush())
	agent.recordPushStart()
	for _, id := range []object.ID{previousID, agent.next.ID} {
		_, err := agent.checkValue(id, time.Now())
		require.NoError(t, err)
	}
	_, err := agent.checkValue(previousID, time.Now().Add(time.Second))
	require.ErrorContains(t, err, "was acknowledged")
}

func TestIncompletePackIsDetected(t *testing.T) {
	f, _ := newPeerFixture(t)
	require.NoError(t, f.cloneAndSample(t.Context(), f.client, bloblessClone, true))
	sample := f.samples[0]
	require.NoError(t, sample.verify(t.Context()))
	sample.kind = fullClone
	require.ErrorContains(t, sample.verify(t.Context()), "missing blob")
}

func TestOpenLoopDoesNotWaitForEarlierOperations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, offsets := time.Now(), []time.Duration{0, time.Second, time.Second}
		startTimes := make([]time.Duration, len(offsets))
		runOpenLoop(t.Context(), start, offsets, func(index int, scheduledAt time.Time) {
			assert.Equal(t, offsets[index], scheduledAt.Sub(start))
			startTimes[index] = time.Since(start)
			time.Sleep(time.Minute)
		})
		assert.Equal(t, offsets, startTimes)
	})
}

func TestParallelRequestsAreOneRoundTrip(t *testing.T) {
	newEntry := func(key string, start, end int64) faultproxy.TraceEntry {
		return faultproxy.TraceEntry{Kind: "GET", Key: key, Start: time.UnixMilli(start), End: time.UnixMilli(end)}
	}
	assert.Equal(t, storeUsage{requestCount: 4, roundTripCount: 3, packCount: 1}, summarizeTrace([]faultproxy.TraceEntry{
		newEntry("log/a/b/1", 0, 50), newEntry("log/a/b/2", 51, 130), newEntry("packs/a/b/1", 51, 90), newEntry("packs/a/b/1", 131, 170),
	}))
}
