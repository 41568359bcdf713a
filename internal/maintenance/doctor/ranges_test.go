package doctor

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
)

func TestStoreThatIgnoresRangesFailsTheReadCheck(t *testing.T) {
	store := objstore.Intercept(objstore.NewMemory(), func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if request.Kind == objstore.KindGet && request.Size > 0 && objstore.IsRangeSupportRequired(ctx) {
			return objstore.Response{}, errors.New("the answer is the whole object")
		}
		return send(ctx)
	})
	require.ErrorContains(t, CheckFindings(Examine(t.Context(), store, false)), "read check")
}
