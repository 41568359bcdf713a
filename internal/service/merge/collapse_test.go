package merge_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/git/gittest"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

// These tests reproduce the bugs of journal/merge-collapse-on-separate-machines.md.

// exportBranchesSeparately is exportBranches with one push for each of branches, in their order. A pack omits the objects of the earlier ones.
func exportBranchesSeparately(t *testing.T, git gittest.Git, branches []string) func(*testing.T) objstore.Store {
	var ids []object.ID
	var encodedPacks []string
	for _, branch := range branches {
		tip := git.ListIDs(t, "", "rev-parse", "refs/heads/"+branch)
		encodedPacks = append(encodedPacks, git.Run(t, gittest.FormatLines("", tip)+gittest.FormatLines("^", ids), "pack-objects", "--revs", "--thin", "--stdout"))
		ids = append(ids, tip...)
	}
	return func(t *testing.T) objstore.Store {
		store := objstore.NewMemory()
		instance := startNode(t, store)
		for index, branch := range branches {
			updates := []repostate.RefUpdate{{Name: "refs/heads/" + branch, New: ids[index]}}
			pushUpdates(t, instance, ingest.Request{Updates: updates, Pack: strings.NewReader(encodedPacks[index])})
		}
		return store
	}
}

// Sources "N-a" and "N-b" change opposite ends of file N, and "N-c" adds another file. The ref has not changed since they forked.
func TestBatchPrefetchesObjectsThatOnlyItsSourcesChange(t *testing.T) {
	const fileCount, paddingSize, storeLatency, maxExtraRoundTripCount = 8, 1 << 20, 100 * time.Millisecond, 4
	history, content, random := &historyWriter{}, files{}, rand.NewChaCha8([32]byte{})
	for index := range fileCount {
		padding := make([]byte, paddingSize) // It keeps each file out of the read-ahead for the others.
		_, _ = random.Read(padding)
		content[fmt.Sprint(index, "-padding")] = "100644:" + string(padding)
		content[strconv.Itoa(index)] = fmt.Sprintf("file %d\n1\n2\n3\n", index)
	}
	history.addCommit("main", content)
	branches := []string{"main"}
	addSource := func(branch, path, text string) string {
		fmt.Fprintf(&history.script, "commit refs/heads/%s\ncommitter Test <> 1700000001 +0000\ndata 0\nfrom refs/heads/main\nM 100644 inline %s\ndata %d\n%s\n", branch, path, len(text), text)
		branches = append(branches, branch)
		return branch
	}
	var overlappingSources, disjointSources []string
	for index := range fileCount {
		path := strconv.Itoa(index)
		first := addSource(path+"-a", path, "first\n"+content[path])
		overlappingSources = append(overlappingSources, first, addSource(path+"-b", path, content[path]+"last\n"))
		disjointSources = append(disjointSources, first, addSource(path+"-c", path+"-c", path))
	}
	newStore := exportBranchesSeparately(t, history.createRepository(t), branches)
	countRoundTrips := func(sources []string) (roundTripCount int) {
		synctest.Test(t, func(t *testing.T) {
			instance := maintenancetest.StartInstance(t, storetest.NewRecorder(newStore(t), storeLatency))
			startedAt := time.Now()
			for _, result := range requireResults(t, instance, newRequest(instance, repostate.ByMergeCommit, sources...)) {
				require.Equal(t, repostate.Merged, result.Status)
			}
			roundTripCount = int(time.Since(startedAt) / storeLatency)
		})
		return roundTripCount
	}
	var violation error
	if disjointCount, overlappingCount := countRoundTrips(disjointSources), countRoundTrips(overlappingSources); overlappingCount > disjointCount+maxExtraRoundTripCount {
		violation = fmt.Errorf("%d overlapping sources take %d round trips, and disjoint ones %d", len(overlappingSources), overlappingCount, disjointCount)
	}
	knownbug.ExpectFailure(t, violation, "overlapping sources take")
}

