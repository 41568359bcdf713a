package keys

import (
	"bytes"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltrane/packlog/internal/repository/reponame"
)

func TestKeyWithManifestParsesAndFitsEveryStore(t *testing.T) {
	const maxComponentLength = 255 - len("..sgwtmp.1234567890123456789")
	rapid.Check(t, func(t *rapid.T) {
		name := reponame.Name(rapid.StringMatching(`a[a.]{0,99}/a[a.]{0,99}`).Draw(t, "name"))
		manifest := bytes.Repeat([]byte{rapid.Byte().Draw(t, "byte")}, rapid.IntRange(0, 1000).Draw(t, "size"))
		upload := Upload{Expiry: maxSlot, Base: rapid.Uint64Max(maxSlot).Draw(t, "base"), Hash: [32]byte{1}, HasPack: rapid.Bool().Draw(t, "has pack")}
		upload.Shard = rapid.IntRange(0, UploadShardCount-1).Draw(t, "shard")
		key := upload.GetKeyWithManifest(name, manifest)
		require.LessOrEqual(t, len(key), MaxKeyLength)
		for component := range strings.SplitSeq(key, "/") {
			require.LessOrEqual(t, len(component), maxComponentLength)
		}
		parsed, ok := ParseUploadKey(key)
		require.True(t, ok)
		require.Equal(t, upload, parsed)
		parsedName, _ := ParseRepository(key)
		require.Equal(t, name, parsedName)
		shortKey, inlineManifest := CutManifest(key)
		require.Equal(t, upload.GetKey(name), shortKey)
		require.Equal(t, strings.TrimSuffix(shortKey, path.Ext(shortKey)), GetIdentity(key))
		require.Equal(t, GetIdentity(key), GetIdentity(shortKey))
		require.True(t, bytes.Equal(manifest, inlineManifest) || key == shortKey && len(manifest) > 360)
	})
}

func TestVersion1InlineKeyIsStillCollected(t *testing.T) {
	upload := Upload{Expiry: 17, Base: 1}
	parsed, ok := ParseUploadKey(strings.TrimSuffix(upload.GetKey(repository), "manifest") + "inline/UExN/Rg")
	require.True(t, ok)
	require.Equal(t, upload, parsed)
}
