package uploadindex

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"
	"weak"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func newUpload(base uint64, keys ...uint32) *repostate.Pack {
	summary := storedpack.Summary{ObjectCount: uint32(len(keys)), Filter: []byte{}}
	for _, key := range keys {
		summary.Filter = binary.BigEndian.AppendUint32(summary.Filter, key)
	}
	return &repostate.Pack{Key: fmt.Sprint(base, keys), Base: base, ObjectCount: summary.ObjectCount, Summary: summary.Encode()}
}

func newState(slot, validationFloor, floor uint64) *repostate.State {
	return &repostate.State{Metadata: repostate.Metadata{Slot: slot, ValidationFloor: validationFloor, Floor: floor}}
}

func listMatches(view *View, key uint32) (matched []*repostate.Pack) {
	uploads, _ := view.ListUploads()
	matches := view.FindMatches(key)
	for _, index := range matches.Indexes[:matches.Count] {
		matched = append(matched, uploads[index])
	}
	return matched
}

func TestViewsAgreeWithAModelAndNeverChange(t *testing.T) {
	type modelUpload struct {
		pack *repostate.Pack
		slot uint64
		keys []uint32
	}
	rapid.Check(t, func(t *rapid.T) {
		var index Index
		var model []modelUpload
		var checks []func()
		addedCounts, keyGenerator, slotGenerator := map[uint32]int{}, rapid.Uint32Max(300), rapid.Uint64Max(20)
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				added := modelUpload{slot: slotGenerator.Draw(t, "slot"), keys: rapid.SliceOfN(keyGenerator, 0, 40).Draw(t, "keys")}
				added.pack = newUpload(slotGenerator.Draw(t, "base"), added.keys...)
				index.AddUpload(added.pack, Push{Slot: added.slot})
				for _, key := range added.keys {
					addedCounts[key]++
				}
				model = append(model, added)
			},
			"remove": func(t *rapid.T) {
				maxCount := rapid.IntRange(len(model)/2, len(model)).Draw(t, "maximum count")
				index.RemoveOldest(maxCount, 0)
				model = model[len(model)-maxCount:]
			},
			"view": func(t *rapid.T) {
				state := newState(slotGenerator.Draw(t, "state slot"), rapid.Uint64Max(5).Draw(t, "validation floor"), rapid.Uint64Max(5).Draw(t, "floor"))
				view, key := index.NewView(state), keyGenerator.Draw(t, "key")
				var usable []*repostate.Pack
				for _, upload := range model {
					if slices.Contains(upload.keys, key) && upload.slot > state.ValidationFloor && upload.slot <= state.Slot && upload.pack.Base >= state.Floor {
						usable = append(usable, upload.pack)
					}
				}
				matched := listMatches(view, key)
				if require.Subset(t, usable, matched); addedCounts[key] <= MaxMatchCount {
					require.Equal(t, usable, matched)
				}
				checks = append(checks, func() { require.Equal(t, matched, listMatches(view, key)) })
			},
		})
		for _, check := range checks {
			check()
		}
	})
}

func TestViewIsReadDuringAdditions(t *testing.T) {
	var index Index
	var readers sync.WaitGroup
	for number := range uint32(2000) {
		upload := newUpload(1, number, 1<<31)
		index.AddUpload(upload, Push{Slot: 1})
		index.RemoveOldest(500, 0)
		view := index.NewView(newState(1, 0, 0))
		readers.Go(func() {
			assert.Equal(t, []*repostate.Pack{upload}, listMatches(view, number))
			assert.Empty(t, listMatches(view, number+1))
		})
	}
	readers.Wait()
}

func TestMemoryAndTableCountAreBounded(t *testing.T) {
	var index Index
	keys := make([]uint32, storedpack.MaxFilteredObjects)
	for number := range uint32(maxObjectCount / len(keys) * 3 / 2) {
		for position := range keys {
			keys[position] = number<<8 + uint32(position)
		}
		upload := newUpload(1, keys[0])
		upload.ObjectCount = uint32(len(keys))
		for _, key := range keys[1:] {
			upload.Summary = binary.BigEndian.AppendUint32(upload.Summary, key)
		}
		index.AddUpload(upload, Push{Slot: 1})
		index.RemoveOldest(1<<20, 0)
	}
	assert.Equal(t, maxObjectCount/len(keys), index.CountUploads())
	assert.LessOrEqual(t, len(index.tables), 23)
	assert.Less(t, index.GetMemorySize(), int64(64<<20))

	index.RemoveOldest(1<<20, 1)
	assert.Zero(t, index.GetMemorySize())
}

func TestRemovedUploadsAreFreedAfterABurst(t *testing.T) {
	var index Index
	var pointers []weak.Pointer[repostate.Pack]
	for key := range uint32(10_000) {
		upload := newUpload(1, key)
		index.AddUpload(upload, Push{Slot: 1})
		pointers = append(pointers, weak.Make(upload))
	}
	index.RemoveOldest(10, 0)
	runtime.GC()

	assert.Len(t, slices.DeleteFunc(pointers, func(pointer weak.Pointer[repostate.Pack]) bool { return pointer.Value() == nil }), 10)
	assert.Len(t, listMatches(index.NewView(newState(1, 0, 0)), 9999), 1)
}

func TestRefUploadsFollowTheOldValues(t *testing.T) {
	var index Index
	first, other, second := newUpload(1, 10, 11), newUpload(1, 30), newUpload(1, 20, 11)
	index.AddUpload(first, Push{Slot: 1})
	index.AddUpload(other, Push{Slot: 1, OldKey: 99})
	index.AddUpload(second, Push{Slot: 2, OldKey: 10})
	index.AddUpload(&repostate.Pack{Key: "no filter", ObjectCount: 1000}, Push{Slot: 3, OldKey: 20})

	assert.Equal(t, []*repostate.Pack{second, first}, index.NewView(newState(3, 0, 0)).ListRefUploads(20, 5))
	assert.Equal(t, []*repostate.Pack{second}, index.NewView(newState(3, 0, 0)).ListRefUploads(20, 1))
	assert.Equal(t, []*repostate.Pack{second}, index.NewView(newState(3, 1, 0)).ListRefUploads(20, 5))
	assert.Equal(t, []*repostate.Pack{other}, index.NewView(newState(3, 0, 0)).ListRefUploads(30, 5))
	assert.Empty(t, index.NewView(newState(1, 0, 0)).ListRefUploads(20, 5))
}

func BenchmarkAddUpload(b *testing.B) {
	var index Index
	uploads, keys := make([]*repostate.Pack, 1<<17), make([]uint32, 20)
	for number := range uploads {
		for position := range keys {
			keys[position] = uint32(number*len(keys)+position) * 2654435761
		}
		uploads[number] = newUpload(1, keys...)
	}
	for number := 0; b.Loop(); number++ {
		index.AddUpload(uploads[number%len(uploads)], Push{Slot: 1})
		index.RemoveOldest(100_000, 0)
	}
}
