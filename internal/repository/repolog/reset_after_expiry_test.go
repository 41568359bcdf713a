package repolog

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commitpolicy"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logwriter"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestPushWhoseExpiredUploadARepairMayHaveAppliedIsNotRejected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 1)
		other, update := openLog(t, memory, Options{Strategy: logwriter.Group}), newBranchUpdate("slow", object.ID{}, newID("slow"))
		var uploadCount atomic.Int32
		author, _ := openRecordedLog(t, objstore.Intercept(memory, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind != objstore.KindPut || !strings.HasPrefix(request.Key, keys.UploadsRoot) {
				return send(ctx)
			}
			switch uploadCount.Add(1) {
			case 1:
				createBranches(t, other, 2, 1+commitpolicy.WindowLength)
			case 2: // The state of the Reset has the push, as if a rebuilt slot had accepted the first upload.
				result, err := submitPush(ctx, other, update)
				require.NoError(t, err)
				reset := (&repostate.Reset{State: result.State.NewCheckpoint(0)}).NewRecord("repair", repostate.Stamp{WriterID: 2})
				require.NoError(t, memory.Create(ctx, keys.GetSlotKey(testRepository, reset.Slot), reset.Encode()))
			}
			return send(ctx)
		}))
		result, err := submitPush(t.Context(), author, update)
		require.ErrorIs(t, err, ErrOutcomeUnknown, "verdict %v", result.Verdict)
	})
}
