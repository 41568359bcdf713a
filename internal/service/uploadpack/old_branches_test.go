package uploadpack_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/bench/repogen"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/routing"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// updateRoutingIndex covers the packs of more than minObjectCount objects, as if no merge took them.
func (b *busyRepository) updateRoutingIndex(minObjectCount int) {
	b.sealPacks(minObjectCount, job.CohortPolicy{})
}

// sealPacks is updateRoutingIndex with cohorts of policy.
func (b *busyRepository) sealPacks(minObjectCount int, policy job.CohortPolicy) {
	maintainer := maintenance.New(maintenance.Options{
		Store: b.store, OpenRepository: b.writer.Repositories.Open, MemoryLimit: buildqueue.GetMemoryLimit(8 * int64(minObjectCount)), Cohorts: policy,
	})
	defer maintainer.Close()
	require.NoError(b.t, maintainer.UpdateRoutingIndex(b.t.Context(), busyName))
	require.NotEmpty(b.t, b.readState(b.follower.Node).RoutingRuns)
}

// pushOldBranch leaves a branch in two merged packs, which packCount others follow. It returns the base and the values of that branch.
func (b *busyRepository) pushOldBranch(packCount, objectsPerPack int) []repogen.Version {
	const pushCount = 6
	agent, versions, oldID := b.generated.NewAgent(1, "old"), []repogen.Version{b.generated.GetHeadVersion()}, object.ID{}
	for index := range pushCount {
		next, err := agent.CreateCommit(versions[index])
		require.NoError(b.t, err)
		b.push(next.GetRequest("refs/heads/old", oldID))
		if versions, oldID = append(versions, next.Version), next.ID; index%(pushCount/2) == pushCount/2-1 {
			b.addCopies(objectsPerPack, 1)
			b.mergeUploads()
		}
	}
	b.addCopies(objectsPerPack, packCount)
	require.NoError(b.t, b.writer.Repositories.Open(busyName).Log.Settle(b.t.Context()))
	return versions
}

func newUnknownHaves(count int) (haves []object.ID) {
	for index := range count {
		haves = append(haves, object.SHA1.HashObject(object.TypeCommit, fmt.Append(nil, index)))
	}
	return haves
}

func TestColdFetchOfAnOldBranchReadsNoOtherMergedPack(t *testing.T) {
	runAtTenTimesThePacks(t, func(t *testing.T, b *busyRepository) {
		versions := b.pushOldBranch(manyPackCount, storedpack.MaxFilteredObjects+1)
		b.updateRoutingIndex(storedpack.MaxFilteredObjects)
		b.addCopies(storedpack.MaxFilteredObjects+1, 24) // They await their merges.
		require.NoError(b.t, b.writer.Repositories.Open(busyName).Log.Settle(b.t.Context()))
		for name, fetch := range map[string]fetchFunc{"v2": fetchWithV2, "stateless v0": fetchWithStatelessV0, "stateful v0": fetchWithStatefulV0} {
			unknown := newUnknownHaves(256)
			if name == "stateful v0" { // It gets an answer for every 256 haves, and the base must be among the first.
				unknown = unknown[1:]
			}
			for _, haves := range [][]object.ID{nil, unknown} {
				reads := measureFetch(t, fetch, b.startRecordedNode(), versions[6], versions[0], haves...)

				assert.LessOrEqual(t, len(reads.Requests), 5, "%s with %d unknown haves", name, len(haves))
				assert.LessOrEqual(t, reads.RoundTrips, 5, "%s with %d unknown haves", name, len(haves))
			}
		}
	})
}

