package repolog

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/objstore"
)

func TestSlowEarlierWritesDoNotExtendTheProofOfAbsence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 1)
		var writeDelay atomic.Int64
		store := newOverwritingStore(memory)
		slow := openLog(t, addLatency(store, func(request objstore.Request) time.Duration {
			if request.Kind == objstore.KindPut {
				return time.Duration(writeDelay.Load())
			}
			return 0
		}), Options{})
		writeDelay.Store(int64(4 * time.Second))
		for range 40 {
			assert.NoError(t, slow.Store.Bucket.Put(t.Context(), "other", objstore.NewBody(nil)))
		}
		writeDelay.Store(0)
		other := openLog(t, store, Options{})
		syncLog(t, slow)
		time.Sleep(time.Second)
		syncLog(t, other)
		syncLog(t, slow)
		createBranches(t, other, 2, 2)
		createBranches(t, slow, 3, 3)
		assert.Equal(t, 1, countDecisions(t, memory)["refs/heads/2"])
	})
}

// The limiter of the S3 client delays a write like this.
func TestSlotWriteThatWaitsInTheInstanceRenewsItsProofOfAbsence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 1)
		var hasWaited atomic.Bool
		store := newOverwritingStore(memory)
		other := openLog(t, store, Options{})
		queued, _ := openRecordedLog(t, objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindCreate && !hasWaited.Swap(true) {
				createBranches(t, other, 2, 2)
				if err := objstore.RunWriteCheck(ctx); err != nil {
					return objstore.Response{}, err
				}
			}
			return send(ctx)
		}))
		createBranches(t, queued, 3, 3)
		counts := countDecisions(t, memory)
		assert.Equal(t, 1, counts["refs/heads/2"])
		assert.Equal(t, 1, counts["refs/heads/3"])
	})
}
