package mailmap_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/git/mailmap"
)

func generateFile(lineFormat string) []byte {
	var content []byte
	for index := range 60_000 {
		content = fmt.Appendf(content, lineFormat, index)
	}
	return content
}

func TestEstimateMemoryCoversAllAllocationsOfParse(t *testing.T) {
	for _, lineFormat := range []string{"<%x>\n", "<a>%x<>\n", "<a>%x<" + strings.Repeat("X", 200) + ">\n"} {
		content := generateFile(lineFormat)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		mailmap.Parse(string(content))
		runtime.ReadMemStats(&after)
		assert.Less(t, int64(after.TotalAlloc-before.TotalAlloc)+int64(len(content)), mailmap.EstimateMemory(content), "%.20q", lineFormat)
	}
}

func TestUsualFileOf3MBFitsTheSmallestMemoryLimit(t *testing.T) {
	content := generateFile("Some Name <name@example.com> <old%d@example.com>\n")
	assert.Greater(t, len(content), 3_000_000)
	assert.Less(t, mailmap.EstimateMemory(content), int64(64<<20))
}
