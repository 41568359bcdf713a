package repolog

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestSearchesFromDifferentRenamesBothEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 4)
		log := openLog(t, objstore.Intercept(memory, func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
			time.Sleep(50 * time.Millisecond)
			return send(ctx)
		}), Options{})
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		var searches sync.WaitGroup
		for _, originSlot := range []uint64{2, 4} {
			state := &repostate.State{}
			state.CreatedSlot, state.CreatedAt, state.RenamedFrom, state.OriginSlot = originSlot, repostate.NewTimestamp(time.Now()), log.name, originSlot
			searches.Go(func() {
				_, err := log.NewObservation(0).findCopyUnderFormerName(ctx, state, 1)
				assert.NoError(t, err)
			})
		}
		searches.Wait()
	})
}
