package repoimport

import (
	"context"
	"io"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestPausedImportDoesNotConfigureTheNextRepository(t *testing.T) {
	const name, trunk = "acme/app", "refs/heads/trunk"
	commit := maintenancetest.NewCommit("imported")
	source := &Source{refs: map[string]object.ID{trunk: commit.ID}, headCandidates: []string{trunk}}
	source.writePack = func(_ context.Context, _, _ []object.ID, output io.Writer) error {
		_, err := output.Write(commit.Pack)
		return err
	}
	for requestCount, wasPaused := 0, true; wasPaused; requestCount++ {
		synctest.Test(t, func(t *testing.T) {
			store := objstore.NewMemory()
			paused, other := maintenancetest.StartInstance(t, store), maintenancetest.StartInstance(t, store)
			importer := Importer{Ingester: paused.Node.Ingester, Repository: paused.Open(name), Source: source, Progress: io.Discard}
			pause, done := paused.PauseAfterRequests(requestCount), make(chan struct{})
			go func() {
				defer close(done)
				_, _ = importer.Run(t.Context()) // It fails if the repository is replaced.
			}()
			expectedHead := trunk
			select {
			case <-done:
				wasPaused = false
			case <-pause.Reached:
				if other.Sync(name).Exists() {
					other.Submit(name, repostate.Operation{Delete: &repostate.Delete{}})
					other.Submit(name, repostate.Operation{Create: &repostate.Create{}})
					expectedHead = repostate.DefaultHead
				}
			}
			pause.Resume()
			<-done
			require.Equal(t, expectedHead, other.Sync(name).Head, "pause after %d requests", requestCount)
		})
	}
}
