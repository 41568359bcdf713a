package bytematch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/bytematch"
)

func TestCountCommonPrefixFindsEveryPosition(t *testing.T) {
	a, b := make([]byte, 1000), make([]byte, 1000)
	for position := range b {
		require.Equal(t, position, bytematch.CountCommonPrefix(a, b[:position]))
		b[position] = 1
		require.Equal(t, position, bytematch.CountCommonPrefix(a, b))
		b[position] = 0
	}
}
