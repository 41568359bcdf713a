package offboard_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/maintenance/recovery"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/offboard"
)

const erasedName, personalText = "globex/app", "jane-doe"

func newPurger(instance *maintenancetest.Instance) offboard.Purger {
	return offboard.Purger{
		Store: instance.Node.Store, Admin: instance.Node.Admin, Maintainer: instance.Node.Maintainer, Namespace: "globex",
		Actor: personalText, Concurrency: 4, OnProgress: func(reponame.Name, string) {},
	}
}

func runOnAllNames(t *testing.T, purger offboard.Purger, run func(offboard.Purger, context.Context, []reponame.Name) ([]*offboard.Remainder, error)) []*offboard.Remainder {
	names, err := purger.ListNames(t.Context())
	require.NoError(t, err)
	remainders, err := run(purger, t.Context(), names)
	require.NoError(t, err)
	return remainders
}

func purgeNamespace(t *testing.T, instance *maintenancetest.Instance, erasesLogs bool) []*offboard.Remainder {
	if remainders := runOnAllNames(t, newPurger(instance), offboard.Purger.PurgeNames); len(remainders) > 0 || !erasesLogs {
		return remainders
	}
	return runOnAllNames(t, newPurger(instance), offboard.Purger.EraseLogs)
}

func pushBranch(instance *maintenancetest.Instance, name reponame.Name, branch string) {
	instance.Sync(name)
	instance.Push(name, branch, maintenancetest.Commit{}, maintenancetest.NewCommit(branch))
}

func runWithRepository(t *testing.T, test func(*testing.T, objstore.Store, *maintenancetest.Instance)) {
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewMemory()
		server := maintenancetest.StartInstance(t, store)
		for index := range 4 {
			pushBranch(server, erasedName, fmt.Sprint(personalText, index))
		}
		test(t, store, server)
	})
}

func requireErased(t *testing.T, store objstore.Store) {
	require.Empty(t, maintenancetest.ListKeys(t, store, keys.UploadsRoot+"globex/"))
	requireNoPersonalText(t, store)
}

func requireNoPersonalText(t *testing.T, store objstore.Store) {
	for _, key := range maintenancetest.ListKeys(t, store, "") {
		content, err := store.Get(t.Context(), key, objstore.Range{})
		require.NoError(t, err)
		require.False(t, strings.Contains(key, "globex") && strings.Contains(string(content), personalText), key)
	}
}

// requireReusable creates the name again on server, and checks it on a cold instance after every kind of maintenance.
func requireReusable(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
	pushBranch(server, erasedName, "main")
	requireOneBranch(t, store)
}

func requireOneBranch(t *testing.T, store objstore.Store) {
	cold := maintenancetest.StartInstance(t, store)
	time.Sleep(3 * time.Hour)
	require.NoError(t, cold.Sweep(t.Context(), maintenance.Policy{Grace: time.Hour, Retention: time.Hour}, time.Hour))
	cold.RequireCollect(erasedName, maintenance.Policy{})
	maintenancetest.RequireRecover(t, store, recovery.Options{})
	maintenancetest.RequireIntact(t, store, erasedName)
	require.Equal(t, 1, maintenancetest.StartInstance(t, store).Sync(erasedName).Refs.Len())
}

func TestErasureKeepsTheRelativesInOtherNamespaces(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		renameRepository := func(from, to reponame.Name) {
			_, err := server.Node.Admin.Rename(t.Context(), "admin", from, to)
			require.NoError(t, err)
		}
		for _, name := range []reponame.Name{"acme/template", "acme/sold", "globex/bought"} {
			pushBranch(server, name, "main")
		}
		server.Fork("acme/template", "globex/task")
		server.Fork(erasedName, "globex/fork")
		renameRepository("globex/fork", "globex/renamed")
		renameRepository("acme/sold", "globex/sold")
		renameRepository("globex/bought", "acme/bought")
		require.ErrorIs(t, server.Node.Maintainer.EraseLog(t.Context(), erasedName), purge.ErrNotErasable)

		require.Equal(t, []*offboard.Remainder{{Name: "globex/bought", Error: purge.ErrNotErasable.Error()}}, purgeNamespace(t, maintenancetest.StartInstance(t, store), true))
		pushBranch(server, "globex/sold", "unrelated")
		requireReusable(t, store, server)
		for _, name := range []reponame.Name{"acme/template", "acme/sold", "acme/bought", "globex/sold", "globex/task", "globex/renamed"} {
			server.RequireCollect(name, maintenance.Policy{})
			maintenancetest.RequireIntact(t, store, name)
		}
		successor, err := server.Open("acme/sold").FindSuccessor(t.Context(), server.Sync("acme/sold"))
		require.NoError(t, err)
		require.Nil(t, successor.Repository)
	})
}

