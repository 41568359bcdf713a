package repostate

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// planRetainedSeal returns a SealRetained that may replace the newest retained cohorts, or a Fence if there is no new pack to seal.
func (m *cohortMachine) planRetainedSeal() Operation {
	cohorts, firstRemovedAt := m.state.RetainedCohorts, uint64(1)
	if len(cohorts) > 0 {
		firstRemovedAt = cohorts[len(cohorts)-1].Retained.LastRemovedAt + 1
	}
	if m.state.ListSealableRetained(firstRemovedAt, math.MaxUint64) == nil {
		return Operation{Fence: &Fence{}}
	}
	if merged := cohorts[m.random.IntN(len(cohorts)+1):]; len(merged) > 0 && merged[0].Slot >= m.state.CreatedSlot {
		firstRemovedAt = merged[0].Retained.FirstRemovedAt
	}
	seal := &SealRetained{FirstRemovedAt: firstRemovedAt, Packs: m.state.ListSealableRetained(firstRemovedAt, math.MaxUint64)}
	return Operation{ValidatedAt: m.state.Slot, SealRetained: seal}
}

func (m *cohortMachine) replacePinnedPacks() {
	m.addPacks(1)
	m.submit(Operation{AddPin: &AddPin{Holder: "team/fork"}})
	m.submit(Operation{Replace: &Replace{Inputs: m.drawKeys()}, Pack: m.newPack()})
}

// changeRandomPin releases a pin, or narrows it to about half of the packs.
func (m *cohortMachine) changeRandomPin() {
	if len(m.state.Pins) == 0 {
		return
	}
	unpin := &Unpin{PinIDs: []uint64{m.state.Pins[m.random.IntN(len(m.state.Pins))].ID}}
	if kept := copyWithout(m.state.ListLiveAndPinnedPacks(), func(*Pack) bool { return m.random.IntN(2) == 0 }); len(kept) > 0 && m.random.IntN(2) == 0 {
		unpin.KeepsLFSPrefixes, unpin.KeptPacks, unpin.HolderSlot = true, NewPackSet(kept), m.state.Slot
	}
	m.submit(Operation{Unpin: unpin})
}

func TestRetainedCohortsAndNarrowedPinsProtectEveryPackOfAStateWithoutSeals(t *testing.T) {
	t.Parallel()
	sealedStepCount := 0
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			m := newCohortMachine(t, seed)
			m.comparesKeysOnly = true
			lateSeal := m.planRetainedSeal()
			steps := []func(){
				func() { m.addPacks(2); m.coverPacks(); m.submit(m.planSeal()) }, m.unsealRandomCohort,
				func() { delayed := m.planRetainedSeal(); m.deleteAndRestore(); m.submit(delayed) },
				m.replacePinnedPacks, m.replacePinnedPacks, m.replacePinnedPacks, m.changeRandomPin, m.changeRandomPin,
				func() { m.submit(m.planRetainedSeal()) },
				func() { m.submit(lateSeal); lateSeal = m.planRetainedSeal() },
			}
			for range 60 {
				if steps[m.random.IntN(len(steps))](); len(m.state.RetainedCohorts) > 0 {
					sealedStepCount++
				}
			}
		})
	}
	assert.Greater(t, sealedStepCount, 200)
}

// After the restore, ListSealableRetained omits the members of that cohort, so the next merge of cohorts would drop them.
func TestSealRetainedThatPrecedesADeletionIsRejected(t *testing.T) {
	m := newCohortMachine(t, 0)
	m.addPacks(1)
	m.submit(Operation{AddPin: &AddPin{Holder: "team/fork"}})
	m.submit(Operation{Replace: NewReplace(m.state.Packs), Pack: m.newPack()})
	delayed := Operation{ValidatedAt: m.state.Slot, SealRetained: &SealRetained{FirstRemovedAt: 1, Packs: m.state.ListSealableRetained(1, m.state.Sequence)}}
	require.True(t, m.state.EvaluateOperation(&delayed).IsAccepted())
	m.deleteAndRestore()

	assert.Equal(t, NotFound, m.state.EvaluateOperation(&delayed).Code)
}
