package repolog

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
)

func TestUploadsPastTheLimitWaitWithoutAKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxConcurrentUploads, waitingCount = 64, 10
		var putCount, unchangedCount atomic.Int64
		log := openLog(t, objstore.Intercept(objstore.NewMemory(), func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindPut {
				putCount.Add(1)
				<-ctx.Done()
			}
			return send(ctx)
		}), Options{})
		var pushes sync.WaitGroup
		for branch := range maxConcurrentUploads + waitingCount {
			pushes.Go(func() {
				// The later pushes time out first, while they still wait.
				ctx, cancel := context.WithTimeout(t.Context(), time.Second-time.Duration(branch)*time.Millisecond)
				defer cancel()
				_, err := submitPush(ctx, log, newBranchUpdate(branch, object.ID{}, newID(branch)))
				assert.ErrorIs(t, err, context.DeadlineExceeded)
				if !errors.Is(err, ErrOutcomeUnknown) {
					unchangedCount.Add(1)
				}
			})
			synctest.Wait()
		}
		pushes.Wait()
		assert.EqualValues(t, maxConcurrentUploads, putCount.Load())
		assert.EqualValues(t, waitingCount, unchangedCount.Load())
	})
}
