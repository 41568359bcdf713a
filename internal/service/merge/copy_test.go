package merge_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/merge"
)

// uploadToFork adds a Git LFS object to testFork, and returns its OID.
func uploadToFork(t *testing.T, instance *maintenancetest.Instance, content string) string {
	added := repostate.LFSObject{OID: fmt.Sprintf("%x", sha256.Sum256([]byte(content))), Size: int64(len(content)), LFSPrefix: keys.GetLFSPrefix(testFork, 1)}
	require.NoError(t, instance.Recorder.Put(t.Context(), added.LFSPrefix+added.OID, objstore.NewBody([]byte(content))))
	instance.Submit(testFork, repostate.Operation{AddLFSObjects: &repostate.AddLFSObjects{Objects: []repostate.LFSObject{added}}})
	return added.OID
}

func formatPointer(content string) string {
	return fmt.Sprintf("version https://git-lfs.github.com/spec/v1\noid sha256:%x\nsize %d\n", sha256.Sum256([]byte(content)), len(content))
}

// forkWithPointer creates testFork, whose branch 0 adds a pointer to a Git LFS object with content.
func forkWithPointer(t *testing.T, instance *maintenancetest.Instance, content string) (oid string) {
	base := maintenancetest.NewCommit("base")
	instance.Push(testRepository, "main", maintenancetest.Commit{}, base)
	instance.Fork(testRepository, testFork)
	oid = uploadToFork(t, instance, content)
	instance.Push(testFork, "0", maintenancetest.Commit{}, maintenancetest.NewCommit(formatPointer(content), base))
	return oid
}

func TestMergedLFSObjectsOutliveTheirFork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewMemory()
		instance := maintenancetest.StartInstance(t, store)
		oid := forkWithPointer(t, instance, "model")
		uploadToFork(t, instance, "of another branch")
		_, err := sendKeyedRequest(t, instance)
		require.NoError(t, err)
		instance.Submit(testFork, repostate.Operation{Delete: &repostate.Delete{}})
		instance.RequireCollect(testFork, maintenance.Policy{Exhaustive: true})

		lfsObjects := instance.Sync(testRepository).LFSObjects
		require.Equal(t, 1, lfsObjects.Len())
		copied, _ := lfsObjects.Get(oid)
		content, err := store.Get(t.Context(), copied.LFSPrefix+oid, objstore.Range{})
		require.NoError(t, err)
		assert.Equal(t, "model", string(content))
		maintenancetest.RequireIntact(t, store, testRepository)
	})
}

func TestPausedCopyAddsNoLFSObjectToTheNextRepository(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewMemory()
		other, paused := maintenancetest.StartInstance(t, store), maintenancetest.StartInstance(t, store)
		oid := forkWithPointer(t, other, "model")
		pause := paused.PauseBefore(func(request objstore.Request) bool { return request.Key == keys.GetLFSPrefix(testRepository, 1)+oid })
		go func() {
			<-pause.Reached
			other.Submit(testRepository, repostate.Operation{Delete: &repostate.Delete{}})
			other.Push(testRepository, "main", maintenancetest.Commit{}, maintenancetest.NewCommit("base"))
			pause.Resume()
		}()
		_, err := sendKeyedRequest(t, paused)
		require.ErrorContains(t, err, "deleted")
		assert.Zero(t, other.Sync(testRepository).LFSObjects.Len())
	})
}

func TestSourcesOfOneForkAreCopiedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		instance := maintenancetest.StartInstance(t, objstore.NewMemory())
		forkWithPointer(t, instance, "model")
		fork := instance.Open(testFork)
		request := merge.Request{Actor: "agent", Ref: mainRef, Sources: []merge.Source{{Repository: fork, Revision: "0"}, {Repository: fork, Revision: "refs/heads/0"}}}
		_, err := instance.Node.Merger.MergeSources(t.Context(), instance.Open(testRepository), request)
		require.NoError(t, err)
		assert.Len(t, instance.Sync(testRepository).Packs, 3, "the first push, the copy and the merge")
	})
}

