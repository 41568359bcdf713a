package odb_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
)

func TestEmptyRepositoryHasNoObjects(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		view := f.OpenColdView()
		view.ReadAhead(f.Context, object.ID{})
		_, _, err := view.ReadObject(f.Context, f.AddRootCommit(1, 1))
		require.ErrorIs(t, err, odb.ErrNotFound)
		require.ErrorIs(t, reach.NewSet(view).AddHistory(f.Context, f.Commits), odb.ErrNotFound)
		f.RequirePack(nil, f.WritePack(reach.NewSet(view), packgen.Options{}))
		require.Empty(t, f.Recorder.GetStats().Requests)
	})
}

// The objects are large enough to be rebuilt in reused memory, which no earlier result may share.
func TestVersionsOfALongChainStayIntact(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		var ids []object.ID
		for content := f.GenerateBytes(10_000); len(ids) < 60; content = append(f.GenerateBytes(20), content...) {
			ids = append(ids, f.AddObject(object.TypeBlob, "file", content))
		}
		f.AddPack(ids, nil)
		f.Random.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
		visiting, reading := f.OpenColdView(), f.OpenColdView()
		var retained [][]byte
		require.NoError(t, visiting.VisitInOrder(f.Context, ids, object.TypeBlob, func(index int, visited []byte) error {
			_, content, err := reading.ReadObject(f.Context, ids[index])
			retained = append(retained, content)
			require.Equal(t, ids[index], f.Format.HashObject(object.TypeBlob, visited))
			return err
		}))
		for index, id := range ids {
			require.Equal(t, id, f.Format.HashObject(object.TypeBlob, retained[index]))
		}
	})
}
