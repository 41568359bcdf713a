package odb_test

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
)

func TestSeededPackIsNotRead(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		stored, cache := f.AddCompactedPack(f.AddRootCommit(3000, 1000)), f.NewCache(odb.CacheOptions{})
		cache.Seed(stored, objstore.NewBody(f.ReadStored(stored)))
		require.NoError(t, odbtest.CloneAll(f, f.OpenView(cache), io.Discard))
		require.Equal(t, odbtest.Cost{}, f.GetCost())
	})
}

func TestIdleRepositoryLeavesMemoryAndThenDisk(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		f.AddPack(f.ListReachable([]object.ID{f.AddRootCommit(100, 1000)}), nil)
		cache := f.NewCache(odb.CacheOptions{DiskBytes: 1 << 20, Directory: t.TempDir()})
		require.NoError(t, odbtest.CloneAll(f, f.OpenView(cache), io.Discard))
		time.Sleep(odb.DefaultIdleTimeout + time.Second)
		require.Zero(t, cache.GetStats().MemoryBytes)

		require.NoError(t, odbtest.CloneAll(f, f.OpenView(cache), io.Discard))
		require.Equal(t, odbtest.Cost{}, f.GetCost())
		time.Sleep(time.Hour)
		require.Zero(t, cache.GetStats().MemoryBytes)
		require.Zero(t, cache.GetStats().DiskBytes)
	})
}

func TestCachedObjectsOfOtherPacksAreAbsent(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		secret, cache := f.AddRootCommit(10, 10), f.NewCache(odb.CacheOptions{})
		f.AddPack(f.ListReachable(f.Commits), nil)
		f.WritePack(f.SelectHistory(f.OpenView(cache), f.Commits, nil), packgen.Options{})
		f.SetPacks()
		f.AddCompactedPack(f.AddRootCommit(10, 10))

		view := f.OpenView(cache)
		_, _, err := view.ReadObject(f.Context, secret)
		require.ErrorIs(t, err, odb.ErrNotFound)
		_, err = view.ReadCommits(f.Context, []object.ID{secret}, 0)
		require.ErrorIs(t, err, odb.ErrNotFound)
		require.ErrorIs(t, reach.NewSet(view).AddTrees(f.Context, []object.ID{f.GetTree(secret)}, nil), odb.ErrNotFound)
	})
}

func TestRepositoryLargerThanTheCache(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		stored := f.AddCompactedPack(f.AddEdit(f.AddRootCommit(300, 100_000), 50))
		cache := f.NewCache(odb.CacheOptions{MemoryBytes: 4 << 20})
		var output bytes.Buffer
		require.NoError(t, odbtest.CloneAll(f, f.OpenView(cache), &output))
		f.RequirePack(f.ListReachable(f.Commits), output.Bytes())
		require.LessOrEqual(t, cache.GetStats().MemoryBytes, int64(4<<20))
		require.Less(t, f.Recorder.GetStats().BytesRead, stored.Size*3/2)
	})
}
