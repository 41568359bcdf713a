// Package odbtest stores a model history as packs, for the tests of odb and of the packages built over it.
package odbtest

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"hash/adler32"
	"io"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/trailer"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Fixture stores objects of a history as the live packs of one repository.
type Fixture struct {
	*History
	T         testing.TB
	Context   context.Context
	Bucket    objstore.Store
	Recorder  *storetest.Recorder
	State     *repostate.State
	packCount int
	// OnForcedDeferral is passed to every cache.
	OnForcedDeferral func()
}

// NewFixture returns an empty repository, whose store requests take latency.
func NewFixture(t testing.TB, format object.Format, seed uint64, latency time.Duration) *Fixture {
	f := &Fixture{History: newHistory(format, seed), T: t, Context: t.Context(), Bucket: objstore.NewMemory(), State: &repostate.State{}}
	f.State.Format, f.Recorder = format, storetest.NewRecorder(f.Bucket, latency)
	return f
}

// RunWithFixture runs test in virtual time, on a store with latency.
func RunWithFixture(t *testing.T, test func(t *testing.T, f *Fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		// Loads outlive their request, and must end before the test does.
		defer time.Sleep(time.Minute)
		test(t, NewFixture(t, object.SHA1, 1, 50*time.Millisecond))
	})
}

// encodePack writes ids in order. Each is a delta against the previous object of its path.
func (f *Fixture) encodePack(ids []object.ID) (*bytes.Buffer, []pack.Entry) {
	var output bytes.Buffer
	writer, err := pack.NewWriter(&output, f.Format, uint32(len(ids)))
	require.NoError(f.T, err)
	var entries []pack.Entry
	bases := map[string]pack.Entry{}
	for _, id := range ids {
		stored := f.Objects[id]
		entry := pack.Entry{ID: id, Type: stored.Type, Size: int64(len(stored.Content)), Offset: writer.GetOffset()}
		header, payload := pack.EntryHeader{Type: stored.Type}, stored.Content
		if base, isFound := bases[stored.Path]; isFound && f.Random.IntN(20) > 0 {
			if delta := pack.CreateDelta(nil, f.Objects[base.ID].Content, payload, len(payload)); delta != nil {
				payload, entry.BaseOffset = delta, base.Offset
				header = pack.EntryHeader{Type: pack.TypeOffsetDelta, BaseDistance: entry.Offset - base.Offset}
				if f.Random.IntN(5) == 0 {
					header = pack.EntryHeader{Type: pack.TypeRefDelta, BaseID: base.ID}
				}
			}
		}
		header.Size = int64(len(payload))
		require.NoError(f.T, writer.WriteEntry(header, encodeStored(payload)))
		bases[stored.Path], entries = entry, append(entries, entry)
	}
	_, err = writer.WriteTrailer()
	require.NoError(f.T, err)
	return &output, entries
}

// encodeStored returns a zlib stream without compression, which is fast under the race detector.
func encodeStored(payload []byte) []byte {
	encoded := []byte{0x78, 0x01}
	for block := range slices.Chunk(payload, math.MaxUint16) {
		encoded = binary.LittleEndian.AppendUint16(append(encoded, 0), uint16(len(block)))
		encoded = append(binary.LittleEndian.AppendUint16(encoded, ^uint16(len(block))), block...)
	}
	return binary.BigEndian.AppendUint32(append(encoded, 1, 0, 0, 0xff, 0xff), adler32.Checksum(payload))
}

// AddPack stores ids as a new live pack.
func (f *Fixture) AddPack(ids []object.ID, graph *trailer.GraphInput) *repostate.Pack {
	output, entries := f.encodePack(ids)
	input := trailer.Input{Format: f.Format, Pack: objstore.NewBody(output.Bytes()), Entries: entries, Graph: graph}
	stored, err := trailer.Write(f.Context, output, input)
	require.NoError(f.T, err)
	require.EqualValues(f.T, output.Len(), stored.Size)
	f.StorePack(stored, objstore.NewBody(append(output.Bytes(), "manifest"...)))
	return stored
}

