package burstmodel

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/bench/repogen"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/layers"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// purgeVersions replaces the last count values of the default branch with a new commit, and prunes them at once.
// It returns the oldest of them.
func (c *agedCluster) purgeVersions(count int) object.ID {
	purged, push := c.getVersion(count-1).ID, c.createCommit(c.getVersion(count))
	c.sendPush(c.newNode(c.memory, false), push.GetRequest(repostate.DefaultHead, c.getVersion(0).ID))
	c.versions = append(c.versions[:len(c.versions)-count], push.Version)
	c.collect(maintenance.Policy{Exhaustive: true})
	return purged
}

// requireNoCopy searches the bytes of all packs and hints for id, which the index of a copy would hold.
func (c *agedCluster) requireNoCopy(id object.ID) {
	for _, prefix := range []string{keys.PacksRoot, keys.HintsRoot} {
		for info, err := range objstore.ListAll(c.t.Context(), c.memory, objstore.ListQuery{Prefix: prefix}) {
			require.NoError(c.t, err)
			content, err := c.memory.Get(c.t.Context(), info.Key, objstore.Range{})
			require.NoError(c.t, err)
			require.False(c.t, bytes.Contains(content, id.Bytes()), "%s holds %s", info.Key, id)
		}
	}
	assert.NotContains(c.t, c.readState().ListFormerHeads(), id)
}

func TestPurgeRemovesTheCopiesInTheSnapshot(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newAgedCluster(t, 2*layers.RefreshInterval)
		require.NotEmpty(t, c.readState().HeadHistory.ListLayerPacks())
		c.requireNoCopy(c.purgeVersions(3))
	})
}

func TestRefreshThatIsPausedDuringAPurgeStoresNothing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, resume := newAgedCluster(t, 0), make(chan struct{})
		var wasPaused atomic.Bool
		c.advanceHead(c.newNode(objstore.Intercept(c.memory, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindPut && strings.HasPrefix(request.Key, keys.PacksRoot) {
				wasPaused.Store(true)
				<-resume
			}
			return send(ctx)
		}), true), layers.RefreshInterval)
		resumeWriter := sync.OnceFunc(func() { close(resume) })
		defer resumeWriter()
		require.True(t, wasPaused.Load())

		purged := c.purgeVersions(3)
		time.Sleep(time.Minute)
		resumeWriter()
		time.Sleep(time.Minute)

		c.requireNoCopy(purged)
	})
}

func TestRefreshIsTakenOverAfterACrashAtEachWrite(t *testing.T) {
	t.Parallel()
	for writeCount := range int64(9) {
		t.Run(fmt.Sprint(writeCount), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newAgedCluster(t, layers.RefreshInterval-1)
				var sentCount atomic.Int64
				const pushWriteCount = 2
				crashing := c.newNode(objstore.Intercept(c.memory, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
					isStep := strings.Contains(request.Key, "/slots/") || !strings.HasPrefix(request.Key, keys.LogRoot) && !strings.HasPrefix(request.Key, keys.DerivedRoot)
					if request.Kind != objstore.KindGet && request.Kind != objstore.KindList && isStep && sentCount.Add(1) > pushWriteCount+writeCount {
						<-ctx.Done()
						return objstore.Response{}, ctx.Err()
					}
					return send(ctx)
				}), true)
				c.advanceHead(crashing, 1)
				crashing.Close()

				time.Sleep(repostate.LayerClaimLifetime)
				c.advanceHead(c.newNode(c.memory, true), layers.RefreshInterval)

				c.requireCompleteSnapshot()
			})
		})
	}
}

func TestColdPushToANewRepositoryReadsItsPackBesideTheLog(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		shape, err := repogen.GetShape("tiny")
		require.NoError(t, err)
		c := &cluster{t: t, memory: objstore.NewMemory()}
		c.repository, err = repogen.Generate(shape, 1)
		require.NoError(t, err)
		c.sendPush(c.newNode(c.memory, true), c.repository.GetImportRequest())
		time.Sleep(time.Second)
		push, err := c.repository.NewAgent(1, "agent").CreateCommit(c.repository.GetHeadVersion())
		require.NoError(t, err)

		validation := c.sendPush(c.newNode(storetest.NewRecorder(c.memory, roundTrip), false), push.GetRequest("refs/heads/new", object.ID{}))

		assert.Less(t, validation, 2*roundTrip)
	})
}
