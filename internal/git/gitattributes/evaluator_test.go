package gitattributes_test

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/gitattributes"
)

func parseRootFile(content string) *gitattributes.Rules {
	return (*gitattributes.Rules)(nil).AddFile("", []byte(content))
}

func TestExpensiveLookupEndsWithItsContextOrItsStepLimit(t *testing.T) {
	name := strings.Repeat("a", 250)
	canceledContext, cancel := context.WithCancel(t.Context())
	cancel()
	for kind, test := range map[string]struct{ rules, path string }{
		"long sets":       {strings.Repeat("*["+strings.Repeat("b", 2000)+"] filter=lfs\n", 10), name},
		"long name":       {"*" + strings.Repeat("a", 1000) + "b? filter=lfs", strings.Repeat(name, 100)},
		"deep path":       {"**/" + strings.Repeat("a/", 900) + "b/? filter=lfs", strings.Repeat("a/", 2000) + "a"},
		"many attributes": {strings.Repeat("*"+strings.Repeat(" a", 1000)+"\n", 200), "a"},
	} {
		rules := parseRootFile(test.rules)
		_, err := gitattributes.NewEvaluator(1_000_000).HasLFSFilter(t.Context(), rules, test.path)
		require.ErrorIs(t, err, gitattributes.ErrTooLarge, kind)
		_, err = gitattributes.NewEvaluator(math.MaxInt64).HasLFSFilter(canceledContext, rules, test.path)
		require.ErrorIs(t, err, context.Canceled, kind)
	}
}

func TestLookupSkipsTheLiteralRulesOfOtherPaths(t *testing.T) {
	const fileCount, maxStepsPerFile = 5000, 1000
	var content strings.Builder
	for index := range fileCount {
		fmt.Fprintf(&content, "/Assets[[:space:]]%d/model.bin filter=lfs\nname-%d filter=lfs\n", index, index)
	}
	rules, evaluator := parseRootFile(content.String()), gitattributes.NewEvaluator(fileCount*maxStepsPerFile)
	for index := range fileCount {
		for format, expected := range map[string]bool{"assets %d/model.bin": true, "sub/name-%d": true, "other %d/model.bin": false} {
			hasFilter, err := evaluator.HasLFSFilter(t.Context(), rules, fmt.Sprintf(format, index))
			require.NoError(t, err)
			require.Equal(t, expected, hasFilter, format)
		}
	}
}

func TestMemoryPerByteCoversTheDensestFiles(t *testing.T) {
	var macros strings.Builder
	for index := range int64(30_000) {
		fmt.Fprintf(&macros, "[attr]%s %s\n", strconv.FormatInt(index, 36), strconv.FormatInt(index+1, 36))
	}
	measureHeap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	for _, content := range []string{
		strings.Repeat("a b\n", 100_000), strings.Repeat("\n", 400_000), strings.Repeat("a"+strings.Repeat(" b", 1000)+"\n", 200),
		strings.Repeat(strings.Repeat("/", 2000)+" b\n", 200), macros.String(),
	} {
		heapBefore := measureHeap()
		rules := parseRootFile(content)
		// The other half is for the content and for a lookup.
		assert.Less(t, measureHeap()-heapBefore, len(content)*gitattributes.MemoryPerByte/2, "%.20q", content)
		runtime.KeepAlive(rules)
	}
}