func (f *Fixture) StorePack(stored *repostate.Pack, body *io.SectionReader) {
	f.packCount++
	stored.Key = fmt.Sprintf("packs/%d", f.packCount)
	require.NoError(f.T, f.Bucket.Put(f.Context, stored.Key, body))
	f.SetPacks(append(slices.Clone(f.State.Packs), stored)...)
}

func (f *Fixture) AddCompactedPack(tips ...object.ID) *repostate.Pack {
	return f.AddPack(f.ListInCompactedOrder(tips...), &trailer.GraphInput{Tips: tips})
}

// AddPush commits on top of parent and stores the new objects as one pack.
func (f *Fixture) AddPush(parent object.ID) object.ID {
	commit := f.AddEdit(parent, 2)
	f.AddPack(append(f.ListReachable([]object.ID{f.GetTree(commit)}, f.GetTree(parent)), commit), nil)
	return commit
}

func (f *Fixture) SetPacks(packs ...*repostate.Pack) {
	next := *f.State
	next.Packs = packs
	f.State = &next
}

// ReplacePacks stores ids as the only live pack, and deletes the others at once.
func (f *Fixture) ReplacePacks(ids []object.ID) {
	retired := f.State.Packs
	f.SetPacks()
	f.AddPack(ids, &trailer.GraphInput{})
	for _, stored := range retired {
		require.NoError(f.T, f.Bucket.Delete(f.Context, stored.Key))
	}
}

func (f *Fixture) ReadStored(stored *repostate.Pack) []byte {
	data, err := f.Bucket.Get(f.Context, stored.Key, objstore.Range{})
	require.NoError(f.T, err)
	return slices.Clone(data)
}

func (f *Fixture) OverwriteStored(stored *repostate.Pack, data []byte) {
	require.NoError(f.T, f.Bucket.Delete(f.Context, stored.Key))
	require.NoError(f.T, f.Bucket.Put(f.Context, stored.Key, objstore.NewBody(data)))
}

func (f *Fixture) NewCache(options odb.CacheOptions) *odb.Cache {
	options.OnForcedDeferral = f.OnForcedDeferral
	cache, err := odb.NewCache(f.Recorder, options)
	require.NoError(f.T, err)
	f.T.Cleanup(cache.Close)
	return cache
}

func (f *Fixture) OpenView(cache *odb.Cache) *odb.View {
	f.Recorder.Reset()
	return cache.OpenView(f.State, func(context.Context) (*repostate.State, error) { return f.State, nil })
}

func (f *Fixture) OpenColdView() *odb.View {
	return f.OpenView(f.NewCache(odb.CacheOptions{}))
}

// AddMergedPack stores ids and fillerCount unreachable blobs as a merge does.
func (f *Fixture) AddMergedPack(ids []object.ID, fillerCount int) {
	ids = slices.Clone(ids)
	for range fillerCount {
		content := binary.BigEndian.AppendUint64(nil, f.Random.Uint64())
		ids = append(ids, f.AddObject(object.TypeBlob, "filler", content))
	}
	f.AddPack(ids, &trailer.GraphInput{IsMerge: true})
}

// AddRandomPacks stores a random history in packs of every kind. They overlap,
// and hold deltas in opposite directions.
func (f *Fixture) AddRandomPacks() {
	f.AddRootCommit(5+f.Random.IntN(60), 200)
	for storedCount, remaining := 0, 1+f.Random.IntN(6); remaining > 0; remaining-- {
		for range 1 + f.Random.IntN(PickRandom(f.Random, []int{1, 10, 90})) {
			f.addRandomCommit()
		}
		ids := f.ListReachable(f.Commits, f.Commits[:max(storedCount-f.Random.IntN(5), 0)]...)
		if f.Random.IntN(2) == 0 {
			slices.Reverse(ids)
		}
		tips := []object.ID{f.Commits[len(f.Commits)-1], PickRandom(f.Random, f.Commits)}
		f.AddPack(ids, PickRandom(f.Random, []*trailer.GraphInput{
			nil, {IsMerge: true}, {IsMerge: true, Objects: f.OpenColdView()}, {Tips: tips, MaxForwardBytes: 1 << (8 + len(f.Commits)%12)}, {Tips: tips, Objects: f.OpenColdView()},
		}))
		storedCount = len(f.Commits)
	}
}
