package verify

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestFileJoinFindsAbsentAndShortFilesInEveryPartition(t *testing.T) {
	const fileCount, defectInterval = 40_000, 1_000
	join := newFileJoin(t.Context(), t.TempDir(), 7)
	defer join.Close()
	for index := range fileCount {
		require.NoError(t, join.addFile(fmt.Sprint("key-", index), 10, uint32(index)))
	}
	var expected []incompleteFile
	for index := range 2 * fileCount {
		key, size := fmt.Sprint("key-", index), int64(10+index%2)
		if index < fileCount && index%defectInterval == 0 {
			size = int64(index/defectInterval%11) + absentSize
			expected = append(expected, incompleteFile{keyHash: join.hashKey(key), ownerIndex: uint32(index), minSize: 10, storedSize: size})
		}
		if size != absentSize {
			require.NoError(t, join.addFile(key, size, listedOwner))
		}
	}

	incomplete, err := join.listIncompleteFiles(t.Context(), maxProblemCount)

	require.NoError(t, err)
	assert.ElementsMatch(t, expected, incomplete)
	incomplete, err = join.listIncompleteFiles(t.Context(), 3)
	require.NoError(t, err)
	assert.Len(t, incomplete, 3)
}
