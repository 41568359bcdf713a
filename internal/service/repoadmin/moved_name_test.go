package repoadmin_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestMovedSourceIsNotServedIfItsTargetIsDeletedDuringTheRead(t *testing.T) {
	runWithSource(t, func(t *testing.T, _ objstore.Store, server instance) {
		interruptRename(server, 3)
		server.Push(targetName, "main", firstCommit, secondCommit)
		frozen := server.Sync(sourceName)
		sendRequests(t, server, newDeleteRequest(targetName))
		require.ErrorIs(t, server.Open(sourceName).CheckExistence(t.Context(), frozen), repository.ErrNotFound)
	})
}

func TestCreationThatFinishesARenameDoesNotUndoALaterDeletion(t *testing.T) {
	runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
		interruptRename(other, 3)
		resume := pauseBeforeWrite(t, store, keys.UploadsRoot, newCreateRequest(sourceName))
		sendRequests(t, other, newCreateRequest(sourceName), newDeleteRequest(sourceName))
		requireCode(t, repostate.AlreadyExists, resume())
	})
}
