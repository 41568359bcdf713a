package repostate

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestCondemnWithSourcesAddsAPackOnlyWhileAllAreLive(t *testing.T) {
	machine := newMachineWithPacks(t, "main", "topic")
	source := machine.state.Packs[1]
	copySource := Operation{ValidatedAt: machine.state.Slot, Condemn: NewCopyingCondemn([]*Pack{source})}

	machine.accept(copySource, "copy")

	assert.False(t, machine.state.HasCondemnedPacks())
	assert.EqualValues(t, 1, machine.state.StagedSegmentCount, "a concurrent pruning must learn of the copy")
	assert.Equal(t, source.getContents(), machine.state.Packs[2].Contents)
	machine.accept(Operation{Replace: &Replace{Inputs: []string{source.Key}}}, "repacked")
	assert.Equal(t, Superseded, machine.state.EvaluateOperation(&copySource).Code)
}
