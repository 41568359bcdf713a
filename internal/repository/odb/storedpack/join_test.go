package storedpack

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
)

func TestJoinKeysVisitsEveryMatchOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	generateKeys := func(count int, mask uint32) []uint32 {
		keys := make([]uint32, count)
		for index := range keys {
			keys[index] = random.Uint32() & mask
		}
		slices.Sort(keys)
		return keys
	}
	for range 200 {
		mask := ^uint32(0) << (20 + random.IntN(12)) // Few bits give long runs of equal keys.
		stored, searched := generateKeys(random.IntN(1000), mask), generateKeys(1<<random.IntN(9), mask)
		var encoded []byte
		var expected, actual [][2]int
		for position, key := range stored {
			encoded = appendPair(encoded, key, uint32(position))
			for index := range searched {
				if searched[index] == key {
					expected = append(expected, [2]int{index, position})
				}
			}
		}
		file := blockcache.NewLocalFile(io.NewSectionReader(bytes.NewReader(nil), 0, 0), encoded)
		joined := Pack{Summary: &Summary{ObjectCount: uint32(len(stored))}, lookup: table{file.GetSpan(0, int64(len(encoded))), int64(len(stored))}}
		require.NoError(t, joined.JoinKeys(&blockcache.Access{}, searched, func(index int, position uint32) error {
			actual = append(actual, [2]int{index, int(position)})
			return nil
		}))
		require.Equal(t, expected, actual)
	}
}
