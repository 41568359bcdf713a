package maintenance_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

const (
	project reponame.Name = "team/project"
	fork    reponame.Name = "team/fork"
)

var (
	defaultPolicy = maintenance.Policy{Grace: maintenance.DefaultGrace, Retention: maintenance.DefaultRetention}
	zeroGrace     = maintenance.Policy{Retention: maintenance.DefaultRetention, Exhaustive: true}
	purgePolicy   = maintenance.Policy{Exhaustive: true}

	noCommit     = maintenancetest.Commit{}
	baseCommit   = maintenancetest.NewCommit("base")
	topicCommit  = maintenancetest.NewCommit("topic", baseCommit)
	secondCommit = maintenancetest.NewCommit("second", topicCommit)
)

// cluster is a bucket, and an instance that the test uses for setup.
type cluster struct {
	*maintenancetest.Instance
	t     *testing.T
	store objstore.Store
}

// runOnCluster runs test in virtual time, with baseCommit on the main branch of project.
func runOnCluster(t *testing.T, test func(t *testing.T, c *cluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{t: t, store: objstore.NewMemory()}
		c.Instance = c.startInstance()
		c.Push(project, "main", noCommit, baseCommit)
		test(t, c)
	})
}

func (c *cluster) startInstance() *maintenancetest.Instance {
	return maintenancetest.StartInstance(c.t, c.store)
}

func (c *cluster) listKeys(prefix string) []string {
	return maintenancetest.ListKeys(c.t, c.store, prefix)
}

func (c *cluster) requireIntact(name reponame.Name) {
	c.t.Helper()
	maintenancetest.RequireIntact(c.t, c.store, name)
}

// assertSettled asserts that nothing marks work, and that packs/ holds only the live packs of names.
func (c *cluster) assertSettled(names ...reponame.Name) {
	c.t.Helper()
	assert.Empty(c.t, c.listKeys(keys.UploadsRoot))
	assert.Empty(c.t, c.listKeys(keys.DueRoot))
	var liveKeys []string
	for _, name := range names {
		c.requireIntact(name)
		for _, pack := range c.Sync(name).Packs {
			liveKeys = append(liveKeys, pack.Key)
		}
	}
	assert.Subset(c.t, liveKeys, c.listKeys(keys.PacksRoot))
}

// runSweeps lets a new instance sweep with default settings for duration.
func (c *cluster) runSweeps(duration time.Duration) *maintenancetest.Instance {
	sweeper := c.startInstance()
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(maintenance.DefaultSweepInterval) {
		assert.NoError(c.t, sweeper.Sweep(c.t.Context(), defaultPolicy, maintenance.DefaultSweepInterval))
	}
	assert.Zero(c.t, sweeper.GetStats().FailureCount)
	return sweeper
}

// task is a call that runs in the background.
type task struct {
	done   chan struct{}
	cancel context.CancelFunc
}

func startTask(t *testing.T, run func(ctx context.Context)) task {
	ctx, cancel := context.WithCancel(t.Context())
	started := task{done: make(chan struct{}), cancel: cancel}
	go func() {
		defer close(started.done)
		run(ctx)
	}()
	return started
}

// interleaving describes two concurrent actors.
type interleaving struct {
	prepare func(c *cluster)
	// runPaused runs on an instance that stops at one of its store requests.
	runPaused func(ctx context.Context, c *cluster, paused *maintenancetest.Instance)
	// runMeanwhile runs to completion while that instance is stopped.
	runMeanwhile func(c *cluster)
	// crashes ends the stopped instance instead of resuming it.
	crashes bool
	check   func(t *testing.T, c *cluster)
}

// runAtEveryPause runs the interleaving once for each store request of runPaused.
func (i interleaving) runAtEveryPause(t *testing.T) {
	t.Parallel()
	for requestCount, isReached := 0, true; isReached; requestCount++ {
		isReached = false
		t.Run(fmt.Sprint("after request ", requestCount), func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) { isReached = i.runOnce(t, c, requestCount) })
		})
	}
}

func (i interleaving) runOnce(t *testing.T, c *cluster, requestCount int) (isReached bool) {
	if i.prepare != nil {
		i.prepare(c)
	}
	paused := c.startInstance()
	pause := paused.PauseAfterRequests(requestCount)
	running := startTask(t, func(ctx context.Context) { i.runPaused(ctx, c, paused) })
	select {
	case <-pause.Reached:
		isReached = true
	case <-running.done:
	}
	if i.crashes {
		running.cancel()
		paused.Stop()
	}
	i.runMeanwhile(c)
	pause.Resume()
	<-running.done
	i.check(t, c)
	return isReached
}