// A first push assumes slot 1, so its upload expires in an erased slot.
func TestFirstPushReusesTheNameOfALongErasedLog(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		for index := range 100 {
			pushBranch(server, erasedName, fmt.Sprint("branch", index))
		}
		require.Empty(t, purgeNamespace(t, server, true))
		maintenancetest.StartInstance(t, store).Push(erasedName, "main", maintenancetest.Commit{}, maintenancetest.NewCommit("main"))
		requireOneBranch(t, store)
	})
}

func TestErasureCanPauseOrCrashAtEveryRequest(t *testing.T) {
	for requestCount, isFinished := 0, false; !isFinished; requestCount++ {
		for _, crashes := range []bool{false, true} {
			runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
				eraser, done := maintenancetest.StartInstance(t, store), make(chan error, 1)
				require.Empty(t, purgeNamespace(t, eraser, false))
				ctx, crash := context.WithCancel(t.Context())
				defer crash()
				pause := eraser.PauseAfterRequests(requestCount)
				go func() { done <- eraser.Node.Maintainer.EraseLog(ctx, erasedName) }()
				select {
				case err := <-done:
					require.NoError(t, err)
					isFinished = true
					return
				case <-pause.Reached:
				}
				if !crashes {
					pushBranch(server, erasedName, "main")
					pause.Resume()
					if err := <-done; !errors.Is(err, job.ErrSuperseded) && !errors.Is(err, purge.ErrNotErasable) && !errors.Is(err, purge.ErrRepositoryChanged) {
						require.NoError(t, err)
					}
					requireOneBranch(t, store)
					return
				}
				crash()
				if err := <-done; err != nil { // The paused request may be one of the background.
					require.ErrorIs(t, err, context.Canceled)
				}
				maintenancetest.RequireIntact(t, store, erasedName)
				require.Empty(t, purgeNamespace(t, maintenancetest.StartInstance(t, store), true))
				requireErased(t, store)
				requireReusable(t, store, server)
			})
		}
	}
}

func TestPausedPushIsRejectedOnlyIfNoErasedSlotAcceptedIt(t *testing.T) {
	for _, isApplied := range []bool{false, true} {
		runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
			var isPaused atomic.Bool
			paused, resumed, done := make(chan struct{}), make(chan struct{}), make(chan error)
			pusher := maintenancetest.StartInstance(t, objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
				if _, isSlot := keys.ParseSlotKey(request.Key); isSlot && request.Kind == objstore.KindCreate && !isPaused.Swap(true) {
					if isApplied { // Its reply is lost, and the retry finds the key.
						_, _ = send(ctx)
					}
					close(paused)
				}
				if isPaused.Load() {
					<-resumed
				}
				return send(ctx)
			}))
			var result repolog.Result
			go func() {
				var err error
				result, err = pusher.TryPush(t.Context(), erasedName, "late", maintenancetest.Commit{}, maintenancetest.NewCommit("late"))
				done <- err
			}()
			<-paused
			_, err := server.Node.Admin.Delete(t.Context(), "admin", erasedName)
			require.NoError(t, err)
			require.ErrorIs(t, server.Node.Maintainer.EraseLog(t.Context(), erasedName), purge.ErrNotErasable)
			_, err = server.Node.Maintainer.PurgeStore(t.Context(), erasedName, purge.Request{}, maintenance.Observer{})
			require.NoError(t, err)
			require.NoError(t, server.Node.Maintainer.EraseLog(t.Context(), erasedName))
			close(resumed)
			if err := <-done; isApplied {
				require.ErrorIs(t, err, repolog.ErrOutcomeUnknown)
			} else {
				require.NoError(t, err)
				require.Equal(t, repostate.NotFound, result.Verdict.Code)
			}
			require.False(t, pusher.Sync(erasedName).Exists())
			requireReusable(t, store, pusher)
		})
	}
}
