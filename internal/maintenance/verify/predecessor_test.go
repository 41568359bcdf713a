package verify_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/repository/keys"
)

func TestReplacedSlotBelowACheckpointIsReported(t *testing.T) {
	runOnFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.Open(project).Log.Settle(t.Context()))
		record, err := f.Open(project).Log.ReadRecord(t.Context(), 1)
		require.NoError(t, err)
		record.WriterID++
		f.writeKey(keys.GetSlotKey(project, 1), record.Encode())
		f.requireProblemKind(project, "slot")
	})
}
