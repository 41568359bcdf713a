package ingest_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

func TestOnlyNewObjectsOfAShallowClientAreStored(t *testing.T) {
	unchanged, base := newBlob("unchanged"), newBlob("base")
	oldTree, added := newTree(unchanged, base), newBlob("base and more").withDeltaBase(base)
	parent, tree := newCommit(oldTree), newTree(unchanged, base, added)
	child := newCommit(tree, parent)
	for isShallow, expectedCount := range map[bool]uint32{true: 4, false: 5} {
		t.Run(fmt.Sprint("shallow=", isShallow), func(t *testing.T) {
			runWithStore(t, func(t *testing.T, store objstore.Store) {
				server := startInstance(t, store, ingest.Options{})
				server.updateRef("refs/heads/main", zeroID, parent.id, parent, oldTree, unchanged, base)
				request := newRequest(t, topicBranch, zeroID, child.id, child, tree, added, unchanged, base)
				request.IsShallow = isShallow

				result := server.push(request)

				require.True(t, result.Verdict.IsAccepted(), result.Verdict.Message)
				require.Equal(t, expectedCount, result.Pack.ObjectCount)
				requireObjects(t, store, child, tree, added, unchanged, base)
			})
		})
	}
}

// dependencies is a repository whose branch "first" holds incompressible blobs of 2 MiB together.
type dependencies struct {
	*instance
	store     objstore.Store
	root      testObject
	blobs     []testObject
	first     []testObject
	firstPack *repostate.Pack
}

func newRandomBlob(seed byte, size int) testObject {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content)
	return newObject(object.TypeBlob, content)
}

func runWithDependencies(t *testing.T, test func(*testing.T, *dependencies)) {
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		root := newSnapshot("root")
		d := &dependencies{instance: startInstance(t, store, ingest.Options{}), store: store, root: root[0]}
		d.updateRef(mainBranch, zeroID, d.root.id, root...)
		for index := range byte(16) {
			d.blobs = append(d.blobs, newRandomBlob(index, 128<<10))
		}
		d.first = d.newWork(newRandomBlob(100, 128<<10))
		d.firstPack = d.updateRef("refs/heads/first", zeroID, d.first[0].id, d.first...).Pack
		test(t, d)
	})
}

// newWork returns a child of d.root, its tree, added and d.blobs.
func (d *dependencies) newWork(added testObject) []testObject {
	blobs := append([]testObject{added}, d.blobs...)
	tree := newTree(blobs...)
	return append([]testObject{newCommit(tree, d.root), tree}, blobs...)
}

func (d *dependencies) corruptFirstPack(offset int64) {
	stored, err := d.store.Get(d.t.Context(), d.firstPack.Key, objstore.Range{})
	require.NoError(d.t, err)
	stored = bytes.Clone(stored)
	stored[offset]++
	require.NoError(d.t, d.store.Put(d.t.Context(), d.firstPack.Key, io.NewSectionReader(bytes.NewReader(stored), 0, int64(len(stored)))))
}

func TestLargePushStoresOnlyNewObjects(t *testing.T) {
	runWithDependencies(t, func(t *testing.T, d *dependencies) {
		work := d.newWork(newBlob("work"))
		require.EqualValues(t, 3, d.updateRef(topicBranch, zeroID, work[0].id, work...).Pack.ObjectCount)
		require.Nil(t, d.updateRef("refs/heads/copy", zeroID, work[0].id, work...).Pack)
		requireObjects(t, d.store, work...)
	})
}

func TestLargePushOfNewObjectsReadsNoEntry(t *testing.T) {
	runWithDependencies(t, func(t *testing.T, d *dependencies) {
		edited := newBlob(string(d.blobs[0].content) + "edit").withDeltaBase(d.blobs[0])
		added := newRandomBlob(101, 2<<20)
		tree := newTree(edited, added)
		commit := newCommit(tree, d.root)
		require.NoError(t, d.store.Delete(t.Context(), d.firstPack.Key))
		d.resetRecorder()
		d.updateRef(topicBranch, zeroID, commit.id, commit, tree, edited, added)
		for _, request := range d.recorder.GetStats().Requests {
			require.NotEqual(t, d.firstPack.Key, request.Key, "the thin base is cached, and is stored in any case")
		}
	})
}

func TestLargePushReplacesDamagedObjectsThatTheInstanceHasCached(t *testing.T) {
	for name, damagePack := range map[string]func(*dependencies){
		"lost":      func(d *dependencies) { require.NoError(d.t, d.store.Delete(d.t.Context(), d.firstPack.Key)) },
		"corrupted": func(d *dependencies) { d.corruptFirstPack(1 << 20) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithDependencies(t, func(t *testing.T, d *dependencies) {
				damagePack(d)
				work := d.newWork(newBlob("work"))
				require.EqualValues(t, len(work), d.updateRef(topicBranch, zeroID, work[0].id, work...).Pack.ObjectCount)
				requireObjects(t, d.store, work...)
			})
		})
	}
}

