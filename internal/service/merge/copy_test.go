package merge_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"testing/synctest"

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
	added := repostate.LargeObject{OID: fmt.Sprintf("%x", sha256.Sum256([]byte(content))), Size: int64(len(content)), LFSPrefix: keys.GetLFSPrefix(testFork, 1)}
	require.NoError(t, instance.Recorder.Put(t.Context(), added.LFSPrefix+added.OID, objstore.NewBody([]byte(content))))
	instance.Submit(testFork, repostate.Operation{AddLargeObjects: &repostate.AddLargeObjects{Objects: []repostate.LargeObject{added}}})
	return added.OID
}

// forkWithPointer creates testFork, whose branch 0 adds a pointer to a Git LFS object with content.
func forkWithPointer(t *testing.T, instance *maintenancetest.Instance, content string) (oid string) {
	base := maintenancetest.NewCommit("base")
	instance.Push(testRepository, "main", maintenancetest.Commit{}, base)
	instance.Fork(testRepository, testFork)
	oid = uploadToFork(t, instance, content)
	pointer := fmt.Sprintf("version https://git-lfs.github.com/spec/v1\noid sha256:%s\nsize %d\n", oid, len(content))
	instance.Push(testFork, "0", maintenancetest.Commit{}, maintenancetest.NewCommit(pointer, base))
	return oid
}

func TestMergedLargeObjectsOutliveTheirFork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewMemory()
		instance := maintenancetest.StartInstance(t, store)
		oid := forkWithPointer(t, instance, "model")
		uploadToFork(t, instance, "of another branch")
		_, err := sendKeyedRequest(t, instance)
		require.NoError(t, err)
		instance.Submit(testFork, repostate.Operation{Delete: &repostate.Delete{}})
		instance.RequireCollect(testFork, maintenance.Policy{Exhaustive: true})

		largeObjects := instance.Sync(testRepository).LargeObjects
		require.Equal(t, 1, largeObjects.Len())
		copied, _ := largeObjects.Get(oid)
		content, err := store.Get(t.Context(), copied.LFSPrefix+oid, objstore.Range{})
		require.NoError(t, err)
		assert.Equal(t, "model", string(content))
		maintenancetest.RequireIntact(t, store, testRepository)
	})
}

func TestPausedCopyAddsNoLargeObjectToTheNextRepository(t *testing.T) {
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
		assert.Zero(t, other.Sync(testRepository).LargeObjects.Len())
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
