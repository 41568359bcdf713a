package repository

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repolog"
	"github.com/veltrane/packlog/internal/reponame"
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
