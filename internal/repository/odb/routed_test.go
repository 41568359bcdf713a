package odb_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/odb/routing"
	"github.com/veltrane/packlog/internal/repository/odb/trailer"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

// addRun stores entries as a run of packs, and returns it.
func addRun(f *odbtest.Fixture, packs []*repostate.Pack, entries *routing.EntryList) *repostate.RoutingRun {
	run := &repostate.RoutingRun{ID: f.Random.Uint64() | 1, Parts: make([]*repostate.Pack, 1+f.Random.IntN(3))}
	for index := range run.Parts {
		var content bytes.Buffer
		part, err := routing.WritePart(f.Context, &content, entries, index, len(run.Parts))
		require.NoError(f.T, err)
		part.Key, run.Parts[index] = fmt.Sprint("packs/run-", run.ID, "-", index), part
		require.NoError(f.T, f.Bucket.Put(f.Context, part.Key, objstore.NewBody(content.Bytes())))
	}
	live := slices.Clone(f.State.Packs)
	for _, listed := range packs {
		covered := *listed
		covered.Route, run.ObjectCount = repostate.Route{RunID: run.ID, Offset: run.ObjectCount}, run.ObjectCount+listed.ObjectCount
		live[slices.Index(live, listed)] = &covered
	}
	f.SetPacks(live...)
	f.State.RoutingRuns = append(slices.Clip(f.State.RoutingRuns), run)
	return run
}

func coverPacks(f *odbtest.Fixture, packs ...*repostate.Pack) *repostate.RoutingRun {
	entries, view := routing.NewEntryList(0), f.OpenColdView()
	for _, listed := range packs {
		require.NoError(f.T, view.VisitIDs(f.Context, listed, func(id *object.ID, objectType object.Type) {
			entries.AddObject(routing.GetPrefix(id), objectType == object.TypeCommit || objectType == object.TypeTag)
		}))
	}
	return addRun(f, packs, entries)
}

// coverRandomPacks puts most unoptimized packs into up to three runs. Each run also has a copy of all objects, in a pack that is no longer live.
func coverRandomPacks(f *odbtest.Fixture) {
	groups := make([][]*repostate.Pack, 4)
	for _, listed := range f.State.Packs {
		if index := f.Random.IntN(len(groups)); !odb.IsOptimized(listed) {
			groups[index] = append(groups[index], listed)
		}
	}
	for _, packs := range groups[1:] {
		packs = append(packs, f.AddPack(f.ListReachable(f.Commits), nil))
		f.Random.Shuffle(len(packs), func(a, b int) { packs[a], packs[b] = packs[b], packs[a] })
		coverPacks(f, packs...)
		f.SetPacks(f.State.Packs[:len(f.State.Packs)-1]...)
	}
}

func checkOldCommits(f *odbtest.Fixture, view *odb.View) {
	ids := append(slices.Clone(f.Commits), f.Format.HashObject(object.TypeCommit, nil))
	isFound, err := view.LocateOldCommits(f.Context, ids, nil)
	require.NoError(f.T, err)
	require.False(f.T, isFound[len(f.Commits)])
	view.GetReader().Locator.ExpectOldCommits()
	infos, err := view.LookupCommits(f.Context, ids)
	require.NoError(f.T, err)
	for index, id := range f.Commits {
		require.Equal(f.T, odb.Info{Type: object.TypeCommit, Size: int64(len(f.Objects[id].Content))}, infos[index])
	}
	require.True(f.T, infos[len(f.Commits)].IsAbsent())
}

func runWithRandomRuns(t *testing.T, test func(f *odbtest.Fixture)) {
	t.Parallel()
	for seed := range uint64(odbtest.ScaleCount(20, 4)) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			f := odbtest.NewFixture(t, object.Format(seed%2), seed, 0)
			f.AddRandomPacks()
			coverRandomPacks(f)
			test(f)
		})
	}
}

func TestRandomCoveredPacksMatchTheModel(t *testing.T) {
	runWithRandomRuns(t, func(f *odbtest.Fixture) {
		checkRepository(f)
		view := f.OpenColdView()
		checkOldCommits(f, view)
		checkSelection(f, view)
	})
}

// checkRetriedFetch is a fetch whose view may be replaced at any read.
func checkRetriedFetch(f *odbtest.Fixture, view *odb.View) {
	wants, haves := f.Commits[len(f.Commits)-1:], []object.ID{odbtest.PickRandom(f.Random, f.Commits)}[:f.Random.IntN(2)]
	var sent []object.ID
	var plan *packgen.Plan
	require.NoError(f.T, view.Retry(f.Context, func() error {
		selection, err := revwalk.NewWalker(view).SelectObjects(f.Context, revwalk.Query{Wants: revwalk.Roots{Commits: wants}, Haves: haves, IsThin: true})
		if err == nil {
			sent, err = selection.Objects.ListIDs(f.Context)
		}
		if err == nil {
			plan, err = packgen.PlanPack(f.Context, selection.Objects, packgen.Options{OffsetDeltas: true, ClientObjects: selection.ClientObjects, DeltaHints: selection.DeltaHints})
		}
		return err
	}))
	var output bytes.Buffer
	require.NoError(f.T, plan.Write(f.Context, &output))
	clientIDs := f.ListReachable(haves)
	require.Equal(f.T, odbtest.SortIDs(f.ListReachable(slices.Concat(wants, haves))), slices.Compact(odbtest.SortIDs(slices.Concat(sent, clientIDs))))
	f.RequirePack(sent, output.Bytes(), slices.DeleteFunc(clientIDs, func(id object.ID) bool { return slices.Contains(sent, id) })...)
}

