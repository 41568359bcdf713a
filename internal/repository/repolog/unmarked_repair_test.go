package repolog

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/repository/keys"
)

func TestRepairWithoutMarkerIsDetectedOnALogWithAMarkerOrCheckpoint(t *testing.T) {
	for name, hasMarker := range map[string]bool{"earlier marker": true, "new checkpoint": false} {
		t.Run(name, func(t *testing.T) {
			var violation error
			synctest.Test(t, func(t *testing.T) {
				memory, _ := newHistory(t, 30)
				if hasMarker {
					simulateRepair(t, memory, 3, 1)
				}
				warm := openLog(t, memory, Options{})
				require.NoError(t, warm.Settle(t.Context()))
				markerKeys := listKeys(t, memory, keys.GetRepairMarkerPrefix(testRepository))
				simulateRepairWithoutMarker(t, memory, 2, 0)
				for _, key := range markerKeys { // Release 0.2.0 keeps them.
					require.NoError(t, memory.Create(t.Context(), key, nil))
				}
				restarted := openLog(t, memory, Options{})
				if !hasMarker {
					require.NoError(t, restarted.Settle(t.Context()))
				}
				createBranches(t, restarted, 101, 101)
				time.Sleep(time.Minute)
				if err := warm.Settle(t.Context()); err != nil {
					require.ErrorIs(t, err, errRepaired)
				}
				if actual, expected := syncLog(t, openLog(t, memory, Options{})).Refs.Len(), restarted.getState().Refs.Len(); actual != expected {
					violation = fmt.Errorf("a cold instance has %d refs, expected %d", actual, expected)
				}
			})
			knownbug.ExpectFailure(t, violation, "has 31 refs, expected 30")
		})
	}
}
