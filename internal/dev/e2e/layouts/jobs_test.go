package layouts

import (
	"bytes"
	"context"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/maintenance/verify"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// startPausedJob runs a collection in its own process, which stops at a random store request. endPausedJob resumes or kills it.
func (s *schedule) startPausedJob() {
	var remainingCount atomic.Int64
	countsReads := s.random.IntN(3) == 0
	remainingCount.Store(s.random.Int64N(pickElement[int64](s.random, 10, 30, 150)))
	policy := maintenance.Policy{Exhaustive: s.random.IntN(2) == 0, Retention: pickElement(s.random, 0, 0, time.Hour)}
	s.t.Logf("policy %+v, pause after %d requests, counts reads: %t", policy, remainingCount.Load(), countsReads)
	ctx, cancel := context.WithCancel(s.t.Context())
	paused, resumed, done := make(chan struct{}), make(chan struct{}), make(chan struct{})
	reportPause, name := sync.OnceFunc(func() { close(paused) }), s.name
	job := s.newNode(objstore.Intercept(s.store, func(requestContext context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if countsReads || request.Kind != objstore.KindGet && request.Kind != objstore.KindList {
			remainingCount.Add(-1)
		}
		if remainingCount.Load() < 0 {
			reportPause()
			select {
			case <-resumed:
			case <-ctx.Done():
				return objstore.Response{}, ctx.Err()
			}
		}
		return send(requestContext)
	}), false)
	go func() {
		defer close(done)
		defer reportPause()
		defer job.Close()
		if s.hasBacklogs {
			if err := job.Maintainer.Compact(ctx, name); ctx.Err() == nil {
				assert.NoError(s.t, err)
			}
		}
		if _, err := job.Maintainer.Collect(ctx, name, policy, maintenance.Observer{}); ctx.Err() == nil {
			assert.NoError(s.t, err)
		}
	}()
	<-paused
	s.t.Cleanup(func() { <-done })
	end := pickElement(s.random, cancel, func() { close(resumed) })
	s.pausedJobs = append(s.pausedJobs, func() { end(); <-done; cancel() })
}

func (s *schedule) endPausedJob() {
	if len(s.pausedJobs) > 0 {
		s.pausedJobs[0]()
		s.pausedJobs = s.pausedJobs[1:]
	}
}

func (s *schedule) collectWithPolicy(policy maintenance.Policy) (report maintenance.Report) {
	job := s.newNode(s.store, false)
	defer job.Close()
	_, err := job.Maintainer.Collect(s.t.Context(), s.name, policy, maintenance.Observer{OnReport: func(result maintenance.Report, _ error) { report = result }})
	require.NoError(s.t, err)
	return report
}

func (s *schedule) collectGarbage() {
	s.collectWithPolicy(pickElement(s.random, maintenance.Policy{}, maintenance.Policy{Retention: time.Hour}, maintenance.Policy{Grace: time.Hour}))
}

// collectDuringRequest stops cold instances at a random read, and meanwhile replaces and deletes their packs.
func (s *schedule) collectDuringRequest() {
	s.stopBackgroundJobs()
	s.segmentObjectCount = pickSegmentObjectCount(s.random)
	job := s.newNode(s.store, false)
	defer job.Close()
	var collection sync.Once
	var remainingCount atomic.Int64
	remainingCount.Store(s.random.Int64N(pickElement[int64](s.random, 8, 30, 100)))
	hook := func() {
		if remainingCount.Add(-1) < 0 {
			collection.Do(func() {
				_, err := job.Maintainer.Collect(s.t.Context(), s.name, maintenance.Policy{Exhaustive: true, Retention: time.Nanosecond}, maintenance.Observer{})
				assert.NoError(s.t, err)
			})
		}
	}
	s.beforePackRead.Store(&hook)
	defer collection.Do(func() {})
	pickElement(s.random, s.cloneRepository, s.fetchInClients, s.fetchInClients, s.checkOutInClient, s.compareAPIReads, s.pushFromShallowClone, s.mergeBranch)()
}

// damageLayer deletes a pack of the snapshot, or changes some of its bytes.
func (s *schedule) damageLayer() {
	packs := s.readState().HeadHistory.ListLayerPacks()
	if len(packs) == 0 {
		return
	}
	key := pickElement(s.random, packs...).Key
	content, err := s.store.Get(s.t.Context(), key, objstore.Range{})
	require.NoError(s.t, s.store.Delete(s.t.Context(), key))
	if content = bytes.Clone(content); err == nil && s.random.IntN(2) == 0 {
		content[0] = 0 // purgeRepository then does not parse it.
		content[len(content)-1-s.random.IntN(pickElement(s.random, len(content)/20+1, len(content)))]++
		require.NoError(s.t, s.store.Put(s.t.Context(), key, objstore.NewBody(content)))
	}
}

// commitSecret adds a file that deflate stores verbatim.
func (s *schedule) commitSecret() {
	secret, branch := make([]byte, 2000), s.history.getDefaultBranch()
	_, _ = rand.NewChaCha8([32]byte{byte(len(s.secrets))}).Read(secret) // It never fails.
	s.beforeSecret = s.history.listFields("rev-parse", branch)[0]
	s.history.importStream(s.history.formatCommitHeader("refs/heads/"+branch, s.beforeSecret) + formatFile("644", "secret", string(secret)))
	s.secrets[s.history.listFields("rev-parse", branch+":secret")[0]] = secret[1000:1032]
	s.pushRefs()
}

// stopBackgroundJobs kills them, because one that is in flight during a purge may still store its rejected output.
func (s *schedule) stopBackgroundJobs() {
	for index := range s.instances {
		s.restartInstance(index)
	}
}

// purgeRepository requires that afterwards no key holds an unreachable object.
func (s *schedule) purgeRepository() {
	for ; len(s.sourceNames) > 0; s.sourceNames = s.sourceNames[1:] {
		s.callAPI(http.MethodDelete, string(s.sourceNames[0]), nil)
	}
	s.stopBackgroundJobs()
	job := s.newNode(s.store, false)
	defer job.Close()
	var result maintenance.PurgeResult
	for _, name := range append(append(s.formerNames[:0:0], s.name), append(s.formerNames, s.name)...) {
		var err error
		result, err = job.Maintainer.PurgeStore(s.t.Context(), name, purge.Request{}, maintenance.Observer{})
		require.NoError(s.t, err)
	}
	require.Empty(s.t, result.Holders)
	isReachable := s.history.findReachableObjects()
	s.requireAbsentFromBucket(func(id string) bool { return !isReachable[id] })
}

// purgeSomeObjects purges two unreachable objects of any type. A former name would be a holder.
func (s *schedule) purgeSomeObjects() {
	s.stopBackgroundJobs()
	job := s.newNode(s.store, false)
	defer job.Close()
	isReachable := s.history.findReachableObjects()
	ids := s.history.ListIDs(s.t, "", "cat-file", "--batch-all-objects", "--batch-check")
	if ids = slices.DeleteFunc(ids, func(id object.ID) bool { return isReachable[id.String()] }); len(ids) == 0 || len(s.formerNames) > 0 {
		return
	}
	request := purge.Request{ObjectIDs: []object.ID{pickElement(s.random, ids...), pickElement(s.random, ids...)}, KeepsOtherObjects: true}
	result, err := job.Maintainer.PurgeStore(s.t.Context(), s.name, request, maintenance.Observer{})
	require.NoError(s.t, err)
	require.Empty(s.t, result.Holders)
	s.requireAbsentFromBucket(func(id string) bool {
		return id == request.ObjectIDs[0].String() || id == request.ObjectIDs[1].String()
	})
}

// requireAbsentFromBucket searches the entries of every pack, and the bytes of every key for the secrets.
func (s *schedule) requireAbsentFromBucket(isPurged func(id string) bool) {
	for _, key := range maintenancetest.ListKeys(s.t, s.store, "") {
		content, err := s.store.Get(s.t.Context(), key, objstore.Range{})
		require.NoError(s.t, err)
		for id, secret := range s.secrets {
			require.False(s.t, isPurged(id) && bytes.Contains(content, secret), "%s holds the purged blob %s", key, id)
		}
		if bytes.HasPrefix(content, []byte("PACK")) {
			indexed, err := pack.Index(s.t.Context(), bytes.NewReader(content), pack.IndexOptions{Format: s.history.Format})
			require.NoError(s.t, err, key)
			require.NoError(s.t, indexed.Spool.Close())
			for _, entry := range indexed.Entries {
				require.False(s.t, isPurged(entry.ID.String()), "%s holds the purged object %s", key, entry.ID)
			}
		}
	}
}

// requireSettled requires that collection ends, and leaves an intact repository without an unused pack.
func (s *schedule) requireSettled() {
	s.collectWithPolicy(maintenance.Policy{})
	state := s.readState()
	for remainingCount := len(state.Packs) + len(state.HeadHistory.Layers); s.collectWithPolicy(maintenance.Policy{}).Slot > state.Slot; remainingCount-- {
		require.Positive(s.t, remainingCount, "every collection writes a slot")
		state = s.readState()
	}
	isUsed := repostate.NewKeySet(state.ListLiveAndPinnedPacks())
	maps.Copy(isUsed, repostate.NewKeySet(state.HeadHistory.ListLayerPacks()))
	for _, key := range maintenancetest.ListKeys(s.t, s.store, keys.GetPrefix(keys.PacksRoot, s.name)) {
		require.True(s.t, isUsed[key], "%s has leaked", key)
	}
	job := s.newNode(s.store, false)
	defer job.Close()
	verified, err := verify.Check(s.t.Context(), s.name, verify.Options{Store: s.store, Logs: job.Logs, Objects: job.Objects})
	require.NoError(s.t, err)
	require.Empty(s.t, verified.Problems)
}
