package maintenance_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

func TestSweepCollectsAbandonedUploadsInEveryShard(t *testing.T) {
	t.Parallel()
	for shard := range keys.UploadShardCount {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			name := createRepositories(c, 1)[0]
			c.runSweeps(6 * time.Hour)
			require.Empty(t, c.listKeys(keys.UploadsRoot))

			key := keys.Upload{Shard: shard, Base: 1, Expiry: 17, HasPack: true}.GetKeyWithManifest(name, make([]byte, 200))
			require.NoError(t, c.store.Put(t.Context(), key, objstore.NewBody([]byte("stored by a paused pusher"))))
			c.runSweeps(6 * time.Hour)
			assert.Empty(t, c.listKeys(keys.UploadsRoot))
			c.requireIntact(name)
		})
	}
}
