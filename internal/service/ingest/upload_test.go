package ingest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

func TestCondemnedCommitThatIsARefValueAndAParentIsCopiedOnce(t *testing.T) {
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		server := startInstance(t, store, ingest.Options{})
		parent := newSnapshot("parent")
		child := newSnapshot("child", parent[0])
		condemnedKeys := []string{server.updateRef(topicBranch, object.ID{}, parent[0].id, parent...).Pack.Key}
		server.updateRef(topicBranch, parent[0].id, object.ID{})
		server.submitOperation(repostate.Operation{Condemn: &repostate.Condemn{Inputs: condemnedKeys}})

		request := newRequest(t, mainBranch, object.ID{}, child[0].id, child...)
		request.Updates = append(request.Updates, repostate.RefUpdate{Name: topicBranch, New: parent[0].id})
		result := server.push(request)

		require.Equal(t, repostate.Verdict{}, result.Verdict)
		require.EqualValues(t, len(parent)+len(child), result.Pack.ObjectCount)
		server.submitOperation(repostate.Operation{Retire: &repostate.Retire{Inputs: condemnedKeys}})
		requireObjects(t, store, append(parent, child...)...)
	})
}
