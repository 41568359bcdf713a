package backup_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/capture"
	"github.com/veltrane/packlog/internal/objstore"
)

// overwritingStore ignores the condition of a Create, as Ceph does in a versioned bucket.
type overwritingStore struct{ objstore.Store }

func (s overwritingStore) Create(ctx context.Context, key string, data []byte) error {
	return s.Put(ctx, key, objstore.NewBody(data))
}

func TestBackupStoreWithoutPutIfAbsentGetsNoSnapshot(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.pushBranch(project, "main")
		_, err := capture.Create(t.Context(), f.source, overwritingStore{f.backup}, newCaptureOptions())
		require.ErrorIs(t, err, objstore.ErrUnsuitable)
		_, err = archive.Open(f.backup).ReadSnapshot(t.Context(), 0)
		require.ErrorIs(t, err, archive.ErrNoSnapshot)
	})
}
