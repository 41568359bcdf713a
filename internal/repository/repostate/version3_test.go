package repostate_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// storedLog decides slots, and decides each one again from its stored form.
type storedLog struct {
	t     *testing.T
	state *repostate.State
}

// decideSlot returns the verdict on the last of operations. Their ValidatedAt defaults to the last slot.
func (l *storedLog) decideSlot(operations ...repostate.Operation) repostate.VerdictCode {
	l.t.Helper()
	var proposals []repostate.Proposal
	for index, operation := range operations {
		if operation.ValidatedAt == 0 {
			operation.ValidatedAt = l.state.Slot
		}
		window := repostate.UploadWindow{ID: repostate.UploadID{byte(l.state.Slot), byte(index)}, Base: l.state.Slot, Expiry: l.state.Slot + 1}
		proposals = append(proposals, repostate.Proposal{UploadWindow: window, Operation: &operation})
	}
	stored, err := repostate.DecodeRecord(l.state.Decide(proposals, repostate.Stamp{}).Encode(), l.state.Slot+1)
	require.NoError(l.t, err)
	assert.Zero(l.t, l.state.CountContradictions(stored))
	for index, decision := range stored.Decisions {
		assert.Equal(l.t, operations[index].Merges == nil, decision.Operation.Merges == nil)
		if push := operations[index].Push; push != nil {
			assert.Equal(l.t, push, decision.Operation.Push, "a slot stores the push that was uploaded")
		}
	}
	l.state = l.state.Apply(stored)
	return stored.Decisions[len(operations)-1].Verdict.Code
}

func hashCommit(content string) object.ID {
	return object.SHA1.HashObject(object.TypeCommit, []byte(content))
}

func newPushOperation(updates ...repostate.RefUpdate) repostate.Operation {
	return repostate.Operation{Push: &repostate.Push{Updates: updates}}
}

func TestMergeRequiresSourcesWithOnlyFastForwards(t *testing.T) {
	const target, source = "refs/heads/main", "refs/heads/topic"
	first, second, third := hashCommit("first"), hashCommit("second"), hashCommit("third")
	advance := newPushOperation(repostate.RefUpdate{Name: source, Old: first, New: second, Ancestry: repostate.FastForward})
	deletion := newPushOperation(repostate.RefUpdate{Name: source, Old: first})
	for name, test := range map[string]struct {
		changes  []repostate.Operation
		expected repostate.VerdictCode
	}{
		"unchanged": {nil, repostate.Accepted},
		"advanced":  {[]repostate.Operation{advance}, repostate.Accepted},
		"deleted":   {[]repostate.Operation{deletion}, repostate.Stale},
		"recreated": {[]repostate.Operation{deletion, newPushOperation(repostate.RefUpdate{Name: source, New: second})}, repostate.Stale},
		"rewritten": {[]repostate.Operation{advance, newPushOperation(repostate.RefUpdate{Name: source, Old: second, New: third})}, repostate.Stale},
	} {
		for _, sharesSlot := range []bool{false, true} {
			log := &storedLog{t, &repostate.State{}}
			log.decideSlot(newPushOperation(repostate.RefUpdate{Name: target, New: first}, repostate.RefUpdate{Name: source, New: first}))
			merge := newPushOperation(repostate.RefUpdate{Name: target, Old: first, New: third, Ancestry: repostate.FastForward})
			merge.ValidatedAt, merge.Merges = log.state.Slot, &repostate.MergeBatch{RequiredRefs: []repostate.RequiredRef{{Name: source, ID: first}}}
			var lastSlot []repostate.Operation
			for index, change := range test.changes {
				if sharesSlot && index == len(test.changes)-1 {
					lastSlot = append(lastSlot, change)
				} else {
					require.Equal(t, repostate.Accepted, log.decideSlot(change))
				}
			}
			assert.Equal(t, test.expected, log.decideSlot(append(lastSlot, merge)...), name)
			assert.Len(t, merge.Push.Updates, 1, "the proposal is immutable")
			assert.Equal(t, first, merge.Merges.RequiredRefs[0].ID, "the proposal is immutable")
		}
	}
}

