package merge_test

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/merge"
)

// See journal/bugs/merge-answer-replays-whole-log.md.
func TestMergeReadsNoSlotFromLongBeforeTheStateThatItNeeds(t *testing.T) {
	t.Parallel()
	const slotCount, oldSlot = 600, 100
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	for name, prepareRequest := range map[string]func(*testing.T, *maintenancetest.Instance) merge.Request{
		"copy of a blocked merge": func(t *testing.T, instance *maintenancetest.Instance) merge.Request {
			requireChecks(instance, "ci")
			request := newRequest(instance, repostate.BySquash, "0")
			request.ID = 1
			require.Equal(t, repostate.Blocked, requireResults(t, instance, request)[0].Status)
			updateRef(t, instance, newCheck(t, instance, "0", "ci"))
			return request
		},
		"HEAD with an observed slot": func(_ *testing.T, instance *maintenancetest.Instance) merge.Request {
			request := newRequest(instance, repostate.BySquash)
			request.Ref, request.Sources = "refs/heads/0", []merge.Source{{Repository: instance.Open(testRepository), Revision: "HEAD"}}
			request.Precondition = commit.AtSlot(instance.Sync(testRepository).Slot)
			return request
		},
	} {
		t.Run(name, func(t *testing.T) {
			var violation error
			synctest.Test(t, func(t *testing.T) {
				store := storetest.NewRecorder(newStore(t), 0)
				instance := maintenancetest.StartInstance(t, store)
				appendSlots(t, instance.Node, readMain(instance).ID, slotCount)
				request := prepareRequest(t, instance)
				appendSlots(t, instance.Node, readMain(instance).ID, slotCount)
				store.Reset()
				requireResults(t, instance, request)
				for _, sent := range store.GetStats().Requests {
					if sent.Key == keys.GetSlotKey(testRepository, oldSlot) {
						violation = fmt.Errorf("the merge read slot %d", oldSlot)
					}
				}
			})
			knownbug.ExpectFailure(t, violation, "the merge read slot")
		})
	}
}
