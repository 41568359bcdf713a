package ingest_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/bench/repogen"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

// repackLivePacks replaces all live packs, and returns the key of the replacement.
func (i *instance) repackLivePacks() string {
	state, err := i.repo.Log.ReadState(i.t.Context(), repolog.Fresh)
	require.NoError(i.t, err)
	merged, err := repack.OptimizePacks(i.t.Context(), i.repo.OpenObjects(state), state.Packs, repack.Options{Tips: []object.ID{state.GetHeadID()}})
	require.NoError(i.t, err)
	defer merged.Close()
	operation := repostate.Operation{ValidatedAt: state.Slot, Pack: merged.Pack, Replace: &repostate.Replace{}}
	for _, input := range state.Packs {
		operation.Replace.Inputs = append(operation.Replace.Inputs, input.Key)
	}
	result, err := i.repo.Log.Submit(i.t.Context(), operation, merged.NewReader())
	require.NoError(i.t, err)
	require.Equal(i.t, repostate.Verdict{}, result.Verdict)
	return result.Pack.Key
}

func TestPushReadsBasesFromAReplacedUploadWhileItIsStored(t *testing.T) {
	first, parent := newBlob("first"), newSnapshot("parent")
	tree := newTree(parent[2], newBlob("added")).withDeltaBase(parent[1])
	child := []testObject{newCommit(tree, parent[0]), tree, newBlob("added")}
	for _, isUploadDeleted := range []bool{false, true} {
		t.Run(fmt.Sprintf("deleted=%t", isUploadDeleted), func(t *testing.T) {
			runWithStore(t, func(t *testing.T, store objstore.Store) {
				server, other := startInstance(t, store, ingest.Options{}), startInstance(t, store, ingest.Options{})
				server.updateRef("refs/tags/first", zeroID, first.id, first) // A warm server reads slots, not a checkpoint.
				uploadKey := other.updateRef(topicBranch, zeroID, parent[0].id, parent...).Pack.Key
				deletedKey := other.repackLivePacks()
				_, err := server.repo.Log.ReadState(t.Context(), repolog.Fresh)
				require.NoError(t, err)
				if isUploadDeleted {
					deletedKey = uploadKey
				}
				require.NoError(t, store.Delete(t.Context(), deletedKey))
				server.updateRef(topicBranch, parent[0].id, child[0].id, child...)
				if isUploadDeleted {
					requireObjects(t, store, slices.Concat(parent, child)...)
				}
			})
		})
	}
}

func TestPushKeepsUsingAReplacedBaseUntilItIsPruned(t *testing.T) {
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		server, other, root := startInstance(t, store, ingest.Options{}), startInstance(t, store, ingest.Options{}), newSnapshot("root")
		pushChild := func(name string) repostate.Verdict {
			_, err := server.repo.Log.ReadState(t.Context(), repolog.Fresh)
			require.NoError(t, err)
			child := newSnapshot(name, root[0])
			return server.push(newRequest(t, "refs/tags/"+name, zeroID, child[0].id, child...)).Verdict
		}
		other.updateRef("refs/tags/root", zeroID, root[0].id, root...)
		other.repackLivePacks()
		require.Equal(t, repostate.Verdict{}, pushChild("first"))

		replacementKey := other.repackLivePacks()
		require.NoError(t, store.Delete(t.Context(), replacementKey))
		require.Equal(t, repostate.Verdict{}, pushChild("second"), "the replacement is not read")

		other.submitOperation(repostate.Operation{Condemn: &repostate.Condemn{Inputs: []string{replacementKey}}})
		other.submitOperation(repostate.Operation{Retire: &repostate.Retire{}})
		require.Contains(t, pushChild("third").Message, "missing necessary objects")
	})
}

func TestUploadFromBeforePruningDoesNotProveThatAnObjectExists(t *testing.T) {
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		server, parent := startInstance(t, store, ingest.Options{}), newSnapshot("parent")
		uploadKey := server.updateRef(topicBranch, zeroID, parent[0].id, parent...).Pack.Key
		server.updateRef(topicBranch, parent[0].id, zeroID)
		server.submitOperation(repostate.Operation{Condemn: &repostate.Condemn{Inputs: []string{uploadKey}}})
		server.submitOperation(repostate.Operation{Retire: &repostate.Retire{}})
		child := newSnapshot("child", parent[0])
		result := server.push(newRequest(t, topicBranch, zeroID, child[0].id, child...))
		require.Contains(t, result.Verdict.Message, "missing necessary objects")
	})
}

// lfsObjectCount gives a pack that is not read whole, and that has a prefix lookup table.
const lfsObjectCount = 30_000

func generateLargeRepository(t *testing.T) *repogen.Repository {
	shape, err := repogen.GetShape("small")
	require.NoError(t, err)
	shape.ObjectCount = lfsObjectCount
	source, err := repogen.Generate(shape, 1)
	require.NoError(t, err)
	return source
}

// createBranch requires a push of data to be accepted.
func (i *instance) createBranch(refName string, id object.ID, data []byte) {
	result := i.push(ingest.Request{Updates: []repostate.RefUpdate{{Name: refName, New: id}}, Pack: bytes.NewReader(data)})
	require.Equal(i.t, repostate.Verdict{}, result.Verdict)
}

func importAndRepack(t *testing.T, store objstore.Store, source *repogen.Repository) *instance {
	importer := startInstance(t, store, ingest.Options{})
	importer.createBranch(mainBranch, source.GetHead().ID, source.Pack)
	importer.repackLivePacks()
	return importer
}

// startSyncedInstance returns an instance that has the newest state of a quiet log, and no pack data.
func startSyncedInstance(t *testing.T, store objstore.Store) *instance {
	time.Sleep(time.Minute)
	server := startInstance(t, store, ingest.Options{})
	_, err := server.repo.Log.ReadState(t.Context(), repolog.Fresh)
	require.NoError(t, err)
	server.resetRecorder()
	return server
}

func TestColdPushToANewBranchDoesNotReadTheWholeIndex(t *testing.T) {
	t.Parallel()
	source := generateLargeRepository(t)
	push, err := source.NewAgent(1, "agent").CreateCommit(source.GetHeadVersion())
	require.NoError(t, err)
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		importAndRepack(t, store, source)
		server := startSyncedInstance(t, store)
		server.createBranch(topicBranch, push.ID, push.Pack)
		const rowSize = 34
		require.Less(t, server.recorder.GetStats().BytesRead, int64(lfsObjectCount*rowSize))
	})
}

func TestColdPushOnTopOfAnotherBranchReadsOnce(t *testing.T) {
	t.Parallel()
	source := generateLargeRepository(t)
	agent := source.NewAgent(1, "agent")
	parent, err := agent.CreateCommit(source.GetHeadVersion())
	require.NoError(t, err)
	child, err := agent.CreateCommit(parent.Version)
	require.NoError(t, err)
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		importAndRepack(t, store, source).createBranch("refs/heads/parent", parent.ID, parent.Pack)
		server, start := startSyncedInstance(t, store), time.Now()
		server.createBranch(topicBranch, child.ID, child.Pack)
		require.Equal(t, 3*storeLatency, time.Since(start), "read, upload and slot")
	})
}
