package repostate

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/process/frame"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// cohortMachine applies each slot to a state that is never collapsed, to one that always is, and to one that skips every Seal and Unseal.
type cohortMachine struct {
	*machine
	random              *rand.Rand
	collapsed, unsealed *State
	records             map[uint64]*SlotRecord
	// comparesKeysOnly allows retained packs in another order, and those that only their live cohort keeps beside a narrowed pin.
	comparesKeysOnly bool
}

func newCohortMachine(t *testing.T, seed uint64) *cohortMachine {
	m := &cohortMachine{machine: newMachine(t), random: rand.New(rand.NewPCG(seed, 0)), collapsed: &State{}, unsealed: &State{}, records: map[uint64]*SlotRecord{}}
	m.submit(Operation{Create: &Create{}})
	return m
}

func (m *cohortMachine) newPack() *Pack {
	key := keys.GetPackKey("team/project", m.state.Slot, sha256.Sum256(fmt.Append(nil, m.state.Slot)))
	return &Pack{Key: key, Base: m.state.Slot, ObjectCount: 1 + m.random.Uint32N(5)}
}

// submit requires that both forms give operation the same verdict and the same effect.
func (m *cohortMachine) submit(operation Operation) Verdict {
	operation.ValidatedAt = cmp.Or(operation.ValidatedAt, m.state.Slot)
	expectedVerdict := m.collapsed.EvaluateOperation(&operation)
	record := m.commit(Proposal{UploadWindow: newWindow(m.state, 0), Operation: &operation})
	verdict := record.Decisions[0].Verdict
	require.Equal(m, expectedVerdict.Code, verdict.Code)
	m.records[record.Slot], m.collapsed = record, m.collapsed.Apply(record).CollapseCohorts()
	withoutSeals := *record
	if operation.Seal != nil || operation.Unseal != nil || operation.SealRetained != nil {
		withoutSeals.Decisions = DecisionList{{Operation: &Operation{Fence: &Fence{}}, Verdict: verdict}}
	}
	m.unsealed = m.unsealed.Apply(&withoutSeals)

	checkpoint, err := DecodeFullCheckpoint(m.collapsed.NewCheckpoint(0).Encode())
	require.NoError(m, err)
	require.True(m, checkpoint.MatchesState(m.state), "slot %d: %s", record.Slot, operation.GetKind())
	loaded, members := new(State).ApplyCheckpoint(checkpoint), CohortMembers{}
	for _, placeholder := range loaded.ListCollapsedCohorts() {
		members[placeholder] = m.loadMembers(placeholder)
	}
	if m.comparesKeysOnly {
		protected := NewKeySet(loaded.ExpandCohorts(members).ListLiveAndPinnedPacks())
		require.Equal(m, NewKeySet(m.state.ListLiveAndPinnedPacks()), protected, "slot %d: %s", record.Slot, operation.GetKind())
		require.Subset(m, protected, NewKeySet(m.unsealed.ListLiveAndPinnedPacks()), "slot %d: %s", record.Slot, operation.GetKind())
		return verdict
	}
	require.Equal(m, encodeValue(m.state.Metadata), encodeValue(loaded.ExpandCohorts(members).Metadata), "slot %d: %s", record.Slot, operation.GetKind())
	require.Equal(m, describePacks(m.unsealed), describePacks(m.state.DissolveCohorts()))
	require.Equal(m, len(m.state.Packs), m.collapsed.CountPacks())
	return verdict
}

func (m *cohortMachine) loadMembers(placeholder *Pack) []*Pack {
	return placeholder.UpdateMembers(placeholder.Cohort.FindMembers(m.records[placeholder.Cohort.Slot]))
}

// describePacks omits Pack.UnsealedSlot, which a state without seals lacks.
func describePacks(state *State) []byte {
	described := Metadata{RoutingRuns: state.RoutingRuns}
	clearUnsealedSlot := func(pack Pack) *Pack { pack.UnsealedSlot = 0; return &pack }
	for _, pack := range state.Packs {
		described.Packs = append(described.Packs, clearUnsealedSlot(*pack))
	}
	for _, retained := range state.Retained {
		described.Retained = append(described.Retained, RetainedPack{Pack: clearUnsealedSlot(*retained.Pack), RemovedAt: retained.RemovedAt})
	}
	return encodeValue(described)
}

func (m *cohortMachine) addPacks(count int) {
	for range count {
		m.submit(Operation{Condemn: &Condemn{}, Pack: m.newPack()})
	}
}

