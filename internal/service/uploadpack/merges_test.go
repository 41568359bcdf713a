package uploadpack

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestOnlyAFilteredFetchOfNoBranchIsLazy(t *testing.T) {
	commit, blob := object.SHA1.HashObject(object.TypeCommit, nil), object.SHA1.HashObject(object.TypeBlob, nil)
	push := &repostate.Operation{Push: &repostate.Push{Updates: []repostate.RefUpdate{{Name: repostate.DefaultHead, New: commit}}}}
	state := new(repostate.State).Apply(&repostate.SlotRecord{Slot: 1, Decisions: repostate.DecisionList{{Operation: push}}})
	tested := &fetch{source: &source{state: state}, request: &fetchRequest{hasFilter: true}}
	assert.True(t, tested.isLazy([]object.ID{blob}))
	assert.False(t, tested.isLazy(object.SortIDs([]object.ID{blob, commit})))
	tested.request.hasFilter = false
	assert.False(t, tested.isLazy([]object.ID{blob}))
}
