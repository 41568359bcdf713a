package repoimport

import (
	"context"
	"io"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const name, trunk = "acme/app", "refs/heads/trunk"

var testCommit = maintenancetest.NewCommit("imported")

// newImporter returns the import of a source whose only ref is head.
func newImporter(instance *maintenancetest.Instance, head string) *Importer {
	source := &Source{refs: map[string]object.ID{head: testCommit.ID}, headCandidates: []string{head}, hasAllRefs: true}
	source.writePack = func(_ context.Context, _, _ []object.ID, output io.Writer) error {
		_, err := output.Write(testCommit.Pack)
		return err
	}
	return &Importer{Ingester: instance.Node.Ingester, Repository: instance.Open(name), OpenSource: func() (*Source, error) { return source, nil }, Progress: io.Discard}
}

func TestSourceOmitsTheRefsOfQueueEntries(t *testing.T) {
	source := &Source{refs: map[string]object.ID{}}
	for _, refName := range []string{trunk, repostate.QueueEntryID(1).GetCandidateRef()} {
		require.NoError(t, source.addRef(testCommit.ID.String()+" "+refName+"\n"))
	}
	require.Equal(t, map[string]object.ID{trunk: testCommit.ID}, source.refs)
}

func TestPausedImportDoesNotConfigureTheNextRepository(t *testing.T) {
	for requestCount, wasPaused := 0, true; wasPaused; requestCount++ {
		synctest.Test(t, func(t *testing.T) {
			store := objstore.NewMemory()
			paused, other := maintenancetest.StartInstance(t, store), maintenancetest.StartInstance(t, store)
			importer := newImporter(paused, trunk)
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

func TestImportReplacesDefaultBranchOnlyTogetherWithRefs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		instance := maintenancetest.StartInstance(t, objstore.NewMemory())
		_, err := newImporter(instance, repostate.DefaultHead).Run(t.Context())
		require.NoError(t, err)

		patterns := []string{repostate.DefaultHead}
		instance.Submit(name, repostate.Operation{Configure: &repostate.Configure{Protect: patterns}})
		_, err = newImporter(instance, trunk).Run(t.Context())
		require.ErrorContains(t, err, "protected ref cannot be deleted")
		require.Equal(t, repostate.DefaultHead, instance.Sync(name).Head)

		instance.Submit(name, repostate.Operation{Configure: &repostate.Configure{Unprotect: patterns}})
		slot := instance.Sync(name).Slot
		updateCount, err := newImporter(instance, trunk).Run(t.Context())
		require.NoError(t, err)
		state := instance.Sync(name)
		require.Equal(t, []any{2, slot + 1, trunk, testCommit.ID}, []any{updateCount, state.Slot, state.Head, state.GetHeadID()})
	})
}

func TestPausedImportDoesNotOverrideNewerDefaultBranch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const newerHead = "refs/heads/newer"
		store := objstore.NewMemory()
		paused, other := maintenancetest.StartInstance(t, store), maintenancetest.StartInstance(t, store)
		_, err := newImporter(other, repostate.DefaultHead).Run(t.Context())
		require.NoError(t, err)

		pause := paused.PauseBefore(func(request objstore.Request) bool { return strings.HasPrefix(request.Key, keys.UploadsRoot) })
		go func() {
			<-pause.Reached
			other.Submit(name, repostate.Operation{Configure: &repostate.Configure{Head: newerHead}})
			pause.Resume()
		}()
		_, err = newImporter(paused, trunk).Run(t.Context())
		require.ErrorContains(t, err, "gave the same setting another value")
		require.Equal(t, newerHead, other.Sync(name).Head)
	})
}
