package verify_test

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// unreadableKeyStore imitates MinIO with empty metadata files: unreadableKeys are
// absent but count toward the size of a page, and an empty page is the last one.
type unreadableKeyStore struct {
	objstore.Store
	unreadableKeys []string
}

func (s unreadableKeyStore) Get(ctx context.Context, key string, byteRange objstore.Range) ([]byte, error) {
	if slices.Contains(s.unreadableKeys, key) {
		return nil, objstore.ErrNotFound
	}
	return s.Store.Get(ctx, key, byteRange)
}

func (unreadableKeyStore) GetProfile() objstore.Profile { return objstore.PatchedMinIOProfile }

func (s unreadableKeyStore) List(ctx context.Context, query objstore.ListQuery) (objstore.ListPage, error) {
	page, err := s.Store.List(ctx, query)
	page.Objects = slices.DeleteFunc(page.Objects, func(info objstore.ObjectInfo) bool { return slices.Contains(s.unreadableKeys, info.Key) })
	if len(page.Objects)+len(page.Directories) == 0 {
		page.NextPageToken = ""
	}
	return page, err
}

func TestUnreadableNewestSlotsHideNoEarlierSlot(t *testing.T) {
	for _, unreadableCount := range []uint64{1, 40} {
		runOnFixture(t, func(t *testing.T, f *fixture) {
			store, lastSlot := unreadableKeyStore{Store: f.store}, f.Sync(project).Slot
			for index := range unreadableCount {
				store.unreadableKeys = append(store.unreadableKeys, keys.GetSlotKey(project, lastSlot+1+index))
				f.writeKey(store.unreadableKeys[index], nil)
			}
			report, err := maintenancetest.StartInstance(t, store).Verify(project)
			require.NoError(t, err)
			assert.Empty(t, report.Problems)
			assert.Equal(t, lastSlot, report.Slot)
			assert.Equal(t, lastSlot, maintenancetest.StartInstance(t, store).Sync(project).Slot)
		})
	}
}
