package memcache

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdleEntriesAndTheTimerEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		evicted := make(chan string, 2)
		cache := New(Options[string, int]{MaxBytes: 1 << 20, IdleTimeout: time.Minute, OnEviction: func(key string, _ int) { evicted <- key }})
		cache.Set("idle", 1, 10)
		require.Equal(t, 2, cache.SetIfAbsent("used", 2, 10))
		for range 10 {
			time.Sleep(29 * time.Second)
			require.Equal(t, 2, cache.SetIfAbsent("used", 3, 10))
			_, isFound := cache.Get("used")
			require.True(t, isFound)
		}
		require.Equal(t, "idle", <-evicted)
		require.Equal(t, "used", <-evicted)
		synctest.Wait()
		require.Zero(t, cache.GetByteCount())
		require.Nil(t, cache.sweepTimer)
	})
}
