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
		snapshot := f.OpenColdSnapshot()
		snapshot.ReadAhead(f.Context, object.ID{})
		_, _, err := snapshot.ReadObject(f.Context, f.AddRootCommit(1, 1))
		require.ErrorIs(t, err, odb.ErrNotFound)
		require.ErrorIs(t, reach.NewSet(snapshot).AddHistory(f.Context, f.Commits), odb.ErrNotFound)
		f.RequirePack(nil, f.WritePack(reach.NewSet(snapshot), packgen.Options{}))
		require.Empty(t, f.Recorder.GetStats().Requests)
	})
}
