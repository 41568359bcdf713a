package repolog

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The follower of a paced log sends no probe beside an upload, which is slow if it is large or the store is overloaded.
func TestSlowUploadIsNotRefusedForAChangeBeforeItsRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, writer := newHistory(t, 1)
		log, _ := openRecordedLog(t, objstore.Intercept(memory, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindPut {
				time.Sleep(5 * time.Second)
			}
			return send(ctx)
		}))
		syncLog(t, log)
		synctest.Wait()
		log.position.slotInterval = testLatency
		time.Sleep(time.Millisecond)

		creation, deletion := newBranchUpdate("lock", object.ID{}, newID(1)), newBranchUpdate("lock", newID(1), object.ID{})
		submitUpdate := func(log *Log, update repostate.RefUpdate) {
			operation := repostate.Operation{Pack: &repostate.Pack{Size: 1 << 20}, Push: &repostate.Push{Updates: []repostate.RefUpdate{update}}}
			result, err := log.StartObservation(t.Context()).Submit(t.Context(), operation, objstore.NewBody(make([]byte, operation.Pack.Size)))
			require.NoError(t, err)
			require.Equal(t, repostate.Verdict{}, result.Verdict)
		}
		submitUpdate(writer, creation)
		submitUpdate(writer, deletion)
		submitUpdate(log, creation)
	})
}
