package heaptuner

import (
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHugePageAdviceOutlivesItsSlice(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	require.NoError(t, EnableHugePages())
	mappings, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	advisedSize := 0
	for _, match := range regexp.MustCompile(`\nSize: +(\d+) kB\n(\w+:.*\n)*VmFlags:.* hg`).FindAllSubmatch(mappings, -1) {
		kibibytes, err := strconv.Atoi(string(match[1]))
		require.NoError(t, err)
		advisedSize += kibibytes << 10
	}
	require.GreaterOrEqual(t, advisedSize, hugePageHeapSize)
}
