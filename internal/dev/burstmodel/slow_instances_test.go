package burstmodel

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// unevenCluster is a cluster whose nodes can each have a multiple of the usual store latency.
type unevenCluster struct {
	*cluster
	// extraRoundTrips is parallel to nodes.
	extraRoundTrips []atomic.Int64
	// wonSlotCounts is parallel to nodes, and lastWriter is an index of nodes.
	wonSlotCounts []atomic.Int64
	lastWriter    atomic.Int64
	pushCount     int
}

func newUnevenCluster(t *testing.T, nodeCount int) *unevenCluster {
	c := &unevenCluster{cluster: newCluster(t, 0), extraRoundTrips: make([]atomic.Int64, nodeCount), wonSlotCounts: make([]atomic.Int64, nodeCount)}
	for index := range nodeCount {
		store := objstore.Intercept(c.store.connectNode(index), func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
			delay := time.Duration(c.extraRoundTrips[index].Load()) * roundTrip / 2
			ctxtime.Sleep(ctx, delay)
			defer ctxtime.Sleep(ctx, delay)
			return send(ctx)
		})
		created, err := node.New(store, node.Options{Compaction: true, Logs: repolog.Options{
			RandomSeed: new(deriveSeed("node", index)),
			OnSlotWon: func(reponame.Name, *repostate.SlotRecord, *repostate.State) {
				c.wonSlotCounts[index].Add(1)
				c.lastWriter.Store(int64(index))
			},
		}})
		require.NoError(t, err)
		t.Cleanup(created.Close)
		c.nodes = append(c.nodes, created)
	}
	return c
}

// startPushes sends a push in each interval to the nodes in turn, until stop.
func (c *unevenCluster) startPushes(interval time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var pushes sync.WaitGroup
	pushes.Go(func() {
		for ; ctxtime.Sleep(ctx, interval); c.pushCount++ {
			agent, receiver := c.repository.NewAgent(1, fmt.Sprint("agent-", c.pushCount)), c.nodes[c.pushCount%len(c.nodes)]
			push, err := agent.CreateCommit(c.repository.GetHeadVersion())
			assert.NoError(c.t, err)
			pushes.Go(func() { c.sendPush(receiver, push.GetRequest(agent.GetBranch(), object.ID{})) })
		}
	})
	return func() {
		cancel()
		pushes.Wait()
	}
}

func (c *unevenCluster) listSlowNodes() (indexes []int) {
	for index, checked := range c.nodes {
		if checked.Logs.CheckSlowness() {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func TestSlowCombinerLosesItsRoleAndItsMergesUntilItRecovers(t *testing.T) {
	t.Parallel()
	for _, latencyRatio := range []int64{4, 10} {
		t.Run(fmt.Sprint(latencyRatio), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newUnevenCluster(t, 3)
				stopPushes := c.startPushes(40 * time.Millisecond)
				time.Sleep(time.Second)
				slowIndex := int(c.lastWriter.Load())
				c.extraRoundTrips[slowIndex].Store(latencyRatio - 1)
				time.Sleep(4 * time.Second)
				assert.Equal(t, []int{slowIndex}, c.listSlowNodes())
				time.Sleep(3 * time.Second) // Its earlier pushes are decided.
				getWork := func() [2]int64 {
					stats := c.nodes[slowIndex].Maintainer.GetStats()
					return [2]int64{c.wonSlotCounts[slowIndex].Load(), stats.WrittenBytes}
				}
				earlierWork := getWork()

				time.Sleep(5 * time.Second)

				assert.Equal(t, earlierWork, getWork())
				stopPushes()
				time.Sleep(time.Second)
				assert.Less(t, len((&agedCluster{cluster: c.cluster}).readState().Packs), 50, "others have run the merges")
				time.Sleep(time.Minute)
				assert.Equal(t, []int{slowIndex}, c.listSlowNodes(), "without traffic")
				c.extraRoundTrips[slowIndex].Store(0)
				for range 10 {
					time.Sleep(500 * time.Millisecond)
					c.listSlowNodes()
				}
				assert.Empty(t, c.listSlowNodes(), "after its recovery")
			})
		})
	}
}

func TestNoInstanceIsSlowWhileTheLatencyOfTheWholeStoreChanges(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newUnevenCluster(t, 5)
		defer c.startPushes(125 * time.Millisecond)()
		for _, extraRoundTrips := range []int64{0, 9, 0, 29, 0} {
			for index := range c.nodes {
				c.extraRoundTrips[index].Store(extraRoundTrips)
			}
			for range 25 {
				time.Sleep(200 * time.Millisecond)
				assert.Empty(t, c.listSlowNodes())
			}
		}
	})
}
