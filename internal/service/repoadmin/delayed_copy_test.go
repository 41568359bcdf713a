package repoadmin_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestStalledKeyedCallReportsWhetherItsKeyWasDecided(t *testing.T) {
	const decidedID, unusedID = 1, 2
	deleteTarget := newDeleteRequest(targetName)
	for name, test := range map[string]struct{ send, undo request }{
		"create":  {newCreateRequest(targetName), deleteTarget},
		"restore": {restoreTarget, deleteTarget},
		"fork":    {forkSource, newRenameRequest(targetName, thirdName)},
		"rename":  {renameSource, newRenameRequest(targetName, sourceName)},
		"delete":  {newDeleteRequest(sourceName), newCreateRequest(sourceName)},
	} {
		for requestID, expected := range map[repostate.RequestID]error{decidedID: commit.ErrChangedAgain, unusedID: commit.ErrUnorderedChange} {
			t.Run(fmt.Sprint(name, ", request ID ", requestID), func(t *testing.T) {
				runWithSource(t, func(t *testing.T, _ objstore.Store, other instance) {
					sendRequests(t, other, newCreateRequest(targetName), deleteTarget)
					sendRequests(t, instance{other.Instance, other.admin.WithRequest(commit.Request{ID: decidedID})}, test.send)
					stalled := instance{other.Instance, other.admin.WithRequest(commit.Request{ID: requestID, Precondition: commit.Precondition{ArrivedAt: time.Now()}})}
					time.Sleep(10 * time.Millisecond)
					sendRequests(t, other, test.undo)
					time.Sleep(time.Minute)
					other.Node.Clock.AddSample(time.Now().Truncate(time.Second), time.Now())
					slotCount := other.Sync(sourceName).Slot + other.Sync(targetName).Slot

					err := test.send(t.Context(), stalled)
					require.ErrorIs(t, err, expected)
					require.ErrorIs(t, err, repolog.ErrOutcomeUnknown)
					assert.Equal(t, slotCount, other.Sync(sourceName).Slot+other.Sync(targetName).Slot)
				})
			})
		}
	}
}
