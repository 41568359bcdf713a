package merge_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/merge"
)

func replaceRepository(instance *maintenancetest.Instance) {
	instance.Submit(testRepository, repostate.Operation{ValidatedAt: instance.Sync(testRepository).Slot, Delete: &repostate.Delete{}})
	instance.Push(testRepository, "main", maintenancetest.Commit{}, maintenancetest.NewCommit("unrelated"))
}

func TestMergeForADeletedRepositoryCopiesNothingIntoTheNextOne(t *testing.T) {
	// Each function binds request to the first repository.
	for name, bindRequest := range map[string]func(*testing.T, *maintenancetest.Instance, *merge.Request){
		"stated slot": func(_ *testing.T, instance *maintenancetest.Instance, request *merge.Request) {
			request.Precondition = commit.AtSlot(instance.Sync(testRepository).Slot)
		},
		"first head": func(t *testing.T, instance *maintenancetest.Instance, request *merge.Request) {
			request.Precondition = instance.Open(testRepository).Committer.BindPrecondition(t.Context(), commit.Precondition{}).WithFreshState(instance.Sync(testRepository))
		},
		"pause": func(_ *testing.T, _ *maintenancetest.Instance, request *merge.Request) {
			request.Precondition = commit.Precondition{PausedAt: time.Now(), SentAt: time.Now()}
		},
	} {
		for _, isDryRun := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				store := objstore.NewMemory()
				other, instance := maintenancetest.StartInstance(t, store), maintenancetest.StartInstance(t, store)
				instance.Node.Clock.AddSample(time.Now().Truncate(time.Second), time.Now())
				forkWithPointer(t, other, "model")
				request := newForkRequest(instance)
				request.IsDryRun = isDryRun
				bindRequest(t, instance, &request)
				time.Sleep(4 * time.Second)
				replaceRepository(other)
				time.Sleep(4 * time.Second)
				slot := other.Sync(testRepository).Slot
				if _, err := sendRequest(t.Context(), instance, request); name == "pause" {
					assert.ErrorIs(t, err, commit.ErrUnorderedChange, "dry run: %t", isDryRun)
				} else {
					assert.Equal(t, repostate.Stale, getVerdictCode(err), "%s, dry run: %t: %v", name, isDryRun, err)
				}
				assert.Equal(t, slot, other.Sync(testRepository).Slot, "%s, dry run: %t", name, isDryRun)

				request.Precondition = commit.Precondition{}
				assert.Equal(t, repostate.Conflict, requireResults(t, instance, request)[0].Status, "a new request")
			})
		}
	}
}

func TestCopyOfAKeyedMergeCopiesNothingFromItsFork(t *testing.T) {
	for isReplaced, expected := range map[bool]error{false: nil, true: repolog.ErrOutcomeUnknown} {
		synctest.Test(t, func(t *testing.T) {
			instance := maintenancetest.StartInstance(t, objstore.NewMemory())
			forkWithPointer(t, instance, "model")
			_, err := sendKeyedRequest(t, instance)
			require.NoError(t, err)
			source := maintenancetest.NewCommit(formatPointer("model"), maintenancetest.NewCommit("base"))
			instance.Push(testFork, "0", source, maintenancetest.NewCommit("later", source))
			if isReplaced {
				replaceRepository(instance)
			}
			slot := instance.Sync(testRepository).Slot
			_, err = sendKeyedRequest(t, instance)
			assert.ErrorIs(t, err, expected)
			assert.Equal(t, slot, instance.Sync(testRepository).Slot, "replaced: %t", isReplaced)
		})
	}
}
