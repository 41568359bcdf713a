package ingest_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

func TestMalformedTreeMayBeResentOnlyWhileItIsStored(t *testing.T) {
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		server, importer, base := startInstance(t, store, ingest.Options{}), startInstance(t, store, ingest.Options{}), newSnapshot("base")
		server.updateRef(mainBranch, object.ID{}, base[0].id, base...)
		malformed := newObject(object.TypeTree, bytes.Repeat(base[1].content, 2))
		history := []testObject{newCommit(malformed), malformed, base[2]}
		resent := slices.Concat(newSnapshot("valid", history[0]), history)
		requireRefusal := func(objects []testObject) {
			_, err := server.service.Push(t.Context(), server.repo, newRequest(t, "refs/heads/refused", object.ID{}, objects[0].id, objects...))
			require.ErrorAs(t, err, new(*ingest.PackError))
			require.ErrorContains(t, err, "--allow-malformed-history")
		}
		requireRefusal(resent)

		imported := newRequest(t, "refs/heads/imported", object.ID{}, history[0].id, history...)
		imported.OnMalformedObject = func(error) {}
		require.Zero(t, importer.push(imported).Verdict)
		server.updateRef(topicBranch, object.ID{}, resent[0].id, resent...)
		derived := newObject(object.TypeTree, bytes.Repeat(base[1].content, 3)).withDeltaBase(malformed)
		requireRefusal([]testObject{newCommit(derived), derived, malformed})

		importer.submitOperation(repostate.Operation{Delete: &repostate.Delete{}})
		requireRefusal(resent)
	})
}