// addRunOfOtherObjects adds an empty pack that claims objectCount objects, and a run with a file of its own.
func (b *busyRepository) addRunOfOtherObjects(objectCount uint32) {
	slot, entries := b.readState(b.writer).Slot, routing.NewEntryList(1)
	result, err := b.writer.Repositories.Open(busyName).Log.Submit(b.t.Context(), repostate.Operation{
		ValidatedAt: slot, Pack: &repostate.Pack{Size: 1, ObjectCount: objectCount}, Condemn: &repostate.Condemn{},
	}, objstore.NewBody([]byte{byte(slot)}))
	require.NoError(b.t, err)
	entries.AddObject(1<<48-1, true)
	var content bytes.Buffer
	part, err := routing.WritePart(b.t.Context(), &content, entries, 0, 1)
	require.NoError(b.t, err)
	part.Base, part.Key = result.Slot, keys.GetPackKey(busyName, result.Slot, [sha256.Size]byte{})
	require.NoError(b.t, b.store.Put(b.t.Context(), part.Key, objstore.NewBody(content.Bytes())))
	b.submit(repostate.Operation{ReplaceRuns: &repostate.ReplaceRuns{
		Inputs: []repostate.RunInput{{PackKey: result.Pack.Key}},
		Run:    &repostate.RoutingRun{ID: result.Slot, ObjectCount: objectCount, Parts: []*repostate.Pack{part}},
	}})
}

func TestColdFetchOfAnHourOldBranchReadsNoRunOfEarlierDays(t *testing.T) {
	for _, runCount := range []int{3, 30} {
		synctest.Test(t, func(t *testing.T) {
			b := newBusyRepository(t, 1, packReadLatency)
			for range runCount {
				b.addRunOfOtherObjects(repostate.MaxRunObjectCount)
			}
			versions := b.pushOldBranch(8, storedpack.MaxFilteredObjects+1)
			b.updateRoutingIndex(storedpack.MaxFilteredObjects)
			require.NoError(t, b.writer.Repositories.Open(busyName).Log.Settle(t.Context()))

			for _, haves := range [][]object.ID{nil, newUnknownHaves(256)} {
				for _, base := range versions[:2] {
					reads := measureFetch(t, fetchWithV2, b.startRecordedNode(), versions[6], base, haves...)

					assert.LessOrEqual(t, reads.RoundTrips, 5)
					assert.LessOrEqual(t, len(reads.Requests), 7)
				}
			}
		})
	}
}

func TestSealedBranchIsFetchedAndExtended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBusyRepository(t, manyPackCount, packReadLatency)
		versions := b.pushOldBranch(manyPackCount, storedpack.MaxFilteredObjects+1)
		b.sealPacks(storedpack.MaxFilteredObjects, job.CohortPolicy{UnsealedPackCount: 8, PackCount: 16})
		require.NoError(t, b.writer.Repositories.Open(busyName).Log.Settle(t.Context()))
		require.Greater(t, len(b.readState(b.writer).ListCollapsedCohorts()), 2)

		for name, fetch := range map[string]fetchFunc{"v2": fetchWithV2, "stateless v0": fetchWithStatelessV0, "stateful v0": fetchWithStatefulV0} {
			for _, haves := range [][]object.ID{nil, newUnknownHaves(255)} {
				reads := measureFetch(t, fetch, b.startRecordedNode(), versions[6], versions[0], haves...)

				assert.LessOrEqual(t, len(reads.Requests), 5, "%s with %d unknown haves", name, len(haves))
			}
		}
		next, err := b.generated.NewAgent(1, "old").CreateCommit(versions[6])
		require.NoError(t, err)
		require.Equal(t, repostate.Verdict{}, b.tryPush(b.startRecordedNode().Node, next.GetRequest("refs/heads/old", versions[6].ID)).Verdict)
		measureFetch(t, fetchWithV2, b.startRecordedNode(), next.Version, versions[1])
	})
}

// addHugePacks adds empty packs whose object counts exceed the range of a location. Each has a run without an entry for it.
func (b *busyRepository) addHugePacks() {
	otherRun := b.readState(b.writer).RoutingRuns[0]
	for index := range 5 {
		result, err := b.writer.Repositories.Open(busyName).Log.Submit(b.t.Context(), repostate.Operation{
			ValidatedAt: b.readState(b.writer).Slot, Pack: &repostate.Pack{Size: 1, ObjectCount: packlist.MaxLocatedObjectCount}, Condemn: &repostate.Condemn{},
		}, objstore.NewBody([]byte{byte(index)}))
		require.NoError(b.t, err)
		b.submit(repostate.Operation{ReplaceRuns: &repostate.ReplaceRuns{
			Inputs: []repostate.RunInput{{PackKey: result.Pack.Key, Offset: otherRun.ObjectCount}},
			Run:    &repostate.RoutingRun{ID: uint64(index + 1), ObjectCount: otherRun.ObjectCount + packlist.MaxLocatedObjectCount, Parts: slices.Clone(otherRun.Parts)},
		}})
	}
}

