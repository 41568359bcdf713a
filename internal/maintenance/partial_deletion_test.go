package maintenance_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// partialDeletionStore fails the deletion of each key under failingPrefix, and deletes the other keys of the call.
type partialDeletionStore struct {
	objstore.Store
	failingPrefix string
}

var errPartialDeletion = errors.New("the store has deleted only some keys")

func (s partialDeletionStore) Delete(ctx context.Context, storeKeys ...string) error {
	deletedKeys := slices.DeleteFunc(slices.Clone(storeKeys), func(key string) bool { return strings.HasPrefix(key, s.failingPrefix) })
	if err := s.Store.Delete(ctx, deletedKeys...); err != nil || len(deletedKeys) == len(storeKeys) {
		return err
	}
	return errPartialDeletion
}

// The second collection needs no fence, so it stores no upload of its own.
func TestSweepsFindAPackThatCollectionsFailedToDelete(t *testing.T) {
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.RequireCollect(project, zeroGrace)
		pushBranches(c, 2)
		for range 2 {
			collector := maintenancetest.StartInstance(t, partialDeletionStore{c.store, keys.PacksRoot})
			_, err := collector.TryCollect(t.Context(), project, zeroGrace)
			require.ErrorIs(t, err, errPartialDeletion)
		}
		c.runSweeps(6 * time.Hour)
		c.assertSettled(project)
	})
}
