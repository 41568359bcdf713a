package recovery_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/keys"
)

func TestLostKeyOfTheLongestUploadStaysWithinMaxKeyLength(t *testing.T) {
	runWithFixture(t, "long refs", func(t *testing.T, f *fixture) {
		f.pushBranch(web, "main")
		missingKey, longestKey := f.pushBranch(web, "missing"), ""
		for length := 400; len(longestKey) < keys.MaxKeyLength-16; length += 8 {
			require.Less(t, length, keys.MaxKeyLength)
			longestKey = f.pushBranch(web, strings.Repeat("b/", length/2)+"end")
		}
		f.deleteKeys(missingKey)

		damagedNames, _ := f.recoverBucket()

		require.Empty(t, damagedNames)
		f.requireMoved(longestKey)
		assert.False(t, slices.ContainsFunc(maintenancetest.ListKeys(t, f.store, ""), func(key string) bool { return len(key) > keys.MaxKeyLength }))
	})
}

func TestDroppedLFSObjectOfAKeptRepositoryIsSaved(t *testing.T) {
	for description, getMissingKey := range map[string]func(packKey string) string{
		"undone slot":  func(packKey string) string { return packKey },
		"missing slot": func(string) string { return keys.GetSlotKey(web, 4) },
	} {
		runWithFixture(t, description, func(t *testing.T, f *fixture) {
			f.pushBranch(web, "main")
			f.addLFSContent(web, "kept")
			packKey, droppedKey := f.pushBranch(web, "topic"), f.addLFSContent(web, "dropped")
			f.pushBranch(web, "pointer")
			f.deleteKeys(getMissingKey(packKey))

			f.discardMissingLogs()

			lostKeys := slices.DeleteFunc(maintenancetest.ListKeys(t, f.store, keys.LostRoot), func(key string) bool { return !strings.Contains(key, keys.LFSRoot) })
			require.Len(t, lostKeys, 1)
			assert.True(t, strings.HasSuffix(lostKeys[0], droppedKey), lostKeys[0])
		})
	}
}
