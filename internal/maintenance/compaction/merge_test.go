package compaction

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestOnlyALargeMergeSearchesTheNewestPacksForParents(t *testing.T) {
	newPack := func(key string, objectCount uint32) *repostate.Pack {
		return &repostate.Pack{Key: key, ObjectCount: objectCount, Size: minParentSearchSize / 2}
	}
	inputs := []*repostate.Pack{newPack("first input", 5), newPack("second input", 5)}
	live := []*repostate.Pack{
		newPack("oldest", 1), newPack("old", 9*parentSearchRatio), inputs[0], newPack("large", 10*parentSearchRatio),
		inputs[1], newPack("newest", parentSearchRatio),
	}
	require.Equal(t, []string{"old", "newest"}, job.ListKeys(listParentPacks(live, inputs)))
	require.Empty(t, listParentPacks(live, inputs[:1]))
}

func TestMissingPackIsReportedWithTheSyncThatFailed(t *testing.T) {
	store := objstore.Intercept(objstore.NewMemory(), func(context.Context, objstore.Request, objstore.Sender) (objstore.Response, error) {
		return objstore.Response{}, objstore.ErrUnavailable
	})
	logs := repolog.NewClient(store, repolog.Options{})
	defer logs.Close()
	err := job.ClassifyReadError(t.Context(), &repository.Repository{Log: logs.Open("team/project")}, &repostate.State{}, nil, odb.ErrPackMissing)
	require.ErrorIs(t, err, odb.ErrPackMissing)
	require.ErrorIs(t, err, objstore.ErrUnavailable)
}
