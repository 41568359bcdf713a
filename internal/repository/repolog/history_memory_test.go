package repolog

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxReadAheadBytes equals the constant of logstore.
const maxReadAheadBytes = 8 << 20

func TestScanReadsFewLargeSlotsAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slotCount = 3 * logstore.CheckpointInterval
		store := objstore.NewMemory()
		writer, options := openLog(t, store, Options{}), []string{strings.Repeat("x", maxReadAheadBytes/logstore.CheckpointInterval)}
		for index := range slotCount {
			updates := []repostate.RefUpdate{{Name: fmt.Sprint("refs/heads/", index), New: object.SHA1.HashObject(object.TypeBlob, nil)}}
			_, err := writer.Submit(t.Context(), repostate.Operation{Push: &repostate.Push{Updates: updates, Options: options}}, nil)
			require.NoError(t, err)
		}
		recorder := storetest.NewRecorder(store, 0)

		for record, err := range openLog(t, recorder, Options{}).History.ReadRecords(t.Context(), 1, slotCount) {
			require.NoError(t, err)
			synctest.Wait()
			require.Less(t, len(recorder.GetStats().Requests), int(record.Slot)+logstore.CheckpointInterval)
		}
		require.Len(t, recorder.GetStats().Requests, slotCount)
	})
}
