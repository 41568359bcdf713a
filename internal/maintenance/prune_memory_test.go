package maintenance_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// newSmallMaintainer returns a Maintainer on instance whose packs hold at most 7 objects.
func newSmallMaintainer(t *testing.T, instance *maintenancetest.Instance) *maintenance.Maintainer {
	maintainer := maintenance.New(maintenance.Options{Store: instance.Recorder, OpenRepository: instance.Open, MemoryLimit: 8 << 10, ThreadCount: 1})
	t.Cleanup(maintainer.Close)
	return maintainer
}

func TestPurgeKeepsMoreObjectsThanOnePackHolds(t *testing.T) {
	t.Parallel()
	purge := func(ctx context.Context, c *cluster, instance *maintenancetest.Instance) error {
		_, err := newSmallMaintainer(c.t, instance).Purge(ctx, project, nil, maintenance.Observer{})
		return err
	}
	for _, crashes := range []bool{false, true} {
		t.Run(fmt.Sprint("crashes=", crashes), interleaving{
			prepare: func(c *cluster) {
				pushBranches(c, 5)
				discardTopic(c)
				require.Equal(c.t, 1, c.RequireCollect(project, zeroGrace).Live.KeyCount)
			},
			runPaused:    func(ctx context.Context, c *cluster, paused *maintenancetest.Instance) { _ = purge(ctx, c, paused) },
			crashes:      crashes,
			runMeanwhile: func(c *cluster) { require.NoError(c.t, purge(c.t.Context(), c, c.startInstance())) },
			check: func(t *testing.T, c *cluster) {
				assert.Empty(t, c.listPacksWithSecret())
				assert.Equal(t, 18, maintenancetest.RequireIntact(t, c.store, project).ReachableObjectCount)
			},
		}.runAtEveryPause)
	}
}

func TestPruningsAboveTheMemoryLimitRunOneAtATime(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		for _, name := range createRepositories(c, 4) {
			c.Push(name, "topic", noCommit, topicCommit)
			c.Push(name, "topic", topicCommit, noCommit)
		}
		var mutex sync.Mutex
		var steps string
		_, err := newSmallMaintainer(t, c.startInstance()).CollectActive(t.Context(), maintenance.Policy{}, maintenance.Observer{
			OnProgress: func(_ reponame.Name, message string) {
				mutex.Lock()
				defer mutex.Unlock()
				if step, _, _ := strings.Cut(message, " "); step == "searching" || step == "retiring" {
					steps += step + " "
				}
			},
		})
		require.NoError(t, err)
		assert.Equal(t, strings.Repeat("searching retiring ", 4), steps)
	})
}

func TestFailingPruningKeepsOneDueMarker(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		discardTopic(c)
		c.RequireCollect(project, zeroGrace)
		time.Sleep(2 * maintenance.DefaultRetention)
		sweeper := maintenancetest.StartInstance(t, objstore.Intercept(c.store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindGet && strings.HasPrefix(request.Key, keys.PacksRoot) {
				return objstore.Response{}, errors.New("injected failure")
			}
			return send(ctx)
		}))
		for range 4 {
			require.NoError(t, sweeper.Sweep(t.Context(), defaultPolicy, time.Hour))
			time.Sleep(time.Hour)
		}
		assert.EqualValues(t, 4, sweeper.GetStats().FailureCount)
		assert.Len(t, c.listKeys(keys.DueRoot), 1)
		c.runSweeps(3 * time.Hour)
		assert.Empty(t, c.listPacksWithSecret())
	})
}
