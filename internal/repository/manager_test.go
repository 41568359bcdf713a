package repository

import (
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func newTestManager(t *testing.T, options Options) *Manager {
	t.Helper()
	manager := NewManager(repolog.NewClient(objstore.NewMemory(), repolog.Options{}), nil, options)
	t.Cleanup(manager.Close)
	return manager
}

func TestIdleRepositoryHoldsNoMemoryOrTimer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		manager := newTestManager(t, Options{IdleTimeout: time.Minute})
		busy, idle := manager.Open("acme/busy"), manager.Open("acme/idle")
		for range 10 {
			time.Sleep(20 * time.Second)
			assert.Same(t, busy, manager.Open("acme/busy"))
		}
		assert.NotSame(t, idle, manager.Open("acme/idle"))
		time.Sleep(time.Minute + time.Second)
		assert.Zero(t, manager.Len())
		assert.Nil(t, manager.trimTimer)
	})
}

func TestOpenReplacesARepositoryWhoseLogWasRolledBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewMemory()
		manager := NewManager(repolog.NewClient(store, repolog.Options{Logger: slog.New(slog.DiscardHandler)}), nil, Options{})
		defer manager.Close()
		_, err := manager.Open("acme/app").Log.Submit(t.Context(), repostate.Operation{Create: &repostate.Create{}}, nil)
		require.NoError(t, err)
		require.NoError(t, store.Delete(t.Context(), keys.GetSlotKey("acme/app", 1)))
		time.Sleep(time.Second)

		_, err = manager.Open("acme/app").Log.Sync(t.Context())
		require.ErrorIs(t, err, objstore.ErrUnavailable)
		state, err := manager.Open("acme/app").Log.Sync(t.Context())
		require.NoError(t, err)
		assert.Zero(t, state.Slot)
	})
}

func TestLimitsEvictTheLeastRecentlyOpened(t *testing.T) {
	for memoryLimit, expectedCount := range map[int64]int{600 * bytesPerRepository: 600, defaultMemoryLimit: maxRepositoryCount} {
		synctest.Test(t, func(t *testing.T) {
			manager := newTestManager(t, Options{MemoryLimit: memoryLimit})
			busy, idle := manager.Open("acme/busy"), manager.Open("acme/idle")
			for index := range 2 * maxRepositoryCount {
				manager.Open(reponame.Name(fmt.Sprint("acme/", index)))
				assert.Same(t, busy, manager.Open("acme/busy"))
				time.Sleep(3 * time.Millisecond)
			}
			time.Sleep(time.Second)
			assert.Equal(t, expectedCount, manager.Len())
			assert.NotSame(t, idle, manager.Open("acme/idle"))
		})
	}
}

func TestOnlyOneUnusedRepositoryStaysAboveTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		manager := newTestManager(t, Options{MemoryLimit: bytesPerRepository - 1})
		first, second := manager.Open("acme/first"), manager.Open("acme/second")
		for range 10 {
			time.Sleep(700 * time.Millisecond)
			assert.Same(t, first, manager.Open("acme/first"))
			assert.Same(t, second, manager.Open("acme/second"))
		}
		time.Sleep(time.Minute)
		assert.Equal(t, 1, manager.Len())
	})
}
