package offboard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/service/offboard"
)

func TestNameThatIsTakenAtAnyRequestOfAnErasureIsReportedAsInUse(t *testing.T) {
	for requestCount, isFinished := 0, false; !isFinished; requestCount += 3 {
		runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
			eraser, done := maintenancetest.StartInstance(t, store), make(chan struct{})
			require.Empty(t, purgeNamespace(t, eraser, false))
			pause := eraser.PauseAfterRequests(requestCount)
			var remainders []*offboard.Remainder
			var err error
			go func() {
				defer close(done)
				remainders, err = newPurger(eraser).EraseLogs(t.Context(), []reponame.Name{erasedName})
			}()
			select {
			case <-done:
				isFinished = true
			case <-pause.Reached:
				pushBranch(server, erasedName, "main")
				pause.Resume()
				<-done
			}
			require.NoError(t, err)
			for _, remainder := range remainders {
				require.True(t, remainder.IsInUse, "after %d requests: %s", requestCount, remainder.Error)
			}
		})
	}
}
