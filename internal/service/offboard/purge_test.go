package offboard_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/offboard"
)

const templateName = "acme/template"

func TestPausedPurgeOfANamespaceKeepsALaterRepository(t *testing.T) {
	for writeCount, isReached := 0, true; isReached; writeCount++ {
		runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
			paused, remainingCount, done := maintenancetest.StartInstance(t, store), writeCount, make(chan []*offboard.Remainder, 1)
			pause := paused.PauseBefore(func(request objstore.Request) bool {
				if request.Kind != objstore.KindGet && request.Kind != objstore.KindList {
					remainingCount--
				}
				return remainingCount < 0
			})
			go func() {
				remainders, _ := newPurger(paused).PurgeNames(t.Context(), []reponame.Name{erasedName})
				done <- remainders
			}()
			select {
			case <-pause.Reached:
			case <-done:
				isReached = false
				return
			}
			require.Empty(t, purgeNamespace(t, server, writeCount%2 == 0))
			pushBranch(server, erasedName, "main")
			pause.Resume()
			<-done
			requireOneBranch(t, store)
		})
	}
}

func TestLogWithoutARepositoryDoesNotBlockTheErasure(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		_, err := server.Node.Admin.WithRequest(commit.Request{ID: 1}).Delete(t.Context(), personalText, "globex/absent")
		require.Error(t, err)
		server.Submit("globex/fenced", repostate.Operation{Fence: &repostate.Fence{}})
		for range 2 {
			require.Empty(t, purgeNamespace(t, maintenancetest.StartInstance(t, store), true))
		}
		requireErased(t, store)
	})
}

func TestPurgeOfANamespaceFinishesAnInterruptedRename(t *testing.T) {
	for _, target := range []reponame.Name{"globex/new", "acme/new"} {
		runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
			server.Submit(erasedName, repostate.Operation{Freeze: &repostate.Freeze{Target: target}})
			require.Empty(t, purgeNamespace(t, maintenancetest.StartInstance(t, store), false))
			assert.False(t, server.Sync(erasedName).Exists())
			assert.Equal(t, target == "acme/new", server.Sync(target).Exists())
			assert.Empty(t, maintenancetest.ListKeys(t, store, keys.PacksRoot+"globex/new/"))
		})
	}
}

func TestObjectsThatATemplateHasDiscardedDoNotBlockThePurgeOfItsFork(t *testing.T) {
	for _, isPruned := range []bool{false, true} {
		runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
			pushBranch(server, templateName, "main")
			pushBranch(server, templateName, "feature")
			server.Fork(templateName, "globex/task")
			server.Fork(templateName, "initech/task")
			server.Push(templateName, "feature", maintenancetest.NewCommit("feature"), maintenancetest.Commit{})
			if isPruned { // The fork gets its own copy, and the template only a record.
				server.Push("globex/task", "main", maintenancetest.NewCommit("main"), maintenancetest.NewCommit("rewritten"))
				server.RequireCollect("globex/task", maintenance.Policy{Exhaustive: true})
				server.RequireCollect(templateName, maintenance.Policy{Exhaustive: true})
			}
			require.Empty(t, purgeNamespace(t, maintenancetest.StartInstance(t, store), true))
			assert.Equal(t, 2, maintenancetest.RequireIntact(t, store, "initech/task").RefCount)
		})
	}
}

func TestRequestsOfAPurgeGrowLinearlyWithTheCountOfForks(t *testing.T) {
	for _, source := range []reponame.Name{templateName, erasedName} {
		requestCounts := map[int]int64{}
		for _, forkCount := range []int{8, 32} {
			runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
				pushBranch(server, source, "main")
				for index := range forkCount {
					name := reponame.Name(fmt.Sprint("globex/task-", index))
					server.Fork(source, name)
					pushBranch(server, name, fmt.Sprint("task-", index))
				}
				time.Sleep(time.Minute)
				var requestCount atomic.Int64
				require.Empty(t, purgeNamespace(t, maintenancetest.StartInstance(t, objstore.Intercept(store,
					func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
						requestCount.Add(1)
						return send(ctx)
					})), false))
				requestCounts[forkCount] = requestCount.Load()
				for _, key := range maintenancetest.ListKeys(t, store, "") {
					require.False(t, strings.HasSuffix(key, ".pack") && strings.Contains(key, "/globex/"), key)
				}
			})
		}
		assert.Less(t, requestCounts[32], 5*requestCounts[8], source)
	}
}
