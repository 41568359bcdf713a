package maintenance_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

func TestDefaultNeverShortensTheRetentionOfAServer(t *testing.T) {
	t.Parallel()
	const serverRetention = 90 * 24 * time.Hour
	unsetPolicy := maintenance.Policy{UsesDefaultGrace: true, UsesDefaultRetention: true}
	for name, collect := range map[string]func(c *cluster) error{
		"one repository": func(c *cluster) error {
			_, err := c.TryCollect(c.t.Context(), project, unsetPolicy)
			return err
		},
		"active repositories": func(c *cluster) error {
			_, err := c.CollectActive(c.t.Context(), unsetPolicy, maintenance.Observer{})
			return err
		},
		"sweep": func(c *cluster) error { return c.Sweep(c.t.Context(), unsetPolicy, maintenance.DefaultSweepInterval) },
	} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				discardTopic(c)
				c.RequireCollect(project, zeroGrace) // Its marker is due after the default retention.
				for _, retention := range []time.Duration{serverRetention, serverRetention / 3} {
					require.NoError(t, c.RecordPeriods(t.Context(), maintenance.Policy{Retention: retention}))
				}
				time.Sleep(serverRetention - time.Hour)
				require.NoError(t, collect(c))
				assert.True(t, c.HasObject(project, topicCommit.ID))
				time.Sleep(serverRetention)
				require.NoError(t, collect(c))
				assert.False(t, c.HasObject(project, topicCommit.ID))
			})
		})
	}
}

// emptyPeriodsListing omits every key under periods/, as MinIO does at its limit of open files.
type emptyPeriodsListing struct{ objstore.Store }

func (emptyPeriodsListing) GetProfile() objstore.Profile { return objstore.PatchedMinIOProfile }

func (s emptyPeriodsListing) List(ctx context.Context, query objstore.ListQuery) (objstore.ListPage, error) {
	if query.Prefix == keys.PeriodsRoot {
		return objstore.ListPage{}, nil
	}
	return s.Store.List(ctx, query)
}

func TestEmptyListingDoesNotShortenTheRetention(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		collector, unsetPolicy := maintenancetest.StartInstance(t, emptyPeriodsListing{c.store}), maintenance.Policy{UsesDefaultRetention: true}
		collector.RequireCollect(project, unsetPolicy)
		require.NoError(t, c.RecordPeriods(t.Context(), maintenance.Policy{Retention: 2 * maintenance.DefaultRetention}))
		_, err := collector.TryCollect(t.Context(), project, unsetPolicy)
		assert.ErrorIs(t, err, objstore.ErrUnavailable)
	})
}
