package target

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/repository/keys"
)

func TestStoredBytesIncludeEveryRootAndShard(t *testing.T) {
	const name = "team/app"
	bucket := fstest.MapFS{
		keys.GetPrefix(keys.PacksRoot, name) + "a":         {Data: make([]byte, 1)},
		keys.GetUploadsPrefix(name, 3) + "a/b":             {Data: make([]byte, 2)},
		keys.GetPrefix(keys.HintsRoot, name) + "a":         {Data: make([]byte, 4)},
		keys.GetPrefix(keys.PacksRoot, name+"-copy") + "a": {Data: make([]byte, 8)},
	}
	size, err := sumRepositoryBytes(bucket, name)
	require.NoError(t, err)
	assert.EqualValues(t, 7, size)
}