func TestMergeCopiesLFSObjectWhosePointerTheTargetStores(t *testing.T) {
	base := maintenancetest.NewCommit("base")
	added := maintenancetest.NewCommit(formatPointer("model"), base)
	replaced := maintenancetest.NewCommit("replaced", added)
	for name, test := range map[string]struct {
		targetBranch string
		// laterCommits follow added in the fork. The target stores targetCommits.
		laterCommits, targetCommits []maintenancetest.Commit
	}{
		"the source on another branch":    {"review", nil, []maintenancetest.Commit{added}},
		"the source on the merged branch": {"main", nil, []maintenancetest.Commit{added}},
		"a parent of the source":          {"review", []maintenancetest.Commit{replaced}, []maintenancetest.Commit{added}},
		"an ancestor of a stored commit":  {"review", []maintenancetest.Commit{replaced}, []maintenancetest.Commit{added, replaced}},
	} {
		synctest.Test(t, func(t *testing.T) {
			instance := maintenancetest.StartInstance(t, objstore.NewMemory())
			oid := forkWithPointer(t, instance, "model")
			uploadToFork(t, instance, "of another branch")
			for _, commit := range test.laterCommits {
				instance.Push(testFork, "0", added, commit)
			}
			tip := map[string]maintenancetest.Commit{"main": base}[test.targetBranch]
			for _, commit := range test.targetCommits {
				instance.Push(testRepository, test.targetBranch, tip, commit)
				tip = commit
			}
			_, err := sendKeyedRequest(t, instance)
			require.NoError(t, err, name)
			lfsObjects := instance.Sync(testRepository).LFSObjects
			_, isCopied := lfsObjects.Get(oid)
			assert.True(t, isCopied, name)
			assert.Equal(t, 1, lfsObjects.Len(), name)
		})
	}
}

func TestDamagedLFSObjectIsNotCopied(t *testing.T) {
	for _, damaged := range []string{"mod", "wrong"} {
		synctest.Test(t, func(t *testing.T) {
			instance := maintenancetest.StartInstance(t, objstore.NewMemory())
			oid := forkWithPointer(t, instance, "model")
			require.NoError(t, instance.Recorder.Put(t.Context(), keys.GetLFSPrefix(testFork, 1)+oid, objstore.NewBody([]byte(damaged))))
			_, err := sendKeyedRequest(t, instance)
			require.ErrorContains(t, err, "SHA-256")
			assert.Zero(t, instance.Sync(testRepository).LFSObjects.Len())
		})
	}
}

func TestMergeFromAForkSurvivesAPruningAtEveryStep(t *testing.T) {
	t.Parallel()
	base := maintenancetest.NewCommit("base")
	discarded := maintenancetest.NewCommit("also on a deleted branch of the target", base)
	source := maintenancetest.NewCommit("only in the fork", discarded)
	for requestCount, wasPaused := 0, true; wasPaused; requestCount++ {
		synctest.Test(t, func(t *testing.T) {
			store := objstore.NewMemory()
			other, paused := maintenancetest.StartInstance(t, store), maintenancetest.StartInstance(t, store)
			other.Push(testRepository, "main", maintenancetest.Commit{}, base)
			other.Fork(testRepository, testFork)
			other.Push(testFork, "0", maintenancetest.Commit{}, discarded)
			other.Push(testFork, "0", discarded, source)
			other.Push(testRepository, "topic", maintenancetest.Commit{}, discarded)
			other.Push(testRepository, "topic", discarded, maintenancetest.Commit{})

			pause, done := paused.PauseAfterRequests(requestCount), make(chan struct{})
			go func() {
				defer close(done)
				if results, err := sendKeyedRequest(t, paused); assert.NoError(t, err, "pause after %d requests", requestCount) {
					assert.Equal(t, repostate.Merged, results[0].Status)
				}
			}()
			select {
			case <-done:
				wasPaused = false
			case <-pause.Reached:
				time.Sleep(time.Second)
				other.RequireCollect(testRepository, maintenance.Policy{})
			}
			pause.Resume()
			<-done
			maintenancetest.RequireIntact(t, store, testRepository)
		})
	}
}
