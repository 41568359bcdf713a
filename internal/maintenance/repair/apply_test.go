package repair_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
)

// The store's client hedges and retries a write, and its second copy then finds the first.
func TestRepairRecognizesItsOwnSlot(t *testing.T) {
	for _, isOwnWrite := range []bool{true, false} {
		runOnGeneratedLog(t, func(t *testing.T, g *generatedLog) {
			g.commitToBranches("main", "topic", "main")
			g.loseSlotRange(2, 2)
			store := g.store
			g.store = objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
				if request.Kind == objstore.KindCreate && isOwnWrite {
					_, _ = send(ctx)
				} else if request.Kind == objstore.KindCreate {
					require.NoError(t, store.Create(ctx, request.Key, []byte("another writer's")))
				}
				return send(ctx)
			})
			if err := g.requireOriginalContent().Execute(t.Context()); isOwnWrite {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, objstore.ErrExists)
			}
		})
	}
}
