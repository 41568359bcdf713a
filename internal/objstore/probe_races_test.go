package objstore_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/objstore"
)

func TestProbeRefusesMinIOOnWhichOnlySomeRacesHaveTwoWinners(t *testing.T) {
	for _, expected := range []error{nil, objstore.ErrUnsuitable} {
		memory := objstore.NewMemory()
		store := objstore.Intercept(objstore.WithProfile(memory, objstore.MinIOProfile), func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			response, err := send(ctx)
			if expected != nil && request.Kind == objstore.KindCreate && strings.HasSuffix(request.Key, "7") { // One key in ten.
				return response, nil
			}
			return response, err
		})
		require.ErrorIs(t, objstore.Probe(t.Context(), store), expected)
		page, err := memory.List(t.Context(), objstore.ListQuery{})
		require.NoError(t, err)
		require.Empty(t, page.Objects)
	}
}

// MinIO chooses a pool for each new key in proportion to its free space, and checks the condition only there.
func TestProbeRefusesMinIOWithPoolsOfUnequalFreeSpace(t *testing.T) {
	const writesPerSmallPoolWrite = 1000
	var writeCount atomic.Int64
	store := objstore.Intercept(objstore.WithProfile(objstore.NewMemory(), objstore.MinIOProfile), func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		response, err := send(ctx)
		if request.Kind == objstore.KindCreate && writeCount.Add(1)%writesPerSmallPoolWrite == 0 {
			return response, nil
		}
		return response, err
	})
	var violation error
	if objstore.Probe(t.Context(), store) == nil {
		violation = errors.New("the store passes the probe")
	}
	knownbug.ExpectFailure(t, violation, "passes the probe")
}
