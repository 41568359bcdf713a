package burstmodel

import (
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/replay"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
)

// maxRoundDuration is the longest round of parallel requests, with the delay of the tail's read, in round trips.
const maxRoundDuration = 1.75

func TestBurstAmongClonesPaysPerSlot(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const nodeCount, pushCount = 30, 400
		c := newCluster(t, nodeCount)
		results := c.runLoad(load{agentCount: pushCount, pushCount: pushCount, pushWindow: time.Second, cloneCount: 100, cloneWindow: 2 * time.Second})
		assert.Less(t, results.getPercentile("advertisement", 75), maxRoundDuration)
		assert.Less(t, results.getPercentile("validation", 99), maxRoundDuration)
		if !replay.HasRandomScheduler { // Otherwise each run has other latencies.
			assert.Less(t, results.getPercentile("validation", 100), maxRoundDuration)
		}
		// One merge reads each upload. Each node reads only merged packs.
		assert.Less(t, c.store.sumTraffic("get uploads/").requestCount, pushCount+30*nodeCount)
	})
}

// pushWithoutMerges leaves pushCount live uploads, as after a crash of the owners of their merges.
func (c *cluster) pushWithoutMerges(pushCount int) {
	c.nodes = append(c.nodes[:0], c.newNode(c.memory, false))
	c.runLoad(load{agentCount: pushCount, pushCount: pushCount, pushWindow: time.Second})
	c.nodes[0] = c.newNode(c.store.connectNode(0), true)
}

func TestShallowCloneReadsNoUploadAndAwaitsNoMerge(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 0)
		c.pushWithoutMerges(200)
		startedAt := time.Now()
		c.clone(newRandom(), true)
		assert.Zero(t, c.store.sumTraffic("get uploads/").requestCount)
		assert.Less(t, time.Since(startedAt), 6*maxLatency)
	})
}

func TestFullCloneStopsWaitingForAnOverdueMerge(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 0)
		c.pushWithoutMerges(50)
		measureClone := func() time.Duration {
			startedAt := time.Now()
			c.clone(newRandom(), false)
			return time.Since(startedAt)
		}
		assert.InDelta(t, 3*time.Second, measureClone(), float64(time.Second))
		assert.Equal(t, 50, c.store.sumTraffic("get uploads/").requestCount)
		assert.Less(t, measureClone(), 4*maxLatency, "the same node")
		c.nodes[0] = c.newNode(c.store.connectNode(0), true)
		assert.Less(t, measureClone(), time.Second, "a cold node, once the log is quiet")
	})
}

func TestPushesStoreChangeListsAndMergesKeepThem(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const pushCount = 12
		c := newCluster(t, 0)
		c.pushWithoutMerges(pushCount)
		reader, repo := c.pickNode(newRandom())
		readChangeLists := func() (all odb.ChangeLists, packCount int) {
			state, err := repo.SyncExisting(t.Context())
			require.NoError(t, err)
			all, objects := odb.ChangeLists{}, repo.OpenObjects(state)
			for _, pack := range state.Packs[1:] {
				entries, err := objects.ReadEntries(t.Context(), pack)
				require.NoError(t, err)
				lists, err := objects.ReadChangeLists(t.Context(), pack, entries)
				require.NoError(t, err)
				for commit, changes := range lists {
					all[commit] = slices.SortedFunc(slices.Values(changes), object.ID.Compare)
				}
			}
			return all, len(state.Packs) - 1
		}
		pushed, _ := readChangeLists()
		require.Len(t, pushed, pushCount)

		require.NoError(t, reader.Maintainer.Compact(t.Context(), repositoryName))

		merged, packCount := readChangeLists()
		assert.Less(t, packCount, pushCount/2)
		assert.Equal(t, pushed, merged)
	})
}

func TestFullSizeLoads(t *testing.T) {
	t.Parallel()
	if os.Getenv("TEST_LONG") == "" {
		t.Skip("set TEST_LONG=1 to run it")
	}
	for name, test := range map[string]struct {
		load
		nodeCount, maxGetCount int
		maxPushP90             float64
	}{
		"burst":     {load{300, 300, 2 * time.Second, 2000, 10 * time.Second}, 200, 30_000, 7.6},
		"ten times": {load{3000, 3000, 2 * time.Second, 1000, 10 * time.Second}, 100, 50_000, 7.6},
		"sustained": {load{agentCount: 250, pushCount: 2250, pushWindow: 15 * time.Second}, 200, 80_000, 7.5},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, test.nodeCount)
				assert.Less(t, c.runLoad(test.load).getPercentile("push", 90), test.maxPushP90)
				assert.Less(t, c.store.sumTraffic("get").requestCount, test.maxGetCount)
			})
		})
	}
}