// coverPacks adds a run with some of the runs, and with the uncovered packs in a random order.
func (m *cohortMachine) coverPacks() {
	run := &RoutingRun{ID: m.state.Slot + 1, Parts: []*Pack{m.newPack()}}
	replacement := &ReplaceRuns{Run: run}
	for _, input := range m.state.RoutingRuns[m.random.IntN(len(m.state.RoutingRuns)+1):] {
		replacement.Inputs, run.ObjectCount = append(replacement.Inputs, RunInput{RunID: input.ID, Offset: run.ObjectCount}), run.ObjectCount+input.ObjectCount
	}
	packs := copyWithout(m.state.Packs, func(pack *Pack) bool { return isSealed(pack) || m.state.RoutingRuns.FindRun(pack.Route.RunID) >= 0 })
	if index := m.random.IntN(3*len(packs) + 1); index < len(packs) {
		packs = slices.Concat(packs[index:], packs[:index])
	}
	for _, pack := range packs {
		replacement.Inputs, run.ObjectCount = append(replacement.Inputs, RunInput{PackKey: pack.Key, Offset: run.ObjectCount}), run.ObjectCount+pack.ObjectCount
	}
	m.submit(Operation{ReplaceRuns: replacement})
}

// planSeal returns the Seal of a part of a sealable range, or a Fence if there is none.
func (m *cohortMachine) planSeal() Operation {
	ranges := m.collapsed.ListSealableRanges()
	if len(ranges) == 0 {
		return Operation{Fence: &Fence{}}
	}
	packs := ranges[m.random.IntN(len(ranges))]
	packs = packs[m.random.IntN(len(packs))/2:]
	return Operation{Seal: &Seal{Packs: packs[:len(packs)-m.random.IntN(len(packs))/2]}}
}

func (m *cohortMachine) drawKeys() (packKeys []string) {
	for _, index := range m.random.Perm(len(m.state.Packs))[:min(len(m.state.Packs), 2)] {
		packKeys = append(packKeys, m.state.Packs[index].Key)
	}
	return packKeys
}

func (m *cohortMachine) unsealRandomCohort() {
	if placeholders := m.collapsed.ListCollapsedCohorts(); placeholders != nil {
		placeholder := placeholders[m.random.IntN(len(placeholders))]
		m.submit(Operation{Unseal: NewUnseal(m.loadMembers(placeholder))})
	}
}

func (m *cohortMachine) deleteAndRestore() {
	m.submit(Operation{Delete: &Delete{}})
	pinID := m.state.Sequence
	if m.random.IntN(4) == 0 {
		m.submit(Operation{Unpin: &Unpin{PinIDs: []uint64{pinID}}})
		pinID = 0
	}
	require.True(m, m.submit(Operation{Create: &Create{RestoredPinID: pinID}}).IsAccepted())
}

func TestBothFormsOfCohortsEqualAStateWithoutSeals(t *testing.T) {
	t.Parallel()
	sealedStepCount := 0
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			m := newCohortMachine(t, seed)
			lateSeal := m.planSeal()
			steps := []func(){
				func() { m.addPacks(3) }, func() { m.addPacks(2); m.coverPacks() }, m.coverPacks, m.unsealRandomCohort, m.deleteAndRestore,
				func() { m.submit(m.planSeal()) }, func() { m.submit(m.planSeal()) },
				func() { m.submit(lateSeal); lateSeal = m.planSeal() },
				func() { m.submit(Operation{Replace: &Replace{Inputs: m.drawKeys()}, Pack: m.newPack()}) },
				func() {
					m.submit(Operation{Condemn: &Condemn{Inputs: m.drawKeys()}})
					m.submit(lateSeal)
					m.submit(Operation{Retire: &Retire{IsCancellation: m.random.IntN(4) == 0}})
				},
				func() { m.submit(Operation{AddPin: &AddPin{Holder: "team/fork"}}) },
				func() { m.submit(Operation{Unpin: &Unpin{PinIDs: []uint64{m.state.Sequence - m.random.Uint64N(8)}}}) },
				func() {
					if runs := m.state.RoutingRuns; runs != nil && m.random.IntN(3) == 0 {
						m.submit(Operation{ReplaceRuns: &ReplaceRuns{Inputs: []RunInput{{RunID: runs[0].ID}}}})
					}
				},
			}
			for range 80 {
				if steps[m.random.IntN(len(steps))](); m.collapsed.ListCollapsedCohorts() != nil {
					sealedStepCount++
				}
			}
		})
	}
	assert.Greater(t, sealedStepCount, 500)
}

