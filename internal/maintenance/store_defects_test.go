package maintenance_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// emptyFirstPageStore starts each listing of a sweep with an empty page, as a versioned bucket with delete markers may.
type emptyFirstPageStore struct{ objstore.Store }

func (s emptyFirstPageStore) List(ctx context.Context, query objstore.ListQuery) (objstore.ListPage, error) {
	const pageToken = "after-delete-markers"
	if query.PageToken == "" && (query.Prefix == keys.DueRoot || query.Prefix == keys.UploadsRoot) {
		return objstore.ListPage{NextPageToken: pageToken}, nil
	} else if query.PageToken == pageToken {
		query.PageToken = ""
	}
	return s.Store.List(ctx, query)
}

func TestSweepContinuesAfterAnEmptyPage(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		sweeper := maintenancetest.StartInstance(t, emptyFirstPageStore{c.store})
		for range 3 {
			time.Sleep(2 * time.Hour)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			require.NoError(t, sweeper.Sweep(ctx, defaultPolicy, maintenance.DefaultSweepInterval))
			cancel()
		}
		c.assertSettled(project)
	})
}

func TestCollectionOfActiveRepositoriesSkipsItsOwnMarkers(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		names := createRepositories(c, 20)
		for _, name := range names {
			deleteRepository(c, name)
		}
		require.NoError(t, c.RecordPeriods(t.Context(), maintenance.Policy{Grace: time.Hour, Retention: 7 * 24 * time.Hour}))
		collector := maintenancetest.StartInstance(t, limitPageSize{c.store})
		for range 2 {
			time.Sleep(time.Minute)
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Hour)
			var visitCount atomic.Int64
			_, err := collector.CollectActive(ctx, maintenance.Policy{UsesDefaultRetention: true}, maintenance.Observer{OnReport: func(maintenance.Report, error) {
				visitCount.Add(1)
				time.Sleep(time.Minute)
			}})
			cancel()
			require.NoError(t, err)
			assert.LessOrEqual(t, visitCount.Load(), int64(2*(len(names)+1)))
		}
	})
}

// A versioned MinIO bucket lists a directory that holds only delete markers.
func TestEmptyLFSPrefixNeedsNoRecovery(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		deleteRepository(c, project)
		slot := c.Submit(project, repostate.Operation{Fence: &repostate.Fence{}}).Slot
		c.Push(project, "main", noCommit, baseCommit)
		versioned := objstore.Intercept(c.store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			response, err := send(ctx)
			if request.Kind == objstore.KindList && request.Key == keys.GetPrefix(keys.LFSRoot, project) {
				response.Page.Directories = append(response.Page.Directories, keys.GetLFSPrefix(project, slot))
			}
			return response, err
		})
		maintenancetest.StartInstance(t, versioned).RequireCollect(project, namedCollectionPolicy)
	})
}

func TestCollectionThatIsPausedAcrossAnErasureNeedsNoRecovery(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		renameRepository(c, project, renamed)
		paused := c.startInstance()
		pause := paused.PauseBefore(func(request objstore.Request) bool { return strings.Contains(request.Key, string(renamed)) })
		var collectErr error
		collection := startTask(t, func(ctx context.Context) { _, collectErr = paused.TryCollect(ctx, project, namedCollectionPolicy) })
		<-pause.Reached
		deleteRepository(c, renamed)
		require.Empty(t, c.purge(renamed))
		require.NoError(t, c.EraseLog(t.Context(), renamed))
		pause.Resume()
		<-collection.done
		assert.NoError(t, collectErr)
	})
}
