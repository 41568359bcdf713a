package repair

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func newPushCandidate(ref string, merges *repostate.MergeBatch) *candidate {
	update := repostate.RefUpdate{Name: ref, New: object.SHA1.HashObject(object.TypeBlob, nil)}
	return newAcceptedCandidate(&repostate.Operation{Push: &repostate.Push{Updates: []repostate.RefUpdate{update}}, Merges: merges}, 1)
}

func TestRequiredRefsDoNotDistinguishTheCopiesOfAPush(t *testing.T) {
	batch := &repostate.MergeBatch{RequiredRefs: []repostate.RequiredRef{{Name: "refs/heads/source"}}}
	assert.Equal(t, newPushCandidate("refs/heads/main", nil).effect, newPushCandidate("refs/heads/main", batch).effect)
}

func TestChangeOfARequiredRefOrOfTheSettingsCanRejectAPush(t *testing.T) {
	merge := newPushCandidate("refs/heads/main", &repostate.MergeBatch{RequiredRefs: []repostate.RequiredRef{{Name: "refs/heads/source"}}})
	assert.True(t, canReject(newPushCandidate("refs/heads/source", nil), merge))
	assert.False(t, canReject(newPushCandidate("refs/heads/other", nil), merge))

	configure := newAcceptedCandidate(&repostate.Operation{Configure: &repostate.Configure{Head: "refs/heads/other"}}, 1)
	assert.False(t, canReject(configure, merge))
	merge.Operation.Push.DependsOnSettings = true
	assert.True(t, canReject(configure, merge))
}

func TestOnlyARewindOfTheDefaultBranchCanRejectAPushThatTrustsIt(t *testing.T) {
	push := newPushCandidate("refs/heads/task", nil)
	push.Operation.Push.TrustedBranches = &repostate.TrustedBranches{Head: "refs/heads/main"}
	for _, ref := range []string{"refs/heads/main", "refs/heads/other"} {
		for _, ancestry := range []repostate.Ancestry{repostate.FastForward, repostate.Forced} {
			cause := newPushCandidate(ref, nil)
			update := &cause.Operation.Push.Updates[0]
			update.Old, update.Ancestry = object.SHA1.HashObject(object.TypeTree, nil), ancestry
			assert.Equal(t, ref == "refs/heads/main" && ancestry == repostate.Forced, canReject(cause, push), "%s, ancestry %d", ref, ancestry)
		}
	}
}
