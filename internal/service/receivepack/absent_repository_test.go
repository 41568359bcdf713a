package receivepack_test

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

func TestDeletionOfAnAbsentRefCreatesNoRepository(t *testing.T) {
	zeroID := strings.Repeat("0", 40)
	request := append(pktline.AppendLine(nil, zeroID+" "+zeroID+" refs/heads/topic\x00report-status"), pktline.FlushPacket...)
	create := repostate.Operation{Create: &repostate.Create{}}
	for _, test := range []struct {
		operations     []repostate.Operation
		expectedStatus repostate.Status
		expectedReport string
	}{
		{nil, repostate.Absent, "ng refs/heads/topic repository does not exist"},
		{[]repostate.Operation{create}, repostate.Active, "ok refs/heads/topic"},
		{[]repostate.Operation{create, {Delete: &repostate.Delete{}}}, repostate.Deleted, "ng refs/heads/topic repository does not exist"},
	} {
		for _, idempotencyKey := range []string{"", "key"} {
			synctest.Test(t, func(t *testing.T) {
				store := objstore.NewMemory()
				receiver, other := startServer(t, store, ingest.Options{}), startServer(t, store, ingest.Options{})
				receiver.pusher.IdempotencyKey = idempotencyKey
				for _, operation := range test.operations {
					state, err := receiver.repo.Log.ReadState(t.Context(), repolog.Fresh) // Its state lacks the last operation.
					require.NoError(t, err)
					operation.ValidatedAt = state.Slot
					_, err = other.repo.Log.Submit(t.Context(), operation, nil)
					require.NoError(t, err)
				}
				response, err := receiver.receiveRequest(t, request)
				require.NoError(t, err)
				assert.Contains(t, response, test.expectedReport)
				state, err := other.repo.Log.ReadState(t.Context(), repolog.Fresh)
				require.NoError(t, err)
				assert.Equal(t, test.expectedStatus, state.Status)
			})
		}
	}
}
