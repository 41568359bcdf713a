package connpool

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

type reusableConnection struct{}

func (reusableConnection) IsReusable() bool { return true }
func (reusableConnection) Close()           {}

func TestBurstSharesReleasedConnectionsWhileDialsAreLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const dialTime, requestTime = 100 * time.Millisecond, 10 * time.Millisecond
		var dialCount atomic.Int64
		dialer, start := NewDialer(func() (reusableConnection, error) {
			dialCount.Add(1)
			time.Sleep(dialTime)
			return reusableConnection{}, nil
		}), time.Now()
		var requests sync.WaitGroup
		for range 5 * maxConcurrentDials {
			requests.Go(func() {
				connection, err := dialer.AcquireConnection(t.Context())
				assert.NoError(t, err)
				time.Sleep(requestTime)
				dialer.ReleaseConnection(connection)
			})
		}
		requests.Wait()
		assert.Equal(t, dialTime+5*requestTime, time.Since(start))
		time.Sleep(dialTime)
		assert.EqualValues(t, 2*maxConcurrentDials, dialCount.Load())
		for range dialCount.Load() {
			_, isFound := dialer.idle.TakeConnection()
			assert.True(t, isFound, "a dial outlives its request")
		}
	})
}

func TestStalledDialsDelayOthersOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errTimeout := errors.New("dial timed out")
		var dialCount atomic.Int64
		dialer, start := NewDialer(func() (reusableConnection, error) {
			if dialCount.Add(1) > maxConcurrentDials {
				return reusableConnection{}, nil
			}
			time.Sleep(5 * time.Second)
			return reusableConnection{}, errTimeout
		}), time.Now()
		var requests sync.WaitGroup
		defer requests.Wait()
		for range maxConcurrentDials {
			requests.Go(func() {
				_, err := dialer.AcquireConnection(t.Context())
				assert.ErrorIs(t, err, errTimeout)
			})
		}
		synctest.Wait()
		_, err := dialer.AcquireConnection(t.Context())
		assert.Equal(t, maxCountedDialTime, time.Since(start))
		assert.NoError(t, err)
	})
}
