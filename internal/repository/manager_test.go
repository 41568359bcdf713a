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
		assert.Nil(t, manager.rotationTimer)
	})
}

func TestMemoryLimitEvictsAllButTheRecentlyUsed(t *testing.T) {
	manager := newTestManager(t, Options{MemoryLimit: 100 * bytesPerRepository})
	busy := manager.Open("acme/busy")
	for index := range 1000 {
		manager.Open(reponame.Name(fmt.Sprint("acme/", index)))
		assert.Same(t, busy, manager.Open("acme/busy"))
	}
	assert.LessOrEqual(t, manager.Len(), 100+2*sizeCheckInterval)
}
