package repair_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// writeSlotAsRelease is writeSlot by release 0.4.0, which decodes proposal without the later fields. It returns the verdict.
func (g *generatedLog) writeSlotAsRelease(proposal repostate.Proposal) repostate.Verdict {
	operation, push := *proposal.Operation, *proposal.Operation.Push
	if push.ChecksPeeledTags = false; push.RefQuota != nil {
		push.RefQuota = &repostate.RefQuota{MaxCount: push.RefQuota.MaxCount, Patterns: push.RefQuota.Patterns}
	}
	if operation.Push = &push; operation.Merges != nil {
		operation.Merges = &repostate.MergeBatch{}
	}
	proposal.Operation = &operation
	g.writeSlot(proposal)
	return g.records[len(g.records)-1].Decisions[0].Verdict
}

func TestRepairRebuildsASlotThatTheLastReleaseDecidedByItsOwnRules(t *testing.T) {
	const maxRefCount = 1200
	for name, test := range map[string]struct {
		// upload stores a push to which the current rules give the opposite of isAccepted.
		upload     func(g *generatedLog, mainID object.ID) repostate.Proposal
		isAccepted bool
	}{
		"exact quota": {func(g *generatedLog, mainID object.ID) repostate.Proposal {
			existing := repostate.Operation{ValidatedAt: g.state.Slot, Push: &repostate.Push{}}
			for index := range maxRefCount {
				existing.Push.Updates = append(existing.Push.Updates, repostate.RefUpdate{Name: fmt.Sprint("refs/heads/agent/", index), New: mainID})
			}
			g.writeSlot(g.storeUpload(existing))
			push := g.newCommit(g.state, "agent/work")
			push.Push.RefQuota = &repostate.RefQuota{MaxCount: maxRefCount, Patterns: []string{"refs/heads/agent/*"}, IsExact: true}
			return g.storeUpload(push)
		}, true},
		"required ref": {func(g *generatedLog, mainID object.ID) repostate.Proposal {
			g.writeSlot(g.storeUpload(newUpdate(g.state, "source", mainID)))
			push := g.newCommit(g.state, "main")
			push.Merges = &repostate.MergeBatch{RequiredRefs: []repostate.RequiredRef{{Name: "refs/heads/source", ID: mainID}}}
			proposal := g.storeUpload(push)
			g.writeSlot(g.storeUpload(newUpdate(g.state, "source", object.ID{})))
			return proposal
		}, true},
		"annotated tag": {func(g *generatedLog, mainID object.ID) repostate.Proposal {
			check := repostate.RefUpdate{Name: "refs/checks/" + mainID.String() + "/ci", New: mainID}
			rules := &repostate.Configure{RefRules: []repostate.RefRule{{Pattern: "refs/tags/*", RequiredChecks: []string{"ci"}}}}
			g.writeSlot(g.storeUpload(repostate.Operation{ValidatedAt: g.state.Slot, Push: &repostate.Push{Updates: []repostate.RefUpdate{check}, Configure: rules}}))
			push := g.newCommit(g.state, "tag")
			push.Push.Updates[0].Name, push.Push.Updates[0].Peeled, push.Push.ChecksPeeledTags = "refs/tags/v1", mainID, true
			return g.storeUpload(push)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			runOnGeneratedLog(t, func(t *testing.T, g *generatedLog) {
				g.hasDigests = true
				g.commitToBranches("main")
				proposal := test.upload(g, g.state.GetHeadID())
				require.NotEqual(t, test.isAccepted, g.state.EvaluateOperation(proposal.Operation).IsAccepted())
				require.Equal(t, test.isAccepted, g.writeSlotAsRelease(proposal).IsAccepted())
				lostSlot := g.state.Slot
				g.commitToBranches("first", "second")
				g.loseSlotRange(lostSlot, lostSlot)
				g.requireOriginalContent()
			})
		})
	}
}
