package odb

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestWritersOfLargePacksShareTheWriteAheadBudget(t *testing.T) {
	budget := writeAheadBudget{totalBytes: 2 * maxWriteAheadBytes}
	for range 100 {
		budget.addWriter(windowBytes)
	}
	var actual []int64
	var removals []func()
	for range 16 {
		removals = append(removals, budget.addWriter(1<<30))
		actual = append(actual, budget.getBytesPerWriter()>>20)
	}
	assert.Equal(t, []int64{16, 16, 10, 8, 6, 5, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4}, actual)
	for _, remove := range removals {
		remove()
	}
	assert.EqualValues(t, maxWriteAheadBytes, budget.getBytesPerWriter())
}
