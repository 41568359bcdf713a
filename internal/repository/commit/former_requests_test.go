package commit

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestSearchesFromDifferentRenamesBothEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 4)
		committer := openCommitter(t, objstore.Intercept(memory, func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
			time.Sleep(50 * time.Millisecond)
			return send(ctx)
		}), repolog.Options{})
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		var searches sync.WaitGroup
		for _, originSlot := range []uint64{2, 4} {
			state := &repostate.State{}
			state.CreatedSlot, state.CreatedAt, state.RenamedFrom, state.OriginSlot = originSlot, repostate.NewTimestamp(time.Now()), testRepository, originSlot
			searches.Go(func() {
				_, err := committer.StartWrite(ctx, Request{Precondition: AtSlot(0)}).findCopyUnderFormerName(ctx, state, 1)
				assert.NoError(t, err)
			})
		}
		searches.Wait()
	})
}
