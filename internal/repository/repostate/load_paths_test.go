package repostate

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// loadPathModel holds a replayed log, and a reader that follows it by slots, deltas and full checkpoints.
type loadPathModel struct {
	replayed *State
	reader   *lazyReader
	// base is the state of the last full checkpoint.
	base         *State
	requestCount int
	// refsByRun stands for a cache of encoded runs.
	refsByRun map[cachedRunKey][]Ref
}

type cachedRunKey struct {
	version *RunVersion
	names   NameRange
}

// drawToggles returns a push that deletes the existing branches in a range, or creates its absent ones. It may exceed maxTombstoneCount.
func drawToggles(t *rapid.T, state *State) Operation {
	first, count := rapid.IntRange(0, 600).Draw(t, "first branch"), rapid.SampledFrom([]int{1, 300, 600}).Draw(t, "branch count")
	isDeletion, push := rapid.Bool().Draw(t, "is deletion"), newPush()
	for index := first; index < first+count; index++ {
		ref, exists := state.MustViewRefs().Get(fmt.Sprint(branchPrefix, "agent/", index))
		if exists && isDeletion {
			push.Push.Updates = append(push.Push.Updates, RefUpdate{Name: ref.Name, Old: ref.ID})
		} else if !exists && !isDeletion {
			push.Push.Updates = append(push.Push.Updates, newUpdate(fmt.Sprint("agent/", index), 0, 1))
		}
	}
	return push
}

func drawOtherOperation(t *rapid.T, state *State) Operation {
	oids := []string{rapid.SampledFrom([]string{"a", "b", "c"}).Draw(t, "oid")}
	pattern := branchPrefix + rapid.SampledFrom([]string{"agent/*", "agent/4*", "*"}).Draw(t, "pattern")
	return rapid.SampledFrom([]Operation{
		drawToggles(t, state), drawToggles(t, state),
		{AddLFSObjects: &AddLFSObjects{Objects: []LFSObject{{OID: oids[0], LFSPrefix: "lfs/"}}}},
		{CondemnLFSObjects: &CondemnLFSObjects{OIDs: oids}},
		{RetireLFSObjects: &RetireLFSObjects{OIDs: oids}},
		{Configure: &Configure{RefRules: []RefRule{{Pattern: pattern, ExpireAfterSeconds: rapid.Int64Range(0, 5).Draw(t, "lifetime")}}}},
		{Configure: &Configure{Protect: []string{branchPrefix + "agent/400"}}},
		{Configure: &Configure{Unprotect: []string{branchPrefix + "agent/400"}}},
		{Delete: &Delete{}},
	}).Draw(t, "operation")
}

// appendSlot decides a slot on both states, and applies it only to the replayed one.
func (m *loadPathModel) appendSlot(t *rapid.T, isReaderCurrent bool) *SlotRecord {
	proposals := drawProposals(t, m.replayed, &m.requestCount)
	for number := range rapid.IntRange(1, 2).Draw(t, "other operation count") {
		operation := drawOtherOperation(t, m.replayed)
		operation.ValidatedAt = m.replayed.Slot + 1
		proposals = slices.Insert(proposals, rapid.IntRange(0, len(proposals)).Draw(t, "index"), Proposal{newWindow(m.replayed, 100+number), &operation})
	}
	stamp := Stamp{Time: NewTimestamp(time.Unix(int64(m.replayed.Slot), 0))}
	frame := m.replayed.Decide(proposals, stamp).Encode()
	if isReaderCurrent {
		var decided *SlotRecord
		m.reader.readRefs(func(refs RefView) { decided = refs.Decide(proposals, stamp) })
		require.Equal(t, frame, decided.Encode(), "the slot depends on how its writer was loaded")
	}
	record, err := DecodeRecord(frame, m.replayed.Slot+1)
	require.NoError(t, err)
	require.Zero(t, m.replayed.CountContradictions(record))
	m.replayed = m.replayed.Apply(record)
	return record
}

func (m *loadPathModel) applySlot(t *rapid.T) {
	record := m.appendSlot(t, true)
	m.reader.state = m.reader.state.CopyWithUnloadedBlocks().TryApply(record)
	require.NotNil(t, m.reader.state, "the slot needs a block")
}

