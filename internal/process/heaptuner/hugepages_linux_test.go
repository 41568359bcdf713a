package heaptuner

import (
	"fmt"
	"os"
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
	require.Regexp(t, fmt.Sprintf(`\nSize: +%d kB\n(\w+:.*\n)*VmFlags:.* hg`, hugePageHeapSize>>10), string(mappings))
}
