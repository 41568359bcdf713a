package repoadmin_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// targetUploadPrefix is where a rename first writes after its freeze and its pin.
const targetUploadPrefix = keys.UploadsRoot + string(targetName)

var renameSourceWithKey = addKey(renameSource)

func TestCopyOfARejectedRenameJoinsNoOtherRename(t *testing.T) {
	runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
		resumeCopy := pauseBeforeWrite(t, store, keys.UploadsRoot, renameSourceWithKey)
		sendRequests(t, other, newCreateRequest(targetName))
		requireCode(t, repostate.AlreadyExists, renameSourceWithKey(t.Context(), other))
		sendRequests(t, other, newDeleteRequest(targetName))
		resumeOtherClient := pauseBeforeWrite(t, store, targetUploadPrefix, renameSource)
		copyErr := resumeCopy()
		assert.False(t, other.Sync(targetName).Exists())
		require.NoError(t, resumeOtherClient())
		requireCode(t, repostate.AlreadyExists, copyErr)
	})
}

func TestCopyOfARejectedRenameIsRejectedAfterAnotherRename(t *testing.T) {
	runWithSource(t, func(t *testing.T, _ objstore.Store, other instance) {
		sendRequests(t, other, newCreateRequest(targetName))
		requireCode(t, repostate.AlreadyExists, renameSourceWithKey(t.Context(), other))
		sendRequests(t, other, newDeleteRequest(targetName), renameSource)
		requireCode(t, repostate.AlreadyExists, renameSourceWithKey(t.Context(), other))
	})
}

func TestRejectionIsRecordedAfterCancelingAnotherClientsRename(t *testing.T) {
	runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
		resumeOtherClient := pauseBeforeWrite(t, store, targetUploadPrefix, renameSource)
		sendRequests(t, other, newCreateRequest(targetName))
		requireCode(t, repostate.AlreadyExists, renameSourceWithKey(t.Context(), other))
		requireCode(t, repostate.AlreadyExists, resumeOtherClient())
		sendRequests(t, other, newDeleteRequest(targetName))
		requireCode(t, repostate.AlreadyExists, renameSourceWithKey(t.Context(), other))
		requireFirstCommit(t, store, sourceName)
	})
}

func TestNoCopyIsRejectedAfterOneHasStartedOrJoinedARename(t *testing.T) {
	for name, startRename := range map[string]request{"started": renameSourceWithKey, "joined": renameSource} {
		t.Run(name, func(t *testing.T) {
			runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
				sendRequests(t, other, newCreateRequest(targetName))
				resumeRefusal := pauseBeforeWrite(t, store, keys.UploadsRoot, renameSourceWithKey)
				sendRequests(t, other, newDeleteRequest(targetName))
				resumeStarter := pauseBeforeWrite(t, store, targetUploadPrefix, startRename)
				resumeJoiner := pauseBeforeWrite(t, store, targetUploadPrefix, renameSourceWithKey)
				assert.NoError(t, resumeRefusal())
				assert.NoError(t, resumeJoiner())
				assert.Equal(t, repostate.Redirected, other.Sync(sourceName).Status)
				require.NoError(t, resumeStarter())
			})
		})
	}
}

func TestCopyOfARenameThatFoundItsRedirectIsNotAppliedLater(t *testing.T) {
	runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
		sendRequests(t, other, renameSource, renameSourceWithKey, newRenameRequest(targetName, sourceName))
		require.ErrorIs(t, renameSourceWithKey(t.Context(), other), commit.ErrChangedAgain)
		requireFirstCommit(t, store, sourceName)
	})
}

func TestRenameWithAKeyReplacesOneThatLostItsTarget(t *testing.T) {
	runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
		resumeOtherClient := pauseBeforeWrite(t, store, targetUploadPrefix, renameSource)
		sendRequests(t, other, newCreateRequest(targetName), newDeleteRequest(targetName), renameSourceWithKey, renameSourceWithKey)
		requireCode(t, repostate.AlreadyExists, resumeOtherClient())
		requireFirstCommit(t, store, targetName)
	})
}

func TestCopyOfARenameDoesNotDescribeATargetThatIsGone(t *testing.T) {
	for _, change := range []request{newDeleteRequest(targetName), newRenameRequest(targetName, "team/third")} {
		runWithSource(t, func(t *testing.T, _ objstore.Store, other instance) {
			sendRequests(t, other, addKey(renameSource), addKey(renameSource), change)
			require.ErrorIs(t, addKey(renameSource)(t.Context(), other), commit.ErrChangedAgain)
		})
	}
}