// skipSlots moves the reader by the checkpoint of a writer that has itself loaded only a full checkpoint and a delta.
func (m *loadPathModel) skipSlots(t *rapid.T) {
	writer := m.loadStoredState(t)
	for range rapid.IntRange(1, 3).Draw(t, "slot count") {
		writer.state = writer.state.TryApply(m.appendSlot(t, false))
	}
	var checkpoint *Checkpoint
	writer.readRefs(func(refs RefView) { checkpoint = refs.NewCheckpoint(m.base.Slot) })
	require.True(t, checkpoint.MatchesState(m.replayed))
	if checkpoint.BaseSlot == 0 {
		m.base, m.reader.table = m.replayed, checkpoint.DetachRefs()
	}
	stored, err := DecodeCheckpoint(checkpoint.Encode(), m.replayed.Slot, checkpoint.BaseSlot)
	require.NoError(t, err)
	m.reader.state = m.reader.state.ApplyCheckpoint(stored)
}

func (m *loadPathModel) loadStoredState(t *rapid.T) *lazyReader {
	delta := m.replayed.NewCheckpoint(m.base.Slot)
	if delta.BaseSlot == 0 || m.base.Slot == m.replayed.Slot {
		return newLazyReader(t, m.replayed)
	}
	reader := newLazyReader(t, m.base)
	reader.state = reader.state.ApplyCheckpoint(delta)
	return reader
}

func (m *loadPathModel) applyReset(*rapid.T) {
	record := (&Reset{State: m.replayed.NewCheckpoint(0)}).NewRecord("repair", Stamp{Time: m.replayed.Time})
	m.replayed, m.reader.state = m.replayed.Apply(record), m.reader.state.TryApply(record)
}

func (m *loadPathModel) compareStates(t *rapid.T) {
	now, reader := m.replayed.Time.ToTime(), &lazyReader{t: t, state: m.reader.state.CopyWithUnloadedBlocks(), table: m.reader.table}
	expectedRefs, expectedExpiry := m.replayed.MustViewRefs().ListExpiredRefs(now)
	var expired []Ref
	var nextExpiry time.Time
	reader.readRefs(func(refs RefView) { expired, nextExpiry = refs.ListExpiredRefs(now) })
	require.True(t, slices.Equal(expectedRefs, expired), "the expired refs differ")
	require.Equal(t, nextExpiry, GetEarlierExpiry(nextExpiry, expectedExpiry))
	for _, base := range reader.state.ListLikelyBases() {
		ref, _ := m.replayed.MustViewRefs().Get(base.Name)
		require.Equal(t, ref.ID, base.ID, base.Name)
	}
	reader.readRefs(RefView.RequireAll)
	require.True(t, reader.state.NewCheckpoint(0).MatchesState(m.replayed))
	var cached []Ref
	for run := range reader.state.MustViewRefs().IterateRuns(NewPrefixRange("")) {
		key := cachedRunKey{run.Version, run.Names}
		if _, isCached := m.refsByRun[key]; !isCached {
			m.refsByRun[key] = slices.Collect(run.All())
		}
		cached = append(cached, m.refsByRun[key]...)
	}
	require.True(t, slices.Equal(slices.Collect(m.replayed.MustViewRefs().All()), cached), "a cached run is outdated")
}

func TestStateDoesNotDependOnHowItWasLoaded(t *testing.T) {
	t.Parallel()
	initial := newStateWithBranches(1200)
	for _, operation := range []Operation{
		{AddLFSObjects: &AddLFSObjects{Objects: []LFSObject{{OID: "a", LFSPrefix: "lfs/"}, {OID: "b", LFSPrefix: "lfs/"}}}},
		{CondemnLFSObjects: &CondemnLFSObjects{OIDs: []string{"a", "b"}}},
		{Configure: &Configure{RefRules: []RefRule{{Pattern: branchPrefix + "agent/4*", ExpireAfterSeconds: 6}}}},
	} {
		initial = applyOperation(initial, operation)
	}
	rapid.Check(t, func(t *rapid.T) {
		model := &loadPathModel{replayed: initial, base: initial, reader: newLazyReader(t, initial), refsByRun: map[cachedRunKey][]Ref{}}
		actions := []func(*rapid.T){
			model.applySlot, model.skipSlots, model.applySlot, model.skipSlots, model.applyReset,
			func(t *rapid.T) { model.reader = model.loadStoredState(t) },
			func(*rapid.T) { model.base = model.replayed },
		}
		for range 5 {
			actions[rapid.IntRange(0, len(actions)-1).Draw(t, "action")](t)
			model.compareStates(t)
		}
	})
}