// checkAddedPacks requires a set of all real packs to have each object once.
func checkAddedPacks(f *odbtest.Fixture, view *odb.View) {
	stored := slices.DeleteFunc(slices.Clone(f.State.Packs), func(listed *repostate.Pack) bool { return listed.Size == 0 })
	var set *reach.Set
	require.NoError(f.T, view.Retry(f.Context, func() error {
		set = reach.NewSet(view)
		return set.AddPacks(f.Context, stored...)
	}))
	f.RequireMembers(f.ListReachable(f.Commits), set)
}

func checkWithRetries(f *odbtest.Fixture, cache *odb.Cache) {
	for _, check := range []func(*odbtest.Fixture, *odb.View){checkObjects, checkCommits, checkAbbreviations, checkOldCommits, checkRetriedFetch, checkRetriedFetch, checkAddedPacks} {
		check(f, f.OpenView(cache))
	}
}

func TestLostAndDamagedRunsChangeNoAnswer(t *testing.T) {
	runWithRandomRuns(t, func(f *odbtest.Fixture) {
		for _, part := range f.State.RoutingRuns.ListParts() {
			switch content := f.ReadStored(part); f.Random.IntN(5) {
			case 0:
				require.NoError(f.T, f.Bucket.Delete(f.Context, part.Key))
			case 1:
				f.OverwriteStored(part, content[:len(content)/2])
			case 2:
				f.OverwriteStored(part, make([]byte, len(content)))
			case 3:
				part.Summary = part.Summary[:1]
			}
		}
		checkRepository(f)
		checkWithRetries(f, f.NewCache(odb.CacheOptions{}))
	})
}

// addHugePacks adds newer packs with 5.6 billion objects, which are 52 hours of the fleet target. They are not in the store.
func addHugePacks(f *odbtest.Fixture, summary []byte) {
	for runIndex := range 3 {
		packs := make([]*repostate.Pack, 7)
		for index := range packs {
			packs[index] = &repostate.Pack{Key: fmt.Sprint("packs/huge-", runIndex, index), ObjectCount: 1 << 28, Slot: uint64(1 + 7*runIndex + index), Summary: summary}
		}
		f.SetPacks(slices.Concat(f.State.Packs, packs)...)
		addRun(f, packs, routing.NewEntryList(0))
	}
}

func TestObjectsAreReadBeyondTheRangeOfALocation(t *testing.T) {
	runWithRandomRuns(t, func(f *odbtest.Fixture) {
		segment := f.AddCompactedPack(f.Commits[0])
		addHugePacks(f, odbtest.PickRandom(f.Random, [][]byte{nil, segment.Summary}))
		checkWithRetries(f, f.NewCache(odb.CacheOptions{}))
	})
}

func TestCopiesAreVerifiedInPacksWithoutLocations(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		addBranchPacks(f, 3)
		coverPacks(f, f.State.Packs...)
		addHugePacks(f, nil)
		absentID := f.Format.HashObject(object.TypeCommit, nil)

		holders, copiedIDs, err := packgen.VerifyCopies(f.Context, f.OpenColdView(), []object.ID{f.Commits[1], absentID})

		require.NoError(t, err)
		assert.Equal(t, f.State.Packs[1:2], holders)
		assert.Equal(t, f.Commits[1:2], copiedIDs)
	})
}

func TestRequestForMoreObjectsThanLocationsFails(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		addHugePacks(f, nil)
		view := f.OpenColdView()

		err := view.Retry(f.Context, func() error { return reach.NewSet(view).AddPacks(f.Context, f.State.Packs...) })

		require.ErrorIs(t, err, packlist.ErrTooManyObjects)
	})
}

// addBranchPacks stores packCount merged packs, each with one commit.
func addBranchPacks(f *odbtest.Fixture, packCount int) {
	for range packCount {
		f.AddPack(f.ListReachable([]object.ID{f.AddRootCommit(260, 8)}), &trailer.GraphInput{IsMerge: true})
	}
}

func TestBatchLocatesAllItsDetachedPacksAtOnce(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		addBranchPacks(f, 10)
		coverPacks(f, f.State.Packs...)
		addHugePacks(f, nil)
		view, attemptCount := f.OpenColdView(), 0

		require.NoError(t, view.Retry(f.Context, func() error {
			attemptCount++
			return reach.NewSet(view).Add(f.Context, f.Commits...)
		}))

		assert.Equal(t, 2, attemptCount)
	})
}

func TestLostRunIsReportedOnceAndCostsOneReadPerPack(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		addBranchPacks(f, 10)
		lost := coverPacks(f, f.State.Packs...)
		for _, part := range lost.Parts {
			require.NoError(t, f.Bucket.Delete(f.Context, part.Key))
		}
		var reportedKeys []string
		view := f.OpenView(f.NewCache(odb.CacheOptions{OnUnreadableLayer: func(key string) { reportedKeys = append(reportedKeys, key) }}))

		require.NoError(t, reach.NewSet(view).Add(f.Context, f.Commits...))

		require.Len(t, reportedKeys, 1)
		assert.Zero(t, f.State.RoutingRuns.FindPart(reportedKeys[0]))
		assert.LessOrEqual(t, len(f.Recorder.GetStats().Requests), 10+2*len(lost.Parts))
	})
}

func TestCoveredCopyPrecedesACondemnedOne(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		addBranchPacks(f, 2)
		f.AddPack(f.Commits[:1], nil)
		coverPacks(f, f.State.Packs...)
		f.State.Packs[0].Condemned, f.State.Packs[1].Condemned = true, true

		infos, err := f.OpenColdView().Lookup(f.Context, f.Commits)

		require.NoError(t, err)
		assert.Equal(t, []bool{false, true}, []bool{infos[0].Condemned, infos[1].Condemned})
	})
}
