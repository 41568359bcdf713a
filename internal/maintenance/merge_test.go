package maintenance

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/odb"
	"github.com/veltrane/packlog/internal/repolog"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repostate"
)

func TestMissingPackIsReportedWithTheSyncThatFailed(t *testing.T) {
	store := objstore.Intercept(objstore.NewMemory(), func(context.Context, objstore.Request, objstore.Sender) (objstore.Response, error) {
		return objstore.Response{}, objstore.ErrUnavailable
	})
	logs := repolog.NewClient(store, repolog.Options{})
	defer logs.Close()
	err := classifyReadError(t.Context(), &repository.Repository{Log: logs.Open("team/project")}, &repostate.State{}, nil, odb.ErrPackMissing)
	require.ErrorIs(t, err, odb.ErrPackMissing)
	require.ErrorIs(t, err, objstore.ErrUnavailable)
}
