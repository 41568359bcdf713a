package readahead_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/repository/odb/readahead"
)

func TestGetAncestorLimit(t *testing.T) {
	for name, test := range map[string]struct{ usedCount, knownCount, batchSize, expected int }{
		"first commit":          {1, 1, 1, 0},
		"short walk":            {11, 12, 1, 40},
		"wide batch":            {101, 400, 256, 4},
		"long walk":             {1000, 1500, 1, 2500},
		"unused earlier reads":  {1000, 5000, 1, 1024},
		"limit of a large walk": {1e6, 1e6, 2, 1 << 15},
	} {
		progress := readahead.WalkProgress{UsedCount: test.usedCount, KnownCount: test.knownCount}
		assert.Equal(t, test.expected, progress.GetAncestorLimit(test.batchSize), name)
	}
}

func TestListCommitMisses(t *testing.T) {
	inMemory := map[string][]string{"merge3": {"merge2", "source3"}, "merge2": {"merge1", "source2"}, "merge1": {"root", "source1"}, "root": nil}
	findParents := func(commit string) ([]string, bool) {
		parents, isInMemory := inMemory[commit]
		return parents, isInMemory
	}
	for maxExpandedCount, expected := range map[int][]string{
		0:   {"source4"},
		2:   {"source4", "source3", "source2"},
		100: {"source4", "source3", "source2", "source1"},
	} {
		assert.Equal(t, expected, readahead.ListCommitMisses([]string{"root", "source4", "merge3"}, maxExpandedCount, findParents))
	}
}
