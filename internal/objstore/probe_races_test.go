package objstore_test

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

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
