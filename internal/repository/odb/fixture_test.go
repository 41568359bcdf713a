package odb_test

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
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/odb/trailer"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// fixture stores objects of a history as the live packs of one repository.
type fixture struct {
	*history
	t         testing.TB
	ctx       context.Context
	bucket    objstore.Store
	recorder  *storetest.Recorder
	state     *repostate.State
	packCount int
	// onForcedDeferral is passed to every cache.
	onForcedDeferral func()
}

func newFixture(t testing.TB, format object.Format, seed uint64, latency time.Duration) *fixture {
	f := &fixture{history: newHistory(format, seed), t: t, ctx: t.Context(), bucket: objstore.NewMemory(), state: &repostate.State{}}
	f.state.Format, f.recorder = format, storetest.NewRecorder(f.bucket, latency)
	return f
}

// runWithFixture runs test in virtual time, on a store with latency.
func runWithFixture(t *testing.T, test func(t *testing.T, f *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		// Loads outlive their request, and must end before the test does.
		defer time.Sleep(time.Minute)
		test(t, newFixture(t, object.SHA1, 1, 50*time.Millisecond))
	})
}

// encodePack writes ids in order. Each is a delta against the previous object of its path.
func (f *fixture) encodePack(ids []object.ID) (*bytes.Buffer, []pack.Entry) {
	var output bytes.Buffer
	writer, err := pack.NewWriter(&output, f.format, uint32(len(ids)))
	require.NoError(f.t, err)
	var entries []pack.Entry
	bases := map[string]pack.Entry{}
	for _, id := range ids {
		stored := f.objects[id]
		entry := pack.Entry{ID: id, Type: stored.objectType, Size: int64(len(stored.content)), Offset: writer.GetOffset()}
		header, payload := pack.EntryHeader{Type: stored.objectType}, stored.content
		if base, isFound := bases[stored.path]; isFound && f.random.IntN(20) > 0 {
			if delta := pack.CreateDelta(nil, f.objects[base.ID].content, payload, len(payload)); delta != nil {
				payload, entry.BaseOffset = delta, base.Offset
				header = pack.EntryHeader{Type: pack.TypeOffsetDelta, BaseDistance: entry.Offset - base.Offset}
				if f.random.IntN(5) == 0 {
					header = pack.EntryHeader{Type: pack.TypeRefDelta, BaseID: base.ID}
				}
			}
		}
		header.Size = int64(len(payload))
		require.NoError(f.t, writer.WriteEntry(header, encodeStored(payload)))
		bases[stored.path], entries = entry, append(entries, entry)
	}
	_, err = writer.WriteTrailer()
	require.NoError(f.t, err)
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

// addPack stores ids as a new live pack.
func (f *fixture) addPack(ids []object.ID, graph *trailer.GraphInput) *repostate.Pack {
	output, entries := f.encodePack(ids)
	input := trailer.Input{Format: f.format, Pack: objstore.NewBody(output.Bytes()), Entries: entries, Graph: graph}
	stored, err := trailer.Write(f.ctx, output, input)
	require.NoError(f.t, err)
	require.EqualValues(f.t, output.Len(), stored.Size)
	f.storePack(stored, objstore.NewBody(append(output.Bytes(), "manifest"...)))
	return stored
}

func (f *fixture) storePack(stored *repostate.Pack, body *io.SectionReader) {
	f.packCount++
	stored.Key = fmt.Sprintf("packs/%d", f.packCount)
	require.NoError(f.t, f.bucket.Put(f.ctx, stored.Key, body))
	f.setPacks(append(slices.Clone(f.state.Packs), stored)...)
}

func (f *fixture) addCompactedPack(tips ...object.ID) *repostate.Pack {
	return f.addPack(f.listInCompactedOrder(tips...), &trailer.GraphInput{Tips: tips})
}

// addPush commits on top of parent and stores the new objects as one pack.
func (f *fixture) addPush(parent object.ID) object.ID {
	commit := f.addEdit(parent, 2)
	f.addPack(append(f.listReachable([]object.ID{f.getTree(commit)}, f.getTree(parent)), commit), nil)
	return commit
}

func (f *fixture) setPacks(packs ...*repostate.Pack) {
	next := *f.state
	next.Packs = packs
	f.state = &next
}

// replacePacks stores ids as the only live pack, and deletes the others at once.
func (f *fixture) replacePacks(ids []object.ID) {
	retired := f.state.Packs
	f.setPacks()
	f.addPack(ids, &trailer.GraphInput{})
	for _, stored := range retired {
		require.NoError(f.t, f.bucket.Delete(f.ctx, stored.Key))
	}
}

func (f *fixture) readStored(stored *repostate.Pack) []byte {
	data, err := f.bucket.Get(f.ctx, stored.Key, objstore.Range{})
	require.NoError(f.t, err)
	return slices.Clone(data)
}

func (f *fixture) overwriteStored(stored *repostate.Pack, data []byte) {
	require.NoError(f.t, f.bucket.Delete(f.ctx, stored.Key))
	require.NoError(f.t, f.bucket.Put(f.ctx, stored.Key, objstore.NewBody(data)))
}

func (f *fixture) newCache(options odb.CacheOptions) *odb.Cache {
	options.OnForcedDeferral = f.onForcedDeferral
	cache, err := odb.NewCache(f.recorder, options)
	require.NoError(f.t, err)
	f.t.Cleanup(cache.Close)
	return cache
}

func (f *fixture) openSnapshot(cache *odb.Cache) *odb.Snapshot {
	f.recorder.Reset()
	return cache.OpenSnapshot(f.state, func(context.Context) (*repostate.State, error) { return f.state, nil })
}

func (f *fixture) openColdSnapshot() *odb.Snapshot {
	return f.openSnapshot(f.newCache(odb.CacheOptions{}))
}

func (f *fixture) selectHistory(snapshot *odb.Snapshot, tips []object.ID, exclude *reach.Set) *reach.Set {
	set := reach.NewSet(snapshot)
	require.NoError(f.t, set.AddHistory(f.ctx, tips))
	set.Subtract(exclude)
	return set
}

func (f *fixture) selectShallow(snapshot *odb.Snapshot, tip object.ID) *reach.Set {
	chains, err := snapshot.ReadCommits(f.ctx, []object.ID{tip}, 0)
	require.NoError(f.t, err)
	set := reach.NewSet(snapshot)
	require.NoError(f.t, set.Add(f.ctx, tip))
	require.NoError(f.t, set.AddTrees(f.ctx, []object.ID{chains[0][0].Tree}, nil))
	return set
}

func (f *fixture) writePack(set *reach.Set, options packgen.Options) []byte {
	plan, err := packgen.PlanPack(f.ctx, set, options)
	require.NoError(f.t, err)
	var output, repeated bytes.Buffer
	require.NoError(f.t, plan.Write(f.ctx, &output))
	require.NoError(f.t, plan.Write(f.ctx, &repeated))
	require.True(f.t, bytes.Equal(output.Bytes(), repeated.Bytes()))
	return output.Bytes()
}

func (f *fixture) requireMembers(expected []object.ID, set *reach.Set) {
	f.t.Helper()
	actual, err := set.ListIDs(f.ctx)
	require.NoError(f.t, err)
	require.Equal(f.t, sortIDs(expected), sortIDs(actual))
}

// requirePack checks that a client that has clientObjects gets exactly expected from data.
func (f *fixture) requirePack(expected []object.ID, data []byte, clientObjects ...object.ID) {
	f.t.Helper()
	readBases := func(_ context.Context, ids []object.ID, yield func(object.ID, object.Type, []byte) error) error {
		for _, id := range ids {
			if slices.Contains(clientObjects, id) {
				require.NoError(f.t, yield(id, f.objects[id].objectType, f.objects[id].content))
			}
		}
		return nil
	}
	indexed, err := pack.Index(f.ctx, bytes.NewReader(data), pack.IndexOptions{Format: f.format, ReadBases: readBases})
	require.NoError(f.t, err)
	require.NoError(f.t, indexed.Spool.Close())
	objectCount, err := pack.ParseHeader(data)
	require.NoError(f.t, err)
	require.EqualValues(f.t, len(expected), objectCount)
	var actual []object.ID
	for _, entry := range indexed.Entries {
		if !slices.Contains(clientObjects, entry.ID) {
			actual = append(actual, entry.ID)
		}
	}
	require.Equal(f.t, sortIDs(expected), sortIDs(actual))
}

func (f *fixture) requireContent(snapshot *odb.Snapshot, ids ...object.ID) {
	f.t.Helper()
	for _, id := range ids {
		objectType, content, err := snapshot.ReadObject(f.ctx, id)
		require.NoError(f.t, err)
		require.Equal(f.t, id, f.format.HashObject(objectType, content))
	}
}
