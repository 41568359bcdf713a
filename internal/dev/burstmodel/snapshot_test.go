package burstmodel

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/bench/repogen"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/layers"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

var defaultPolicy = maintenance.Policy{Grace: maintenance.DefaultGrace, Retention: maintenance.DefaultRetention}

// agedCluster is a cluster whose default branch has advanced since the repack.
type agedCluster struct {
	*cluster
	// versions holds the values of the default branch, oldest first.
	versions    []repogen.Version
	commitCount int
}

func newAgedCluster(t *testing.T, commitCount int) *agedCluster {
	c := &agedCluster{cluster: newCluster(t, 0)}
	c.versions = []repogen.Version{c.repository.GetHeadVersion()}
	c.advanceHead(c.newNode(c.memory, true), commitCount)
	return c
}

// newLayeredCluster returns a cluster with two layers, of which the upper one has the default branch's commit.
func newLayeredCluster(t *testing.T) *agedCluster {
	c := newAgedCluster(t, 0)
	for writer := c.newNode(c.memory, true); len(c.readState().HeadHistory.Layers) < 2; {
		require.Less(t, c.commitCount, 200)
		c.advanceHead(writer, layers.RefreshInterval)
	}
	return c
}

func (c *agedCluster) createCommit(parent repogen.Version) repogen.Push {
	c.commitCount++
	push, err := c.repository.NewAgent(1, fmt.Sprint("agent-", c.commitCount)).CreateCommit(parent)
	require.NoError(c.t, err)
	return push
}

func (c *agedCluster) getVersion(age int) repogen.Version { return c.versions[len(c.versions)-1-age] }

// advanceHead waits after each push for the background work of writer.
func (c *agedCluster) advanceHead(writer *node.Node, commitCount int) {
	for range commitCount {
		push := c.createCommit(c.getVersion(0))
		c.sendPush(writer, push.GetRequest(repostate.DefaultHead, c.getVersion(0).ID))
		c.versions = append(c.versions, push.Version)
		time.Sleep(time.Second)
	}
}

func (c *agedCluster) readState() *repostate.State {
	state, err := c.newNode(c.memory, false).Repositories.Open(repositoryName).Log.ReadState(c.t.Context(), repolog.Fresh)
	require.NoError(c.t, err)
	return state
}

func (c *agedCluster) collect(policy maintenance.Policy) {
	_, err := c.newNode(c.memory, false).Maintainer.Collect(c.t.Context(), repositoryName, policy, maintenance.Observer{})
	require.NoError(c.t, err)
}

// countObjectRounds returns the round trips in which an instance that has only the state validates a push on parent.
func (c *agedCluster) countObjectRounds(parent repogen.Version) int {
	receiver, push := c.newNode(storetest.NewRecorder(c.memory, roundTrip), false), c.createCommit(parent)
	_, err := receiver.Repositories.Open(repositoryName).Log.ReadState(c.t.Context(), repolog.Fresh)
	require.NoError(c.t, err)
	return int(c.sendPush(receiver, push.GetRequest(fmt.Sprint("refs/heads/new-", c.commitCount), object.ID{})) / roundTrip)
}

// requireCompleteSnapshot reads the tree of the default branch from its layers and last uploads alone.
func (c *agedCluster) requireCompleteSnapshot() {
	state := *c.readState()
	state.Packs = append(state.HeadHistory.ListLayerPacks(), state.ListHeadUploads()...)
	cache, err := odb.NewCache(c.memory, odb.CacheOptions{})
	require.NoError(c.t, err)
	defer cache.Close()
	objects := cache.OpenView(&state, nil)
	var visitObject object.ReferenceVisitor
	visitObject = func(id object.ID, expectedType object.Type) error {
		if expectedType == object.TypeCommit {
			return nil
		}
		objectType, content, err := objects.ReadObject(c.t.Context(), id)
		require.NoError(c.t, err)
		return object.VisitReferences(state.Format, objectType, content, visitObject)
	}
	require.NoError(c.t, visitObject(state.GetHeadID(), 0))
}

func TestSnapshotFollowsTheDefaultBranch(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newAgedCluster(t, layers.RefreshInterval-1)
		assert.Empty(t, c.readState().HeadHistory.Layers)
		assert.Equal(t, 1, c.countObjectRounds(c.getVersion(0)))
		writer := c.newNode(c.memory, true)
		c.advanceHead(writer, 1)
		assert.Len(t, c.readState().HeadHistory.Layers, 1)
		for range 6 {
			c.advanceHead(writer, 19)
			c.requireCompleteSnapshot()
			assert.LessOrEqual(t, len(c.readState().HeadHistory.Layers), 3)
			assert.Equal(t, 1, c.countObjectRounds(c.getVersion(0)))
			assert.LessOrEqual(t, c.countObjectRounds(c.getVersion(15)), 2)
		}

		c.collect(maintenance.Policy{Exhaustive: true, Retention: time.Hour})
		assert.Empty(t, c.readState().HeadHistory.Layers, "the prefix of the repack's output holds the tree")
	})
}

func TestUnreadableLayerCostsOnlyTime(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(c *agedCluster, key string) error{
		"deleted": func(c *agedCluster, key string) error { return c.memory.Delete(c.t.Context(), key) },
		"truncated": func(c *agedCluster, key string) error {
			return c.memory.Put(c.t.Context(), key, objstore.NewBody([]byte("PACK")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newAgedCluster(t, 20)
				for _, pack := range c.readState().HeadHistory.ListLayerPacks() {
					require.NoError(t, damage(c, pack.Key))
				}
				assert.Greater(t, c.countObjectRounds(c.getVersion(layers.RefreshInterval)), 1)

				c.collect(defaultPolicy)

				c.requireCompleteSnapshot()
				assert.Equal(t, 1, c.countObjectRounds(c.getVersion(0)))
			})
		})
	}
}