func TestOldBranchIsFetchedAndExtendedBeyondTheRangeOfALocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBusyRepository(t, manyPackCount, packReadLatency)
		versions := b.pushOldBranch(8, storedpack.MaxFilteredObjects+1)
		b.updateRoutingIndex(storedpack.MaxFilteredObjects)
		b.addHugePacks()
		require.NoError(b.t, b.writer.Repositories.Open(busyName).Log.Settle(b.t.Context()))

		for _, fetch := range []fetchFunc{fetchWithV2, fetchWithStatelessV0, fetchWithStatefulV0} {
			measureFetch(t, fetch, b.startRecordedNode(), versions[6], versions[0])
			measureFetch(t, fetch, b.startRecordedNode(), versions[6], versions[2], newUnknownHaves(16)...)
		}
		base, err := fetchWithV2(t, b.startRecordedNode(), versions[0].ID)
		require.NoError(t, err)
		cloned, err := fetchWithV2(t, b.startRecordedNode(), versions[6].ID)
		require.NoError(t, err)
		assert.Equal(t, versions[6].Counts.Full-versions[0].Counts.Full, cloned.countObjects(t)-base.countObjects(t))
		next, err := b.generated.NewAgent(1, "old").CreateCommit(versions[6])
		require.NoError(t, err)
		require.Equal(t, repostate.Verdict{}, b.tryPush(b.startRecordedNode().Node, next.GetRequest("refs/heads/old", versions[6].ID)).Verdict)
		measureFetch(t, fetchWithV2, b.startRecordedNode(), next.Version, versions[1])
	})
}

func TestHavesOfAnOldBranchAreIgnoredOnlyBelowItsNewestCommonCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBusyRepository(t, manyPackCount, packReadLatency)
		versions := b.pushOldBranch(8, storedpack.MaxFilteredObjects+1)
		b.updateRoutingIndex(storedpack.MaxFilteredObjects)
		next, err := b.generated.NewAgent(1, "other").CreateCommit(versions[4])
		require.NoError(t, err)
		b.push(next.GetRequest("refs/heads/other", object.ID{}))
		require.NoError(b.t, b.writer.Repositories.Open(busyName).Log.Settle(b.t.Context()))
		unknown := newUnknownHaves(16)

		for _, fetch := range []fetchFunc{fetchWithV2, fetchWithStatelessV0, fetchWithStatefulV0} {
			for base := range 6 {
				measureFetch(t, fetch, b.startRecordedNode(), versions[6], versions[base], append(slices.Clip(unknown), versions[base/2].ID)...)
			}
			received, err := fetch(t, b.startRecordedNode(), versions[6].ID, append(slices.Clip(unknown), next.ID)...)
			require.NoError(t, err)
			assert.Equal(t, versions[6].Counts.Full-versions[4].Counts.Full, received.countObjects(t), "the client has only a descendant of the base")
		}
	})
}

func TestMergedPacksAreSearchedOnlyIfTheySpanTheIndexedPush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBusyRepository(t, manyPackCount, packReadLatency)
		versions := b.pushOldBranch(packlist.NewestPackCount+8, storedpack.MaxFilteredObjects+1)
		state := b.readState(b.follower.Node)
		b.follower.packReads.Reset()

		chains, err := b.follower.repo.OpenObjects(state).ReadCommits(t.Context(), []object.ID{versions[6].ID}, 5)

		require.NoError(t, err)
		assert.Len(t, chains[0], 6)
		assert.LessOrEqual(t, len(b.follower.packReads.GetStats().Requests), 3, "the two packs of the branch, and the segment")
	})
}
