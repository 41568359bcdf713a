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

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// startBesideSquashMerges returns an instance before each of whose prunings 10 packs of contentSize arrive. Like those of a squash merge from a fork, no ref reaches their objects.
func (c *cluster) startBesideSquashMerges(contentSize int) *maintenancetest.Instance {
	discardTopic(c)
	time.Sleep(2 * maintenance.DefaultRetention)
	agent, pushCount := c.startCompactingInstances(1)[0], 0
	content, random := make([]byte, contentSize), rand.NewChaCha8([32]byte{})
	pushUnreachableObjects := func() {
		for range 10 {
			pushCount++
			_, _ = random.Read(content)
			squashed := maintenancetest.NewCommit(string(content), baseCommit)
			agent.Push(project, fmt.Sprint("agent-", pushCount), noCommit, maintenancetest.Commit{ID: baseCommit.ID, Pack: squashed.Pack})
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

func TestPruningEndsWhileEveryTinyPackHasUnreachableObjects(t *testing.T) {
	var violation error
	runOnCluster(t, func(t *testing.T, c *cluster) {
		_, violation = c.startBesideSquashMerges(16).TryCollect(t.Context(), project, namedCollectionPolicy)
	})
	knownbug.ExpectFailure(t, violation, "superseded by a concurrent operation in each of 8 attempts")
}

func TestPruningEndsWhileEveryNewPackHasUnreachableObjects(t *testing.T) {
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
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				prune(t, c.startBesideSquashMerges(2<<10))

				assert.False(t, c.HasObject(project, topicCommit.BlobID))
				c.requireIntact(project)
			})
		})
	}
}
