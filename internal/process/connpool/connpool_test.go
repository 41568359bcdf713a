package connpool

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type fakeConnection struct {
	isBroken bool
	isClosed atomic.Bool
}

func (c *fakeConnection) IsReusable() bool { return !c.isBroken }
func (c *fakeConnection) Close()           { c.isClosed.Store(true) }

func TestPoolReturnsTheNewestReusableConnection(t *testing.T) {
	var pool Pool[*fakeConnection]
	older, newer, broken := &fakeConnection{}, &fakeConnection{}, &fakeConnection{isBroken: true}
	for _, connection := range []*fakeConnection{older, newer, broken} {
		pool.AddConnection(connection)
	}
	taken, _ := pool.TakeConnection()
	require.Same(t, newer, taken)
	require.True(t, broken.isClosed.Load())
}

func TestPoolClosesEachConnectionAfterMaxIdleTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pool Pool[*fakeConnection]
		older, newer := &fakeConnection{}, &fakeConnection{}
		pool.AddConnection(older)
		time.Sleep(MaxIdleTime / 2)
		pool.AddConnection(newer)
		time.Sleep(MaxIdleTime * 3 / 4)
		require.True(t, older.isClosed.Load())
		require.False(t, newer.isClosed.Load())

		time.Sleep(MaxIdleTime / 2)
		require.True(t, newer.isClosed.Load())
		_, isFound := pool.TakeConnection()
		require.False(t, isFound)
		require.Nil(t, pool.expiryTimer)
	})
}