func TestRefThatIsPushedAgainDependsOnNoPartOfADamagedPack(t *testing.T) {
	runWithDependencies(t, func(t *testing.T, d *dependencies) {
		work := d.newWork(newBlob("work"))
		d.updateRef(topicBranch, zeroID, work[0].id, work...)
		d.corruptFirstPack(64 << 10) // Only the branch "first" has that blob.
		d.updateRef(topicBranch, work[0].id, zeroID)
		require.EqualValues(t, len(work), d.updateRef(topicBranch, zeroID, work[0].id, work...).Pack.ObjectCount)
	})
}

func TestOmittedObjectsSurviveAConcurrentPruning(t *testing.T) {
	for _, step := range []string{"condemned before the push", "condemned after its validation", "retired after its validation"} {
		t.Run(step, func(t *testing.T) {
			runWithDependencies(t, func(t *testing.T, d *dependencies) {
				pruner, work := startInstance(t, d.store, ingest.Options{}), d.newWork(newBlob("work"))
				d.updateRef("refs/heads/first", d.first[0].id, zeroID)
				condemnPack := sync.OnceFunc(func() {
					pruner.submitOperation(repostate.Operation{Condemn: &repostate.Condemn{Inputs: []string{d.firstPack.Key}}})
				})
				retirePack := sync.OnceFunc(func() {
					pruner.submitOperation(repostate.Operation{Retire: &repostate.Retire{}})
					require.NoError(t, d.store.Delete(t.Context(), d.firstPack.Key))
				})
				if step == "condemned before the push" {
					condemnPack()
					time.Sleep(time.Minute)
				}
				request := newRequest(t, topicBranch, zeroID, work[0].id, work...)
				request.ConfirmAccess = func() error {
					if condemnPack(); step == "retired after its validation" {
						retirePack()
					}
					return nil
				}
				require.Zero(t, d.push(request).Verdict)
				retirePack()
				requireObjects(t, d.store, work...)
			})
		})
	}
}

func TestPushSizeLimitCountsOnlyNewObjects(t *testing.T) {
	runWithDependencies(t, func(t *testing.T, d *dependencies) {
		newLimitedRequest := func(addedSize int) ingest.Request {
			work := d.newWork(newRandomBlob(101, addedSize))
			request := newRequest(t, topicBranch, zeroID, work[0].id, work...)
			request.Policy.MaxPushSize = 10_000
			return request
		}
		require.Contains(t, d.push(newLimitedRequest(10_000)).Verdict.Message, "max-push-size: the pack of the new objects has 10")

		capped := startInstance(t, d.store, ingest.Options{Limits: ingest.Limits{Limits: pack.Limits{MaxPackSize: 1 << 20}}})
		_, err := capped.service.Push(t.Context(), capped.repo, newLimitedRequest(9000))
		require.ErrorContains(t, err, "pack size exceeds the limit of 1048576")

		require.EqualValues(t, 3, d.push(newLimitedRequest(9000)).Pack.ObjectCount)
	})
}

func TestPushSizeLimitCountsResentDeltaBases(t *testing.T) {
	t.Parallel()
	runWithDependencies(t, func(t *testing.T, d *dependencies) {
		work := d.newWork(newBlob(string(d.blobs[0].content) + "edit").withDeltaBase(d.blobs[0]))
		pushWithLimit := func(objects ...testObject) repostate.Verdict {
			request := newRequest(t, topicBranch, zeroID, work[0].id, objects...)
			request.Policy.MaxPushSize = 10_000
			return d.push(request).Verdict
		}
		require.Contains(t, pushWithLimit(work...).Message, "max-push-size", "the upload would hold the base as the client has encoded it")
		require.Zero(t, pushWithLimit(slices.Delete(slices.Clone(work), 3, 4)...), "the server supplies the base of a thin pack")
	})
}

func TestPushAboveItsSizeLimitOmitsEveryStoredObject(t *testing.T) {
	t.Parallel()
	for name, prepareRequest := range map[string]func(*dependencies) (request ingest.Request, limit int64){
		"older merged pack": func(d *dependencies) (ingest.Request, int64) {
			old := newRandomBlob(101, 128<<10)
			d.pushUnfilteredPack("old", old)
			for index := range 64 {
				d.pushUnfilteredPack(fmt.Sprint(index))
			}
			work := d.newWork(old)
			return newRequest(d.t, topicBranch, zeroID, work[0].id, work...), 10_000
		},
		"small share": func(d *dependencies) (ingest.Request, int64) {
			work := d.newWork(newRandomBlob(101, 3<<20))
			return newRequest(d.t, topicBranch, zeroID, work[0].id, work[:4]...), 3<<20 + 10_000
		},
		"root commit": func(d *dependencies) (ingest.Request, int64) {
			return d.newRootCommitRequest(), 10_000
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runWithDependencies(t, func(t *testing.T, d *dependencies) {
				request, limit := prepareRequest(d)
				request.Policy.MaxPushSize = limit
				result := d.push(request)
				require.Zero(t, result.Verdict)
				require.Less(t, result.Pack.Size, limit)
			})
		})
	}
}

