package ingest_test

import (
	"bytes"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/writelimit"
)

// Each batch of deletions replaces all tombstones, and every push goes to a cold instance.
func TestPushesAreAcceptedOnceWhileTheTombstonesTurnOver(t *testing.T) {
	const name, batchCount, batchSize, pushCount = "acme/web", 12, 600, 24
	synctest.Test(t, func(t *testing.T) {
		store, options := objstore.NewMemory(), node.Options{Logs: repolog.Options{MaxInlineRefCount: 100}}
		deleter, root := maintenancetest.StartInstanceWithOptions(t, store, options), maintenancetest.NewCommit("root")
		deleter.Push(name, "main", maintenancetest.Commit{}, root)
		var creation repostate.Push
		deletions := make([]repostate.Push, batchCount)
		for index := range 5 * batchCount * batchSize {
			refName := fmt.Sprint("refs/heads/agent-", index%97, "/idle-", index)
			if creation.Updates = append(creation.Updates, repostate.RefUpdate{Name: refName, New: root.ID}); index < batchCount*batchSize {
				deletions[index/batchSize].Updates = append(deletions[index/batchSize].Updates, repostate.RefUpdate{Name: refName, Old: root.ID})
			}
		}
		deleter.Submit(name, repostate.Operation{Push: &creation})
		time.Sleep(time.Minute)

		sendPush := func(request ingest.Request, arrivedAt time.Time) (repolog.Result, error) {
			instance := maintenancetest.StartInstanceWithOptions(t, store, options)
			request.Precondition = commit.Precondition{ArrivedAt: arrivedAt}
			return ingest.NewService(ingest.Options{}).Push(t.Context(), instance.Open(name), request)
		}
		var pushes sync.WaitGroup
		for index := range pushCount {
			pushes.Go(func() {
				time.Sleep(time.Duration(index) * 100 * time.Millisecond)
				added := maintenancetest.NewCommit(fmt.Sprint(index))
				request := ingest.Request{
					Updates: []repostate.RefUpdate{{Name: fmt.Sprint("refs/heads/agent-", index, "/task"), New: added.ID}}, RequestID: repostate.RequestID(1 + index),
					Policy: writelimit.Policy{Limits: writelimit.Limits{MaxRefCount: 1000}, RefPatterns: []string{fmt.Sprint("refs/heads/agent-", index, "/*")}},
				}
				var firstSlot uint64
				for copyIndex := range 2 {
					request.Pack = bytes.NewReader(added.Pack)
					lateness := time.Duration(index%2) * 3 * time.Second
					result, err := sendPush(request, time.Now().Add(-lateness))
					if assert.NoError(t, err) && assert.Zero(t, result.Verdict) && copyIndex == 0 {
						firstSlot = result.Slot
					}
					assert.Equal(t, firstSlot, result.Slot)
				}
			})
		}
		for index := range deletions {
			deleter.Submit(name, repostate.Operation{Push: &deletions[index]})
		}
		pushes.Wait()
		require.Equal(t, 1+4*batchCount*batchSize+pushCount, deleter.Sync(name).Refs.Len())
	})
}
