package repoadmin_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestRedirectThroughAReusedNameDoesNotReadItsWholeLog(t *testing.T) {
	const slotCount = 200
	for name, lastRequest := range map[string]request{"reused": nil, "deleted": newDeleteRequest(targetName), "renamed": newRenameRequest(targetName, "team/unrelated")} {
		t.Run(name, func(t *testing.T) {
			runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
				extendLog := func() {
					for range slotCount {
						other.Submit(targetName, repostate.Operation{Fence: &repostate.Fence{}})
					}
				}
				sendRequests(t, other, renameSource)
				extendLog()
				sendRequests(t, other, newRenameRequest(targetName, "team/third"), newCreateRequest(targetName))
				extendLog()
				if lastRequest != nil {
					sendRequests(t, other, lastRequest)
				}
				time.Sleep(time.Minute)
				cold := startInstance(t, store)
				_, err := cold.Open(sourceName).SyncExisting(t.Context())
				require.ErrorContains(t, err, "renamed to team/third")
				require.Less(t, cold.Recorder.GetStats().Counts[objstore.KindGet], slotCount/2)
			})
		})
	}
}
