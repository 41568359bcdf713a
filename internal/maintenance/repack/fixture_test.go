package repack_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/trailer"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// fixture is a repository on a memory store, without a log.
type fixture struct {
	t        testing.TB
	store    objstore.Store
	cache    *odb.Cache
	packs    []*repostate.Pack
	keyCount int
	options  repack.Options
}

type repackFunc func(context.Context, *odb.View, []*repostate.Pack, repack.Options) (*repack.Result, error)

var modes = map[string]repackFunc{"merge": repack.MergePacks, "optimize": repack.OptimizePacks}

func newFixture(t testing.TB, format object.Format) *fixture {
	store := objstore.NewMemory()
	cache, err := odb.NewCache(store, odb.CacheOptions{MemoryBytes: 64 << 20})
	require.NoError(t, err)
	t.Cleanup(cache.Close)
	return &fixture{t: t, store: store, cache: cache, options: repack.Options{Format: format}}
}

func (f *fixture) openSnapshot() *odb.View {
	state := new(repostate.State)
	state.Format, state.Packs = f.options.Format, f.packs
	return f.cache.OpenView(state, nil)
}

func (f *fixture) readBases(ctx context.Context, ids []object.ID, yield func(object.ID, object.Type, []byte) error) error {
	objects := f.openSnapshot()
	for _, id := range ids {
		objectType, content, err := objects.ReadObject(ctx, id)
		if err == nil {
			err = yield(id, objectType, content)
		}
		if err != nil && !errors.Is(err, odb.ErrNotFound) {
			return err
		}
	}
	return nil
}

// pushPack stores data, which may be thin, and makes its first commit the tip.
func (f *fixture) pushPack(data []byte) {
	indexed, err := pack.Index(f.t.Context(), bytes.NewReader(data), pack.IndexOptions{Format: f.options.Format, ReadBases: f.readBases})
	require.NoError(f.t, err)
	defer indexed.Spool.Close()
	if i := slices.IndexFunc(indexed.Entries, func(entry pack.Entry) bool { return entry.Type == object.TypeCommit }); i >= 0 {
		f.options.Tips = []object.ID{indexed.Entries[i].ID}
	}
	f.storeIndexedPack(indexed)
}

func (f *fixture) storeIndexedPack(indexed *pack.IndexedPack) {
	stored, err := trailer.Write(f.t.Context(), indexed.Spool, trailer.Input{
		Format: f.options.Format, Pack: indexed.Spool.NewReader(), Entries: indexed.Entries,
	})
	require.NoError(f.t, err)
	f.addPack(stored, indexed.Spool.NewReader())
}

func (f *fixture) addPack(stored *repostate.Pack, body *io.SectionReader) {
	f.keyCount++
	stored.Key = fmt.Sprintf("packs/test/repository/%d", f.keyCount)
	require.NoError(f.t, f.store.Put(f.t.Context(), stored.Key, body))
	f.packs = append(slices.Clip(f.packs), stored)
}

// replacePacks replaces the packs from index first on, and returns the output's entries.
func (f *fixture) replacePacks(mode repackFunc, first int) []pack.Entry {
	result, err := mode(f.t.Context(), f.openSnapshot(), f.packs[first:], f.options)
	require.NoError(f.t, err)
	defer result.Close()
	f.packs = f.packs[:first]
	f.addPack(result.Pack, result.NewReader())
	entries, err := f.openSnapshot().ReadEntries(f.t.Context(), result.Pack)
	require.NoError(f.t, err)
	return entries
}

// readLastPack returns the git pack inside the newest stored pack.
func (f *fixture) readLastPack() []byte {
	reader, err := f.openSnapshot().OpenPack(f.t.Context(), f.packs[len(f.packs)-1])
	require.NoError(f.t, err)
	data, err := io.ReadAll(reader)
	require.NoError(f.t, err)
	return data
}

// measureDepths requires that bases precede their deltas, and returns the length of each chain.
func measureDepths(t require.TestingT, entries []pack.Entry) []int {
	depths := make([]int, len(entries))
	for i, entry := range entries {
		if entry.BaseOffset != 0 {
			base, found := pack.FindEntry(entries[:i], entry.BaseOffset)
			require.True(t, found)
			depths[i] = depths[base] + 1
		}
	}
	return depths
}

func listIDs(entries []pack.Entry) (ids []object.ID) {
	for _, entry := range entries {
		ids = append(ids, entry.ID)
	}
	slices.SortFunc(ids, object.ID.Compare)
	return ids
}
