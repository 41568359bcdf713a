package grep_test

import (
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/grep"
)

func TestLargeProgramIsRefusedBeforeItIsCompiled(t *testing.T) {
	for _, pattern := range []string{
		"(?:" + strings.Repeat("()", 494) + "){1000}", "(?:" + strings.Repeat("a", 980) + "){1000,}", "(?:(?:" + strings.Repeat("a?b", 300) + "){0,30}){30}",
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := grep.Compile(pattern, grep.Options{})
		runtime.ReadMemStats(&after)
		require.ErrorContains(t, err, "limit of 2000 elements")
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(1<<20), "%.20s", pattern)
	}
	for _, pattern := range []string{`\w{1000}\d`, "a{0,990}", strings.Repeat("()", 500), "(?:(?:abcdefgh){1000}){0}"} {
		_, err := grep.Compile(pattern, grep.Options{})
		require.NoError(t, err, "%.20s", pattern)
	}
}
