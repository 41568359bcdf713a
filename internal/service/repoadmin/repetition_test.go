package repoadmin_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commit"
)

func TestStalledCopyFailsOnlyIfItsRepetitionIsUndoneAfterItsArrival(t *testing.T) {
	deleteTarget := newDeleteRequest(targetName)
	for name, test := range map[string]struct{ send, undo request }{
		"create":  {newCreateRequest(targetName), deleteTarget},
		"restore": {restoreTarget, deleteTarget},
		"fork":    {forkSource, newRenameRequest(targetName, thirdName)},
		"rename":  {renameSource, newRenameRequest(targetName, sourceName)},
		"delete":  {newDeleteRequest(sourceName), newCreateRequest(sourceName)},
	} {
		for _, retryDelay := range []time.Duration{0, time.Minute} {
			t.Run(fmt.Sprint(name, ", retry after ", retryDelay), func(t *testing.T) {
				runWithSource(t, func(t *testing.T, _ objstore.Store, other instance) {
					sendRequests(t, other, newCreateRequest(targetName), deleteTarget, test.send)
					time.Sleep(retryDelay)
					earlier := instance{other.Instance, other.admin.WithRequest(commit.Request{Precondition: commit.Precondition{ArrivedAt: time.Now()}})}
					time.Sleep(10 * time.Millisecond)
					sendRequests(t, other, test.undo)
					time.Sleep(orderMargin)
					sampleStoreClock(other)
					later := instance{other.Instance, other.admin.WithRequest(commit.Request{Precondition: commit.Precondition{ArrivedAt: time.Now()}})}
					time.Sleep(time.Minute)
					sampleStoreClock(other)

					require.ErrorIs(t, test.send(t.Context(), earlier), commit.ErrUnorderedChange)
					require.NoError(t, test.send(t.Context(), later))
				})
			})
		}
	}
}
