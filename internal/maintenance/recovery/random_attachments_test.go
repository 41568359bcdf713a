package recovery_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

func TestRecoveryKeepsEverythingThatARandomCopyWithAttachmentsCanRestore(t *testing.T) {
	actions := append(slices.Compact(slices.Clone(lifecycleActions)), "attach", "attach", "attach", "fork", "rename")
	recoverRandomCopies(t, listSeeds(30), actions, (*recoveredCopy).reportThenDiscard)
}

// pushAttachments pushes enough branches for a pack merge, which leaves their blobs in the uploads.
func (h *randomHistory) pushAttachments(name reponame.Name, step int) {
	for index := range repository.MergeFanIn {
		h.pushRecordedBranch(name, fmt.Sprint("step-", step, "-", index))
	}
	h.recordStep(step)
	require.NoError(h.t, h.TryMergeWithAttachments(h.t.Context(), name))
}
