package keys

import (
	"cmp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltrane/packlog/internal/repository/reponame"
)

const repository reponame.Name = "acme/app"

func TestKeysParseAndSortBySlot(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		first, second := rapid.Uint64Range(1, maxSlot).Draw(t, "first"), rapid.Uint64Range(1, maxSlot).Draw(t, "second")
		slot, ok := ParseSlotKey(GetSlotKey(repository, first))
		require.True(t, ok)
		require.Equal(t, first, slot)
		require.Equal(t, cmp.Compare(second, first), strings.Compare(GetSlotKey(repository, first), GetSlotKey(repository, second)))

		checkpoint := Checkpoint{Slot: first, BaseSlot: second % first}
		parsedCheckpoint, ok := ParseCheckpointKey(checkpoint.GetKey(repository))
		require.True(t, ok)
		require.Equal(t, checkpoint, parsedCheckpoint)
		require.Less(t, checkpoint.GetKey(repository), GetSlotKey(repository, second))

		upload := Upload{Expiry: first, Base: second, Hash: [32]byte{1, 2}, HasPack: rapid.Bool().Draw(t, "has pack")}
		parsedUpload, ok := ParseUploadKey(upload.GetKey(repository))
		require.True(t, ok)
		require.Equal(t, upload, parsedUpload)
		require.Equal(t, first >= second, upload.GetKey(repository) > GetUploadsStartKey(repository, 0, second))

		base, ok := ParsePackKey(GetPackKey(repository, first, upload.Hash))
		require.True(t, ok)
		require.Equal(t, first, base)
	})
}

func TestDueKeyIsNeverEarly(t *testing.T) {
	dueAt, name, ok := ParseDueKey(GetDueKey(time.Date(2030, 1, 2, 3, 4, 5, 0, time.UTC), repository, [8]byte{1}))
	require.True(t, ok)
	assert.Equal(t, repository, name)
	assert.Equal(t, time.Date(2030, 1, 2, 3, 5, 0, 0, time.UTC), dueAt)
}

func TestForeignKeysDoNotParse(t *testing.T) {
	for _, key := range []string{"", "log/acme/app/", "log/acme/app/slots/notes.txt", "uploads/acme/app/1-2-ff.pack", "due/tomorrow"} {
		_, isSlot := ParseSlotKey(key)
		_, isCheckpoint := ParseCheckpointKey(key)
		_, isUpload := ParseUploadKey(key)
		_, _, isDue := ParseDueKey(key)
		assert.False(t, isSlot || isCheckpoint || isUpload || isDue, key)
	}
}
