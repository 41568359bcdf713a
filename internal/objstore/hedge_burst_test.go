package objstore_test

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/objstore"
)

func TestSimultaneousSlowReadsStayInsideTheHedgeBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 500
		store := newHedgeFixture(t, slices.Repeat([]attempt{{latency: time.Second}}, 2*requestCount)...)
		var requests sync.WaitGroup
		for range requestCount {
			requests.Go(func() {
				_, err := store.Get(t.Context(), "key", objstore.Range{})
				assert.NoError(t, err)
			})
		}
		requests.Wait()
		assert.Positive(t, store.hedgeCount)
		assert.LessOrEqual(t, store.hedgeCount, 16)
	})
}
