package recovery_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/recovery"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

func TestRecoveryKeepsEverythingThatARandomCopyWithAttachmentsCanRestore(t *testing.T) {
	actions := append(slices.Compact(slices.Clone(lifecycleActions)), "attach", "attach", "attach", "fork", "rename")
	recoverRandomCopies(t, listSeeds(30), actions, (*recoveredCopy).reportThenDiscard)
}

func TestRecoveryUndoesThePushOfACorruptAttachment(t *testing.T) {
	runWithFixture(t, "copy", func(t *testing.T, f *fixture) {
		commits := f.PushAttachments(web, "topic")
		key := slices.Max(f.ListAttachmentKeys(web))
		f.Stop()
		content := slices.Clone(f.readBucket()[key])
		content[len(content)/2] ^= 1
		require.NoError(t, f.store.Put(t.Context(), key, objstore.NewBody(content)))

		reports := maintenancetest.RequireRecover(t, f.store, recovery.Options{})
		require.Len(t, reports, 1)
		require.Equal(t, []string{key}, reports[0].MissingKeys)
		require.Equal(t, len(commits)-1, maintenancetest.RequireIntact(t, f.store, web).RefCount)
	})
}

// pushAttachments pushes enough branches for a pack merge, which leaves their blobs in the uploads.
func (h *randomHistory) pushAttachments(name reponame.Name, step int) {
	for index := range repository.MergeFanIn {
		h.pushRecordedBranch(name, fmt.Sprint("step-", step, "-", index))
	}
	h.recordStep(step)
	require.NoError(h.t, h.TryMergeWithAttachments(h.t.Context(), name))
}
