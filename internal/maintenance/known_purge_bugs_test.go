package maintenance_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// checkKeyIsAbsent returns an error with description if the bucket has key.
func (c *cluster) checkKeyIsAbsent(key, description string) error {
	if slices.Contains(c.listKeys(key), key) {
		return fmt.Errorf("%s remains under %s", description, key)
	}
	return nil
}

func TestDelayedUploadDoesNotOutliveAPurgeWithoutAWait(t *testing.T) {
	t.Parallel()
	var violation error
	runOnCluster(t, func(t *testing.T, c *cluster) {
		key := c.Push(project, "topic", noCommit, topicCommit).Pack.Key
		content := c.readBucket()[key]
		c.Push(project, "topic", topicCommit, noCommit)
		require.Empty(t, c.purge(project))
		require.NoError(t, c.store.Put(t.Context(), key, objstore.NewBody(content)))
		c.runSweeps(30 * time.Minute)
		violation = c.checkKeyIsAbsent(key, "the delayed upload")
		c.runSweeps(2 * time.Hour)
		require.Empty(t, c.listPacksWithSecret())
	})
	knownbug.ExpectFailure(t, violation, "the delayed upload remains")
}

func TestSweepsFindADelayedPackOfASettledRepository(t *testing.T) {
	t.Parallel()
	var violation error
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.runSweeps(4 * time.Hour)
		c.assertSettled(project)
		key := c.putEmptyObject(keys.GetPackKey(project, 1, sha256.Sum256(nil)))
		for range 4 {
			time.Sleep(10 * 24 * time.Hour)
			c.runSweeps(time.Hour)
		}
		violation = c.checkKeyIsAbsent(key, "the delayed pack")
		c.RequireCollect(project, namedCollectionPolicy)
		require.NoError(t, c.checkKeyIsAbsent(key, "the delayed pack"))
	})
	knownbug.ExpectFailure(t, violation, "the delayed pack remains")
}
