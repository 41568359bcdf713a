package target

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

func TestStoredBytesIncludeEveryRootAndShard(t *testing.T) {
	const name = "team/app"
	store := objstore.NewMemory()
	for key, size := range map[string]int{
		keys.GetPrefix(keys.PacksRoot, name) + "a":         1,
		keys.GetUploadsPrefix(name, 3) + "a/b":             2,
		keys.GetPrefix(keys.HintsRoot, name) + "a":         4,
		keys.GetPrefix(keys.PacksRoot, name+"-copy") + "a": 8,
	} {
		require.NoError(t, store.Create(t.Context(), key, make([]byte, size)))
	}
	size, err := sumRepositoryBytes(t.Context(), store, name)
	require.NoError(t, err)
	assert.EqualValues(t, 7, size)
}