func TestReaderReplacesALayerWithADamagedBlock(t *testing.T) {
	t.Parallel()
	for layerIndex := range 2 {
		synctest.Test(t, func(t *testing.T) {
			c := newLayeredCluster(t)
			stack := c.readState().HeadHistory.Layers
			damaged := stack[layerIndex].Packs[0]
			data, err := c.memory.Get(t.Context(), damaged.Key, objstore.Range{})
			require.NoError(t, err)
			data = slices.Clone(data)
			data[damaged.Sections.TreeOffset]++
			require.NoError(t, c.memory.Put(t.Context(), damaged.Key, objstore.NewBody(data)))

			c.countObjectRounds(c.versions[stack[layerIndex].UpdateCount])
			assert.Contains(t, c.readState().HeadHistory.ListLayerPacks(), damaged, "an instance without compaction builds nothing")
			c.nodes = []*node.Node{c.newNode(c.memory, true)}
			c.clone(newRandom(), true)
			time.Sleep(time.Minute)

			assert.NotContains(t, c.readState().HeadHistory.ListLayerPacks(), damaged)
			c.requireCompleteSnapshot()
			assert.Equal(t, 1, c.countObjectRounds(c.getVersion(0)))
		})
	}
}

func TestPushFromACachedBaseAwaitsNoNewerUpload(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newLayeredCluster(t)
		base, receiver := c.getVersion(0), c.newNode(storetest.NewRecorder(c.memory, roundTrip), false)
		c.nodes = []*node.Node{receiver}
		c.clone(newRandom(), true)
		c.advanceHead(c.newNode(c.memory, true), 3)
		_, err := receiver.Repositories.Open(repositoryName).Log.ReadState(t.Context(), repolog.Fresh)
		require.NoError(t, err)

		assert.Less(t, c.sendPush(receiver, c.createCommit(base).GetRequest("refs/heads/new", object.ID{})), roundTrip)
	})
}

func TestColdPushOnASnapshotValidatesDuringItsSync(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newLayeredCluster(t)
		c.advanceHead(c.newNode(c.memory, true), 3)
		for _, age := range []int{0, 3, 5, 3 + layers.RefreshInterval} {
			receiver, startedAt := c.newNode(storetest.NewRecorder(c.memory, roundTrip), false), time.Now()
			_, err := receiver.Repositories.Open(repositoryName).Log.ReadState(t.Context(), repolog.Fresh)
			require.NoError(t, err)
			syncDuration := time.Since(startedAt)

			push := c.createCommit(c.getVersion(age)).GetRequest(fmt.Sprint("refs/heads/new-", age), object.ID{})
			validation := c.sendPush(c.newNode(storetest.NewRecorder(c.memory, roundTrip), false), push)

			assert.LessOrEqual(t, validation/roundTrip, syncDuration/roundTrip, "age %d", age)
		}
	})
}

func TestSnapshotStaysWholeWhileItsLayersAreMerged(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, resumed := newLayeredCluster(t), make(chan struct{})
		writer := c.newNode(objstore.Intercept(c.memory, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindPut && strings.HasPrefix(request.Key, keys.DueRoot) { // The build follows its guard marker.
				<-resumed
			}
			return send(ctx)
		}), true)
		for !c.readState().HeadHistory.Layers[0].IsClaim() {
			require.Less(t, c.commitCount, 300)
			c.advanceHead(writer, layers.RefreshInterval)
		}
		c.advanceHead(writer, layers.RefreshInterval)

		c.requireCompleteSnapshot()
		assert.Equal(t, 1, c.countObjectRounds(c.getVersion(0)))

		close(resumed)
		time.Sleep(time.Second)
		assert.Len(t, c.readState().HeadHistory.Layers[0].Packs, 1)
		c.requireCompleteSnapshot()
	})
}

func TestPushOnAnUnknownHeadSearchesNoHistory(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newAgedCluster(t, layers.RefreshInterval)
		recorder := storetest.NewRecorder(c.memory, roundTrip)
		receiver := c.newNode(recorder, false)
		outdated, err := receiver.Repositories.Open(repositoryName).Log.ReadState(t.Context(), repolog.Fresh)
		require.NoError(t, err)
		c.advanceHead(c.newNode(c.memory, false), 3)
		time.Sleep(time.Minute)

		c.sendPush(receiver, c.createCommit(c.getVersion(0)).GetRequest("refs/heads/new", object.ID{}))

		for _, request := range recorder.GetStats().Requests {
			assert.NotEqual(t, outdated.Packs[0].Key, request.Key)
		}
	})
}

func TestPushFindsTheMergedPackOfItsRefWithoutSearchingHistory(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newAgedCluster(t, layers.RefreshInterval)
		writer, first := c.newNode(c.memory, true), c.createCommit(c.getVersion(0))
		c.sendPush(writer, first.GetRequest("refs/heads/topic", object.ID{}))
		for index := range 40 {
			c.sendPush(writer, c.createCommit(c.getVersion(0)).GetRequest(fmt.Sprint("refs/heads/other-", index), object.ID{}))
			time.Sleep(time.Second)
		}
		recorder := storetest.NewRecorder(c.memory, roundTrip)
		receiver := c.newNode(recorder, false)
		state, err := receiver.Repositories.Open(repositoryName).Log.ReadState(t.Context(), repolog.Fresh)
		require.NoError(t, err)

		validation := c.sendPush(receiver, c.createCommit(first.Version).GetRequest("refs/heads/topic", first.ID))

		assert.Equal(t, roundTrip, validation)
		for _, request := range recorder.GetStats().Requests {
			assert.NotEqual(t, state.Packs[0].Key, request.Key)
		}
	})
}