// The builder's call is canceled, and source "1" is deleted, while the batch of sources "0" to "2" is uploaded.
func TestOrphanedAttemptIsRepeatedAfterItsRejection(t *testing.T) {
	const builderTimeout, uploadDuration = time.Second, 2 * time.Second
	newStore := exportBranches(t, newAgentHistory(3).createRepository(t))
	var waiterUploadCount atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		store := storetest.NewRecorder(newStore(t), 10*time.Millisecond)
		builder := startInstanceWithHook(t, store, isPackUpload, func() { time.Sleep(uploadDuration) })
		waiter := startInstanceWithHook(t, store, isPackUpload, func() { waiterUploadCount.Add(1) })
		other := maintenancetest.StartInstance(t, store)
		builderContext, cancel := context.WithTimeout(t.Context(), builderTimeout)
		defer cancel()
		var calls sync.WaitGroup
		calls.Go(func() { _, _ = squashBranch(builderContext, builder, "0") })
		time.Sleep(time.Millisecond)
		calls.Go(func() { _, _ = squashBranch(t.Context(), waiter, "1") })
		calls.Go(func() {
			_, err := squashBranch(t.Context(), waiter, "2")
			assert.NoError(t, err)
		})
		time.Sleep(builderTimeout)
		other.Push(testRepository, "1", readBranch(t, other, "1"), maintenancetest.Commit{})
		calls.Wait()
		require.Equal(t, repostate.Stale, listBatchVerdicts(t, other)[0].Code)
	})
	var violation error
	if waiterUploadCount.Load() > 0 {
		violation = fmt.Errorf("another instance built the rejected batch again, with %d uploads", waiterUploadCount.Load())
	}
	knownbug.ExpectFailure(t, violation, "another instance built")
}

// A pruning raises the validation floor while all calls are queued behind a stalled upload.
func TestCallsFromBeforeAPruningShareBatches(t *testing.T) {
	const callCount = 12
	newStore := exportBranches(t, newAgentHistory(callCount).createRepository(t))
	var pushCount int
	synctest.Test(t, func(t *testing.T) {
		memory := newStore(t)
		collector, garbage := maintenancetest.StartInstance(t, memory), maintenancetest.NewCommit("garbage")
		collector.Push(testRepository, "garbage", maintenancetest.Commit{}, garbage)
		collector.Push(testRepository, "garbage", garbage, maintenancetest.Commit{})
		var isPruned atomic.Bool
		store := objstore.Intercept(storetest.NewRecorder(memory, 80*time.Millisecond), func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			for isPackUpload(request) && !isPruned.Load() && ctxtime.Sleep(ctx, 100*time.Millisecond) {
				continue
			}
			return send(ctx)
		})
		var calls sync.WaitGroup
		for index := range callCount {
			instance := maintenancetest.StartInstance(t, store)
			calls.Go(func() {
				_, err := squashBranch(t.Context(), instance, strconv.Itoa(index))
				assert.NoError(t, err)
			})
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(time.Second)
		observedSlot := collector.Sync(testRepository).Slot
		collector.RequireCollect(testRepository, maintenance.Policy{Exhaustive: true})
		require.Greater(t, collector.Sync(testRepository).ValidationFloor, observedSlot)
		isPruned.Store(true)
		calls.Wait()
		pushCount = len(listBatchVerdicts(t, collector))
	})
	var violation error
	if pushCount >= callCount {
		violation = fmt.Errorf("%d calls from before a pruning made %d pushes", callCount, pushCount)
	}
	knownbug.ExpectFailure(t, violation, "calls from before a pruning made")
}

// listBatchVerdicts returns the verdicts of the pushes that decide merge requests, in the order of the log.
func listBatchVerdicts(t *testing.T, instance *maintenancetest.Instance) (verdicts []repostate.Verdict) {
	state := instance.Sync(testRepository)
	for record, err := range instance.Open(testRepository).Log.History.ReadRecords(t.Context(), state.Floor+1, state.Slot) {
		require.NoError(t, err)
		for _, decision := range record.Decisions {
			if decision.Operation.Merges != nil {
				verdicts = append(verdicts, decision.Verdict)
			}
		}
	}
	return verdicts
}
