package odb_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/odb/trailer"
	"github.com/veltrane/packlog/internal/repository/odb/uploadindex"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// storeReplacedPack stores a pack of ids that is not live.
func storeReplacedPack(f *odbtest.Fixture, ids []object.ID, graph *trailer.GraphInput) *repostate.Pack {
	live := f.State.Packs
	defer f.SetPacks(live...)
	return f.AddPack(ids, graph)
}

// storeCollidingPack stores a pack whose filter has the key of id, and which lacks that object.
func storeCollidingPack(f *odbtest.Fixture, id object.ID) *repostate.Pack {
	colliding := storeReplacedPack(f, []object.ID{f.AddObject(object.TypeBlob, "", f.GenerateBytes(10))}, nil)
	binary.BigEndian.PutUint32(colliding.Summary[len(colliding.Summary)-storedpack.KeySize:], storedpack.GetKey(&id))
	return colliding
}

func openIndexedView(f *odbtest.Fixture, cache *odb.Cache, index *uploadindex.Index, preferred ...*repostate.Pack) *odb.View {
	uploads := index.NewView(&repostate.State{Metadata: repostate.Metadata{Slot: 2, ValidationFloor: 1}})
	refresh := func(context.Context) (*repostate.State, error) { return f.State, nil }
	return cache.OpenPreferringView(f.State, refresh, packlist.Preference{Packs: preferred, Uploads: uploads})
}

// The uploads overlap, collide, and lie on both sides of the validation floor, so the index omits many of their keys.
func TestRandomIndexedUploadsMatchTheModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(odbtest.ScaleCount(24, 6)) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			f := odbtest.NewFixture(t, object.Format(seed%2), seed, 0)
			f.AddRandomPacks()
			for range odbtest.PickRandom(f.Random, []int{0, 0, packlist.MaxQuietPackCount + 1}) {
				f.AddPack(f.ListReachable([]object.ID{f.AddRootCommit(storedpack.MaxFilteredObjects, 1)}), &trailer.GraphInput{IsMerge: true})
			}
			var index uploadindex.Index
			for range odbtest.PickRandom(f.Random, []int{10, 60, 600}) {
				commit := f.Commits[max(len(f.Commits)-1-f.Random.IntN(80), 0)]
				ids := f.ListReachable([]object.ID{commit}, f.Objects[commit].References[1:]...)
				upload := storeCollidingPack(f, odbtest.PickRandom(f.Random, ids))
				if f.Random.IntN(3) > 0 {
					upload = storeReplacedPack(f, ids, odbtest.PickRandom(f.Random, []*trailer.GraphInput{nil, {IsMerge: true, Objects: f.OpenColdView()}}))
				}
				index.AddUpload(upload, uploadindex.Push{Slot: 1 + f.Random.Uint64N(3)})
			}
			cache, preferred := f.NewCache(odb.CacheOptions{}), storeReplacedPack(f, f.Commits[:1], nil)
			for _, check := range []func(*odbtest.Fixture, *odb.View){checkObjects, checkCommits, checkFetch, checkFetch, checkSelection, checkSelection, checkShallowFetch} {
				check(f, openIndexedView(f, cache, &index, preferred))
				check(f, f.OpenView(cache))
			}
		})
	}
}

func runInSubtest(t *testing.T, count int, test func(t *testing.T, f *odbtest.Fixture)) {
	t.Run(fmt.Sprint(count), func(t *testing.T) { odbtest.RunWithFixture(t, test) })
}

// copyPack returns count packs with the content of original.
func copyPack(f *odbtest.Fixture, original *repostate.Pack, count int) (copies []*repostate.Pack) {
	content, err := f.Bucket.Get(f.Context, original.Key, objstore.Range{})
	require.NoError(f.T, err)
	for index := range count {
		copied := *original
		copied.Key = fmt.Sprint(original.Key, "-", count, "-", index)
		require.NoError(f.T, f.Bucket.Create(f.Context, copied.Key, content))
		copies = append(copies, &copied)
	}
	return copies
}

func TestLookupReadsFewUploadsAfterKeyCollisions(t *testing.T) {
	for collisionCount, expectedCount := range map[int]int{0: 1, 1: 2, uploadindex.MaxMatchCount - 1: uploadindex.MaxMatchCount, 500: uploadindex.MaxMatchCount + 1} {
		runInSubtest(t, collisionCount, func(t *testing.T, f *odbtest.Fixture) {
			blob := []object.ID{f.AddObject(object.TypeBlob, "", f.GenerateBytes(10))}
			f.AddPack(blob, nil)
			var index uploadindex.Index
			for range collisionCount {
				index.AddUpload(storeCollidingPack(f, blob[0]), uploadindex.Push{Slot: 2})
			}
			index.AddUpload(storeReplacedPack(f, blob, nil), uploadindex.Push{Slot: 2})
			f.OpenColdView()

			f.RequireContent(openIndexedView(f, f.NewCache(odb.CacheOptions{}), &index), blob...)

			require.Equal(t, expectedCount, f.GetCost().RequestCount)
		})
	}
}

func TestSearchAmongManyMergedPacksFollowsTheAgeOfTheObject(t *testing.T) {
	const newerCount = 100
	for _, olderCount := range []int{400, 4000} {
		runInSubtest(t, olderCount, func(t *testing.T, f *odbtest.Fixture) {
			listNewObjects := func() []object.ID {
				return f.ListReachable([]object.ID{f.AddRootCommit(storedpack.MaxFilteredObjects, 1)})
			}
			old, recent, newest := listNewObjects(), listNewObjects(), listNewObjects()
			segment, filler := f.AddPack(old, &trailer.GraphInput{}), f.AddPack(listNewObjects(), nil)
			live := slices.Concat([]*repostate.Pack{segment}, copyPack(f, filler, olderCount), []*repostate.Pack{f.AddPack(recent, nil)}, copyPack(f, filler, newerCount))
			live = append(live, f.AddPack(newest, nil))
			for slot, listed := range live {
				listed.Slot = uint64(slot)
			}
			f.SetPacks(live...)
			for _, test := range []struct {
				id              object.ID
				maxRequestCount int
			}{{newest[0], packlist.NewestPackCount + 2}, {old[0], 5 * packlist.NewestPackCount}, {recent[0], 5 * packlist.NewestPackCount}} {
				f.RequireContent(f.OpenColdView(), test.id)
				require.LessOrEqual(t, f.GetCost().RequestCount, test.maxRequestCount)
				f.OpenColdView()
				f.RequireContent(openIndexedView(f, f.NewCache(odb.CacheOptions{}), new(uploadindex.Index), storeReplacedPack(f, nil, nil)), test.id)
				require.LessOrEqual(t, f.GetCost().RequestCount, test.maxRequestCount)
			}
		})
	}
}
