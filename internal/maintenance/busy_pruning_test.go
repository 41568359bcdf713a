package maintenance_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack/packtest"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// startBesideSquashMerges returns an instance before each of whose prunings 10 packs of contentSize arrive. Like those of a squash merge from a fork, no ref reaches their objects.
func (c *cluster) startBesideSquashMerges(contentSize int) *maintenancetest.Instance {
	return c.startBesideUnreachablePushes(contentSize, func(content []byte) []byte { return maintenancetest.NewCommit(string(content), baseCommit).Pack })
}

// startBesideUnreachablePushes is startBesideSquashMerges for the packs that buildPack returns.
func (c *cluster) startBesideUnreachablePushes(contentSize int, buildPack func(content []byte) []byte) *maintenancetest.Instance {
	discardTopic(c)
	time.Sleep(2 * maintenance.DefaultRetention)
	agent, pushCount := c.startCompactingInstances(1)[0], 0
	content, random := make([]byte, contentSize), rand.NewChaCha8([32]byte{})
	pushUnreachableObjects := func() {
		for range 10 {
			pushCount++
			_, _ = random.Read(content)
			agent.Push(project, fmt.Sprint("agent-", pushCount), noCommit, maintenancetest.Commit{ID: baseCommit.ID, Pack: buildPack(content)})
		}
		time.Sleep(5 * time.Second)
	}
	pushUnreachableObjects()
	permit := make(chan struct{}, 1)
	return maintenancetest.StartInstance(c.t, objstore.Intercept(c.store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if request.Kind == objstore.KindPut && strings.HasPrefix(request.Key, keys.PurgesRoot) {
			permit <- struct{}{}
			pushUnreachableObjects()
			<-permit
		}
		return send(ctx)
	}))
}

func TestPruningEndsWhileEveryNewPackHasUnreachableObjects(t *testing.T) {
	t.Parallel()
	runPurge := func(request purge.Request) func(*testing.T, *maintenancetest.Instance) {
		return func(t *testing.T, instance *maintenancetest.Instance) {
			_, err := instance.PurgeStore(t.Context(), project, request, maintenance.Observer{})
			require.NoError(t, err)
		}
	}
	for name, prune := range map[string]func(*testing.T, *maintenancetest.Instance){
		"sweep": func(_ *testing.T, instance *maintenancetest.Instance) {
			instance.RequireCollect(project, defaultPolicy)
		},
		"gc": func(_ *testing.T, instance *maintenancetest.Instance) {
			instance.RequireCollect(project, namedCollectionPolicy)
		},
		"all unreachable": runPurge(purge.Request{}),
		"one object":      runPurge(purge.Request{ObjectIDs: []object.ID{topicCommit.BlobID}, KeepsOtherObjects: true}),
	} {
		for _, contentSize := range []int{16, 2 << 10} {
			t.Run(fmt.Sprintf("%s beside %d bytes", name, contentSize), func(t *testing.T) {
				runOnCluster(t, func(t *testing.T, c *cluster) {
					prune(t, c.startBesideSquashMerges(contentSize))

					assert.False(t, c.HasObject(project, topicCommit.BlobID))
					c.requireIntact(project)
				})
			})
		}
	}
}

func TestPurgeOfOneObjectEndsWithItsRemovalWhileEveryNewPackHasAnUnreachableBlob(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		content := make([]byte, repository.SmallPackSize) // No merge of the new packs includes its pack.
		_, _ = rand.NewChaCha8([32]byte{1}).Read(content)
		leak := maintenancetest.NewCommit(string(content), baseCommit)
		c.Push(project, "leak", noCommit, leak)
		c.Push(project, "leak", leak, noCommit)
		instance := c.startBesideUnreachablePushes(16, func(content []byte) []byte {
			var builder packtest.Builder
			builder.AddObject(object.TypeBlob, content)
			return builder.BuildPack()
		})
		attemptCount := 0
		observer := maintenance.Observer{OnProgress: func(_ reponame.Name, message string) {
			attemptCount += strings.Count(message, "for unreachable objects")
		}}

		_, err := instance.PurgeStore(t.Context(), project, purge.Request{ObjectIDs: []object.ID{leak.BlobID}, KeepsOtherObjects: true}, observer)

		require.NoError(t, err)
		assert.Equal(t, 1, attemptCount)
		assert.False(t, c.HasObject(project, leak.BlobID))
		assert.False(t, c.HasObject(project, leak.ID))
		c.requireIntact(project)
	})
}
