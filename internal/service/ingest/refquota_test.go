package ingest_test

import (
	"bytes"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/writelimit"
)

// Each push passes the check of its own cold instance, so only the log can reject it.
func TestConcurrentPushesFillTheRefQuotaExactly(t *testing.T) {
	const name, freeCount, pushCount = "acme/web", 3, 8
	for _, patterns := range [][]string{nil, {"refs/heads/agent/*"}, {"refs/heads/*/old-*", "refs/heads/*"}} {
		for _, maxCount := range []int{5, 600, 1000, 1500} {
			t.Run(fmt.Sprint(patterns, maxCount), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					store, options := objstore.NewMemory(), node.Options{Logs: repolog.Options{MaxInlineRefCount: 100}}
					first, root := maintenancetest.StartInstanceWithOptions(t, store, options), maintenancetest.NewCommit("root")
					first.Push(name, "agent/old-0", maintenancetest.Commit{}, root)
					var existing repostate.Push
					for index := 1; index < maxCount-freeCount; index++ {
						existing.Updates = append(existing.Updates, repostate.RefUpdate{Name: fmt.Sprint("refs/heads/agent/old-", index), New: root.ID})
					}
					first.Submit(name, repostate.Operation{Push: &existing})
					require.NoError(t, first.Open(name).Log.Settle(t.Context()))

					var pushes sync.WaitGroup
					for index := range pushCount {
						instance, commit := maintenancetest.StartInstanceWithOptions(t, store, options), maintenancetest.NewCommit(fmt.Sprint(index))
						pushes.Go(func() {
							result, err := ingest.NewService(ingest.Options{}).Push(t.Context(), instance.Open(name), ingest.Request{
								Updates: []repostate.RefUpdate{{Name: fmt.Sprint("refs/heads/agent/task-", index), New: commit.ID}}, Pack: bytes.NewReader(commit.Pack),
								Policy: writelimit.Policy{Limits: writelimit.Limits{MaxRefCount: int64(maxCount)}, RefPatterns: patterns},
							})
							assert.NoError(t, err)
							assert.True(t, result.Verdict.IsAccepted() || result.Verdict.Code == repostate.Restricted, result.Verdict.Message)
						})
					}
					pushes.Wait()
					require.Equal(t, maxCount, first.Sync(name).Refs.Len())
				})
			})
		}
	}
}
