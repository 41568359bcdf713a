package attachment

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/frame"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
)

var (
	uploadHash = sha256.Sum256([]byte("upload"))
	ownerKey   = keys.Upload{Base: 20, Expiry: 24, HasPack: true}.GetKey("team/project")
	pointer    = Pointer{
		Attachment: Attachment{Key: keys.Upload{Shard: 2, Base: 7, Expiry: 9, Hash: uploadHash, HasPack: true}.GetKeyWithManifest("team/project", []byte("manifest")), Size: 2000},
		Checksums:  blockcache.Checksums{TableOffset: 1000, Tail: []byte{1, 2, 3, 4}}, Offset: 12, Length: 900,
	}
)

func TestCopyOfAnOwnerFindsItsAttachmentsBesideIt(t *testing.T) {
	for key, expectedKey := range map[string]string{
		ownerKey: pointer.Key, keys.GetPackKey("other/name", 3, [sha256.Size]byte{}): keys.GetPackKey("other/name", 3, uploadHash),
	} {
		expected := pointer
		expected.Key = expectedKey
		parsed, err := ParseEntry(object.SHA1, key, pointer.EncodeEntry())
		require.NoError(t, err)
		assert.Equal(t, expected, parsed)
		list, err := parseList(key, EncodeList([]Pointer{pointer, pointer}).List)
		require.NoError(t, err)
		assert.Equal(t, []Attachment{expected.Attachment}, list)
	}
}

func FuzzParsePointer(f *testing.F) {
	f.Add(pointer.EncodeContent())
	f.Fuzz(func(t *testing.T, content []byte) {
		if parsed, err := parseContent(content); err == nil {
			again, err := ParseEntry(object.SHA1, ownerKey, parsed.EncodeEntry())
			if len(content) <= maxPointerBytes {
				require.NoError(t, err)
				require.Equal(t, parsed, again)
			}
			require.LessOrEqual(t, parsed.Offset+parsed.Length, parsed.Size)
		}
	})
}

func FuzzParseList(f *testing.F) {
	_, body, err := frame.Decode(listMagic, listVersion, listVersion, EncodeList([]Pointer{pointer}).List)
	require.NoError(f, err)
	f.Add(body)
	f.Add(body[:len(body)-1])
	f.Fuzz(func(t *testing.T, body []byte) {
		if list, err := parseList(ownerKey, frame.Encode(listMagic, listVersion, body)); err != nil {
			require.True(t, IsListLost(err))
			require.Empty(t, list)
		}
	})
}
