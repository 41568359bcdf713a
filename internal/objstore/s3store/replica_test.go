package s3store

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
)

func TestOnlyTheReplicationStatusReplicaMarksAReplica(t *testing.T) {
	for status, expected := range map[string]bool{"": false, "PENDING": false, "COMPLETED": false, "REPLICA": true} {
		store := newTestClient(t, func(response http.ResponseWriter, _ *http.Request) {
			response.Header().Set("ETag", "d41d8cd98f00b204e9800998ecf8427e")
			response.Header().Set("X-Amz-Replication-Status", status)
		})
		isReplica, err := objstore.IsReplica(t.Context(), store.retrier.Wrap(store), "key")
		require.NoError(t, err)
		assert.Equal(t, expected, isReplica, status)
	}
}