func newSealedMachine(t *testing.T) *cohortMachine {
	m := newCohortMachine(t, 0)
	m.addPacks(3)
	m.submit(Operation{ReplaceRuns: &ReplaceRuns{
		Run:    &RoutingRun{ID: 1, ObjectCount: 30, Parts: []*Pack{m.newPack()}},
		Inputs: []RunInput{{PackKey: m.state.Packs[0].Key}, {PackKey: m.state.Packs[1].Key, Offset: 10}, {PackKey: m.state.Packs[2].Key, Offset: 20}},
	}})
	m.submit(Operation{Seal: &Seal{Packs: m.state.Packs[:2]}})
	require.Len(t, m.collapsed.Packs, 2)
	return m
}

func TestSealedPackIsNoInputBeforeItsUnseal(t *testing.T) {
	m := newSealedMachine(t)
	inputs := []string{m.state.Packs[1].Key, m.state.Packs[2].Key}
	assert.Equal(t, Superseded, m.submit(Operation{Condemn: &Condemn{Inputs: inputs}}).Code)
	assert.Equal(t, Superseded, m.submit(Operation{Replace: &Replace{Inputs: inputs}, Pack: m.newPack()}).Code)

	unseals := m.state.ListUnseals(inputs)
	require.Len(t, unseals, 1)
	m.submit(unseals[0])

	assert.True(t, m.submit(Operation{Condemn: &Condemn{Inputs: inputs}}).IsAccepted())
}

func TestSealWithAGapHasNoEffect(t *testing.T) {
	m := newSealedMachine(t)
	m.unsealRandomCohort()
	m.submit(Operation{Seal: &Seal{Packs: []*Pack{m.state.Packs[0], m.state.Packs[2]}}})
	assert.Empty(t, m.collapsed.ListCollapsedCohorts())
}

func TestOnlyASealAddsAPlaceholder(t *testing.T) {
	packs := newSealedMachine(t).collapsed.Packs
	for _, operation := range []Operation{{Create: &Create{Packs: packs}}, {Seal: &Seal{Packs: packs}}, {Seal: &Seal{}}, {Unseal: &Unseal{Packs: []*Pack{nil}}}} {
		assert.Equal(t, Invalid, new(State).EvaluateOperation(&operation).Code)
		_, err := DecodeManifest((&Manifest{Operation: &operation}).Encode())
		assert.ErrorIs(t, err, ErrDamaged)
	}
}

// The routes in the Unseal would send the lookups of a collapsed state to the wrong packs.
func TestDelayedUnsealKeepsALaterCohortOfTheSamePacks(t *testing.T) {
	m := newSealedMachine(t)
	delayed := Operation{ValidatedAt: m.state.Slot, Unseal: NewUnseal(m.state.Packs[:2])}
	m.unsealRandomCohort()
	m.submit(Operation{ReplaceRuns: &ReplaceRuns{Inputs: []RunInput{{RunID: 1}}}})
	m.submit(Operation{ReplaceRuns: &ReplaceRuns{
		Run:    &RoutingRun{ID: 2, ObjectCount: 30, Parts: []*Pack{m.newPack()}},
		Inputs: []RunInput{{PackKey: m.state.Packs[0].Key}, {PackKey: m.state.Packs[1].Key, Offset: 5}},
	}})
	m.submit(Operation{Seal: &Seal{Packs: m.state.Packs[:2]}})

	m.submit(delayed)

	assert.Len(t, m.collapsed.ListCollapsedCohorts(), 1)
}

func TestListOfAllPacksRefusesACollapsedState(t *testing.T) {
	m := newSealedMachine(t)
	assert.Len(t, m.state.ListLiveAndPinnedPacks(), 3)
	assert.PanicsWithValue(t, ErrCollapsed, func() { m.collapsed.ListLiveAndPinnedPacks() })
}

func FuzzDecodeMembers(f *testing.F) {
	members := []*Pack{{Key: "packs/team/project/1-00.pack"}}
	cohort := &Cohort{Digest: computeCohortDigest(members)}
	f.Add(encodeValue(&memberList{Packs: members}))
	f.Fuzz(func(t *testing.T, body []byte) {
		if decoded, err := cohort.DecodeMembers(frame.Encode(memberListMagic, FormatVersion, body)); err != nil {
			require.ErrorIs(t, err, ErrDamaged)
		} else {
			require.Equal(t, cohort.Digest, computeCohortDigest(decoded))
		}
	})
}
