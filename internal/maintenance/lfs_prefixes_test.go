package maintenance_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// The log lacks the registration if a deletion has overwritten its slot. A repair within the grace period restores it.
func TestUnregisteredLargeObjectOfADeletedRepositoryHasAGracePeriod(t *testing.T) {
	runOnCluster(t, func(t *testing.T, c *cluster) {
		key := keys.GetLFSPrefix(project, 1) + strings.Repeat("a", 64)
		require.NoError(t, c.store.Put(t.Context(), key, objstore.NewBody([]byte("content"))))
		deleteRepository(c, project)

		report := c.RequireCollect(project, maintenance.Policy{UsesDefaultGrace: true, UsesDefaultRetention: true, Exhaustive: true})
		c.runSweeps(maintenance.DefaultGrace - time.Minute)

		require.Positive(t, report.Deferred.KeyCount)
		require.Equal(t, []string{key}, c.listKeys(keys.LFSRoot))
		c.runSweeps(2 * maintenance.DefaultGrace)
		require.Empty(t, c.listKeys(keys.LFSRoot))
	})
}
