package ingest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

func TestPushCopiesACondemnedObjectThatItsCachedStateLacks(t *testing.T) {
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		server, other := startInstance(t, store, ingest.Options{}), startInstance(t, store, ingest.Options{})
		root, topic := newSnapshot("root"), newSnapshot("topic")
		replacedKey := other.updateRef(mainBranch, zeroID, root[0].id, root...).Pack.Key
		_, err := server.repo.Log.ReadState(t.Context(), repolog.Fresh)
		require.NoError(t, err)
		other.repackLivePacks()
		require.NoError(t, store.Delete(t.Context(), replacedKey))
		condemnedKeys := []string{other.updateRef(topicBranch, zeroID, topic[0].id, topic...).Pack.Key}
		other.updateRef(topicBranch, topic[0].id, zeroID)
		other.submitOperation(repostate.Operation{Condemn: &repostate.Condemn{Inputs: condemnedKeys}})

		merge := newSnapshot("merge", root[0], topic[0])
		server.updateRef("refs/heads/merge", zeroID, merge[0].id, merge...)
		other.submitOperation(repostate.Operation{Retire: &repostate.Retire{Inputs: condemnedKeys}})
		requireObjects(t, store, append(topic, merge...)...)
	})
}
