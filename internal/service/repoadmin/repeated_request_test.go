package repoadmin_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

func TestCopyOfARejectedForkOrRenameNamesTheSameRepository(t *testing.T) {
	takeTarget, deleteSource := newCreateRequest(targetName), newDeleteRequest(sourceName)
	for _, send := range []request{addKey(forkSource), addKey(renameSource)} {
		for _, changes := range [][]request{{takeTarget, newDeleteRequest(targetName), deleteSource}, {deleteSource, newCreateRequest(sourceName), takeTarget}} {
			runWithSource(t, func(t *testing.T, _ objstore.Store, other instance) {
				sendRequests(t, other, takeTarget, newDeleteRequest(targetName), changes[0])
				firstErr := send(t.Context(), other)
				require.Error(t, firstErr)
				sendRequests(t, other, changes[1:]...)
				require.EqualError(t, send(t.Context(), other), firstErr.Error())
			})
		}
	}
}

func TestLimitOfProtectedPatternsCountsTheResultingSet(t *testing.T) {
	patterns := make([]string, 1001)
	for index := range patterns {
		patterns[index] = fmt.Sprint("release-", index)
	}
	runWithSource(t, func(t *testing.T, _ objstore.Store, other instance) {
		protectAll := newConfigureRequest(repoadmin.Changes{Protect: patterns[:1000]})
		sendRequests(t, other, addKey(protectAll), addKey(protectAll), protectAll)
		requireCode(t, repostate.Invalid, newConfigureRequest(repoadmin.Changes{Protect: patterns[1000:]})(t.Context(), other))
		sendRequests(t, other, newConfigureRequest(repoadmin.Changes{Protect: patterns[1000:], Unprotect: patterns[:1]}))
		require.ErrorIs(t, addKey(protectAll)(t.Context(), other), commit.ErrChangedAgain)
		require.Len(t, other.Sync(sourceName).Protected, 1000)
	})
}