func TestExactRefQuotaCountsEveryRef(t *testing.T) {
	const maxCount = 1500
	log, existing := &storedLog{t, &repostate.State{}}, newPushOperation(repostate.RefUpdate{Name: "refs/heads/main", New: hashCommit("")})
	for index := range maxCount - 1 {
		existing.Push.Updates = append(existing.Push.Updates, repostate.RefUpdate{Name: fmt.Sprint("refs/heads/agent/", index), New: hashCommit("")})
	}
	log.decideSlot(existing)
	for index, expected := range []repostate.VerdictCode{repostate.Accepted, repostate.Restricted} {
		creation := newPushOperation(repostate.RefUpdate{Name: fmt.Sprint("refs/heads/agent/new-", index), New: hashCommit("")})
		creation.Push.RefQuota = &repostate.RefQuota{MaxCount: maxCount, Patterns: []string{"refs/heads/agent/*"}, IsExact: true}
		assert.Equal(t, expected, log.decideSlot(creation))
	}
}

func TestCheckedTagDoesNotDependOnMerges(t *testing.T) {
	log, commit := &storedLog{t, &repostate.State{}}, hashCommit("checked")
	log.decideSlot(newPushOperation(repostate.RefUpdate{Name: "refs/checks/" + commit.String() + "/ci", New: commit}))
	log.decideSlot(repostate.Operation{Configure: &repostate.Configure{RefRules: []repostate.RefRule{{Pattern: "refs/tags/*", RequiredChecks: []string{"ci"}}}}})
	observedSlot, emptyMerge := log.state.Slot, newPushOperation(repostate.RefUpdate{Name: "refs/heads/main"})
	emptyMerge.Merges = &repostate.MergeBatch{}
	require.Equal(t, repostate.Accepted, log.decideSlot(emptyMerge))
	for peeled, expected := range map[object.ID]repostate.VerdictCode{commit: repostate.Accepted, hashCommit("unchecked"): repostate.Protected} {
		tag := newPushOperation(repostate.RefUpdate{Name: "refs/tags/" + peeled.String(), New: object.SHA1.HashObject(object.TypeTag, nil), Peeled: peeled})
		tag.ValidatedAt, tag.Push.ChecksPeeledTags = observedSlot, true
		assert.Equal(t, expected, log.decideSlot(tag))
	}
}

// Release 0.4.0 ignores RefQuota.IsExact, and stores an accepted push as the key of its pack, which has that field.
func TestQuotaInTheKeyOfAPackIsVerifiedByTheRulesOfItsVersion(t *testing.T) {
	const existingCount = 1500
	log, existing := &storedLog{t, &repostate.State{}}, newPushOperation()
	for index := range existingCount {
		existing.Push.Updates = append(existing.Push.Updates, repostate.RefUpdate{Name: fmt.Sprint("refs/heads/agent/", index), New: hashCommit("")})
	}
	log.decideSlot(existing)
	for _, test := range []struct {
		maxCount      int64
		isInKey       bool
		version       byte
		expectedCount int
	}{{existingCount, true, 3, 0}, {existingCount, false, 3, 1}, {10, true, 3, 1}, {existingCount, true, 0, 1}} {
		push := newPushOperation(repostate.RefUpdate{Name: "refs/heads/agent/new", New: hashCommit("")})
		push.Push.RefQuota = &repostate.RefQuota{MaxCount: test.maxCount, Patterns: []string{"refs/heads/agent/*"}, IsExact: true}
		push.ValidatedAt, push.Pack = 1, &repostate.Pack{Key: keys.Upload{Base: 1, Expiry: 2, HasPack: true}.GetKey("team/project"), Base: 1, ObjectCount: 1}
		if test.isInKey {
			push.Pack.Key = keys.InsertManifest(push.Pack.Key, repostate.EncodeInlineManifest(&push, true))
		}
		encoded := (&repostate.SlotRecord{Slot: 2, EarlierVersion: test.version, Decisions: repostate.DecisionList{{ID: repostate.UploadID{9}, Expiry: 2, Operation: &push}}}).Encode()
		stored, err := repostate.DecodeRecord(encoded, 2)
		require.NoError(t, err)
		assert.Equal(t, test.expectedCount, log.state.CountContradictions(stored), "%+v", test)
		assert.Equal(t, encoded, stored.Encode(), "a copy of the slot keeps its hash")
	}
}
