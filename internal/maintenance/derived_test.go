package maintenance_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

func (c *cluster) putEmptyObject(key string) string {
	require.NoError(c.t, c.store.Put(c.t.Context(), key, objstore.NewBody(nil)))
	return key
}

// Nothing marks a settled repository, as when a paused writer stores the key late.
func TestSweepsDeleteDerivedKeyOfSettledRepositoryAfterGrace(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.RequireCollect(project, zeroGrace)
		foreignKeys := []string{c.putEmptyObject("derived/team/project/reports/1"), c.putEmptyObject("sweeps/0-notes")}
		key := c.putEmptyObject(keys.GetDerivedKey(project, keys.LogCopy, "tail"))
		c.runSweeps(maintenance.DefaultGrace - time.Minute)
		assert.Contains(t, c.listKeys(""), key)
		c.runSweeps(2 * maintenance.DefaultSweepInterval)
		assert.NotContains(t, c.listKeys(""), key)
		assert.Subset(t, c.listKeys(""), foreignKeys)
	})
}

func TestHintStaysUntilObjectsAreDropped(t *testing.T) {
	t.Parallel()
	for name, dropObjects := range map[string]func(c *cluster){
		"prune":  discardTopic,
		"delete": func(c *cluster) { deleteRepository(c, project) },
		"rename": func(c *cluster) { renameRepository(c, project, fork) },
	} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				key := c.putEmptyObject(keys.GetHintKey(project, keys.TipHint))
				c.runSweeps(4 * time.Hour)
				assert.Equal(t, []string{key}, c.listKeys(keys.HintsRoot))
				dropObjects(c)
				c.runSweeps(maintenance.DefaultRetention * 3 / 2)
				assert.Empty(t, c.listKeys(keys.HintsRoot))
			})
		})
	}
}