// newRootCommitRequest returns a push of a whole history, whose only blob has 1 MiB and is in a stored pack of 24 MiB.
func (d *dependencies) newRootCommitRequest() ingest.Request {
	shared := newRandomBlob(101, 1<<20)
	d.pushUnfilteredPack("large", shared, newRandomBlob(102, 23<<20))
	tree := newTree(shared)
	commit := newCommit(tree)
	return newRequest(d.t, topicBranch, zeroID, commit.id, commit, tree, shared)
}

func TestReadsOfAPushFollowItsSizeAndNotThatOfTheStoredPacks(t *testing.T) {
	t.Parallel()
	runWithDependencies(t, func(t *testing.T, d *dependencies) {
		request := d.newRootCommitRequest()
		d.resetRecorder()
		require.EqualValues(t, 3, d.push(request).Pack.ObjectCount, "the unread part of the stored pack may be damaged")
		require.Less(t, d.recorder.GetStats().BytesRead, int64(4<<20))
	})
}

// pushUnfilteredPack pushes blobs, and enough others that the log has no filter of their pack.
func (d *dependencies) pushUnfilteredPack(tagName string, blobs ...testObject) {
	for index := range storedpack.MaxFilteredObjects + 1 {
		blobs = append(blobs, newBlob(fmt.Sprint(tagName, " ", index)))
	}
	d.updateRef("refs/tags/"+tagName, zeroID, blobs[0].id, blobs...)
}

func TestSearchForResentObjectsIsBoundedInABusyRepository(t *testing.T) {
	countGets := func(uploadCount int) (count int) {
		runWithDependencies(t, func(t *testing.T, d *dependencies) {
			for upload := range uploadCount {
				d.pushUnfilteredPack(fmt.Sprint(upload))
			}
			cold, added := startInstance(t, d.store, ingest.Options{}), newRandomBlob(101, 2<<20)
			_, err := cold.repo.Log.ReadState(t.Context(), repolog.Fresh)
			require.NoError(t, err)
			cold.resetRecorder()
			cold.updateRef("refs/tags/added", zeroID, added.id, added)
			count = cold.recorder.GetStats().Counts[objstore.KindGet]
		})
		return count
	}
	require.InDelta(t, countGets(64), countGets(256), 8)
	require.InDelta(t, countGets(8), countGets(64), 8, "a push of 2 MiB is not worth a read of 64 packs")
}

func TestPushOfOneLargeNewFileLooksUpNoOtherObject(t *testing.T) {
	runWithDependencies(t, func(t *testing.T, d *dependencies) {
		work := d.newWork(newRandomBlob(101, 4<<20))[:4]
		work[1] = newTree(work[2:]...)
		work[0] = newCommit(work[1], d.root)
		cold := startInstance(t, d.store, ingest.Options{})
		require.EqualValues(t, len(work), cold.updateRef(topicBranch, zeroID, work[0].id, work...).Pack.ObjectCount)
		for _, request := range cold.recorder.GetStats().Requests {
			require.NotEqual(t, d.firstPack.Key, request.Key, "the resent blob is too small to omit")
		}
	})
}

func TestLargeFileThatIsPushedAgainIsOmitted(t *testing.T) {
	runWithDependencies(t, func(t *testing.T, d *dependencies) {
		large := newRandomBlob(101, 2<<20)
		d.pushUnfilteredPack("large", large)
		tree := newTree(large)
		commit := newCommit(tree, d.root)
		require.EqualValues(t, 2, d.updateRef(topicBranch, zeroID, commit.id, commit, tree, large).Pack.ObjectCount)
		requireObjects(t, d.store, commit, tree, large)
	})
}

func TestSmallPushFromAnOldBaseOmitsTheCommitsThatItSendsAgain(t *testing.T) {
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		server, snapshots := startInstance(t, store, ingest.Options{}), [][]testObject{newSnapshot("root")}
		server.updateRef(mainBranch, zeroID, snapshots[0][0].id, snapshots[0]...)
		for index := range repostate.MaxFormerHeadCount + 2 {
			parent := snapshots[index][0]
			snapshots = append(snapshots, newSnapshot(fmt.Sprint(index), parent))
			server.updateRef(mainBranch, parent.id, snapshots[index+1][0].id, snapshots[index+1]...)
		}
		work := newSnapshot("work", snapshots[1][0])
		require.EqualValues(t, len(work), server.updateRef(topicBranch, zeroID, work[0].id, append(work, snapshots[1]...)...).Pack.ObjectCount)
		requireObjects(t, store, append(work, snapshots[1]...)...)
	})
}
