package odb_test

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
)

func TestReadsMoveToTheReplacement(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		f.AddRandomPacks()
		reading, cloning := f.OpenColdView(), f.OpenColdView()
		ids := f.ListReachable(f.Commits)
		f.ReplacePacks(ids)
		f.RequireContent(reading, ids...)
		var output bytes.Buffer
		require.NoError(t, odbtest.CloneAll(f, cloning, &output))
		f.RequirePack(ids, output.Bytes())
	})
}

func TestHugeBlobSurvivesReplacement(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		commit := f.AddRootCommit(1, 30<<20)
		blob := f.Files[commit]["d0/d0/d0/f0"]
		f.AddCompactedPack(commit)
		cache := f.NewCache(odb.CacheOptions{MemoryBytes: 1, Directory: t.TempDir()})

		output := &odbtest.ReplacingWriter{Fixture: f, IDs: f.ListReachable(f.Commits), Interval: 1 << 30}
		info, content, err := f.OpenView(cache).OpenObject(f.Context, blob)
		require.NoError(t, err)
		require.Equal(t, odb.Info{Type: object.TypeBlob, Size: 30 << 20}, info)
		_, err = io.Copy(output, content)
		require.NoError(t, err)
		require.Equal(t, blob, f.Format.HashObject(object.TypeBlob, output.Bytes()))

		output = &odbtest.ReplacingWriter{Fixture: f, IDs: output.IDs, Interval: 1 << 30}
		require.NoError(t, odbtest.CloneAll(f, f.OpenView(cache), output))
		f.RequirePack(output.IDs, output.Bytes())
	})
}

func TestLossOfALivePackIsDamage(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		stored := f.AddCompactedPack(f.AddRootCommit(1, 1))
		require.NoError(t, f.Bucket.Delete(f.Context, stored.Key))
		_, err := f.OpenColdView().Lookup(f.Context, f.Commits)
		require.ErrorIs(t, err, odb.ErrDamaged)
		_, err = f.OpenColdView().ReadEntries(f.Context, stored)
		require.ErrorIs(t, err, odb.ErrPackMissing)
	})
}

func TestLookupOfIntactCopiesDoesNotAwaitALostPack(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		commit := f.AddRootCommit(300, 1) // A pack with a filter would not be searched ahead.
		lost := f.AddCompactedPack(commit)
		f.AddPack(f.ListReachable([]object.ID{commit}), nil)
		require.NoError(t, f.Bucket.Delete(f.Context, lost.Key))

		infos, err := f.OpenView(f.NewCache(odb.CacheOptions{MemoryBytes: 1})).Lookup(f.Context, []object.ID{commit})

		require.NoError(t, err)
		require.Equal(t, object.TypeCommit, infos[0].Type)
	})
}
