package repostate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// An abandoned change that applied after its repetition would supersede its client's next one.
func TestWriterResolvesOnlyChangesOfOtherSettings(t *testing.T) {
	propose := func(id byte, operation repostate.Operation) repostate.Proposal {
		return repostate.Proposal{UploadWindow: repostate.UploadWindow{ID: repostate.UploadID{id}, Expiry: 10}, Operation: &operation}
	}
	created := &repostate.State{}
	created = created.Apply(created.Decide([]repostate.Proposal{propose(0, repostate.Operation{Create: &repostate.Create{}})}, repostate.Stamp{}))
	for _, configure := range []*repostate.Configure{{Head: "refs/heads/next"}, {Protect: []string{"refs/heads/a"}}, {Unprotect: []string{"refs/heads/a"}}} {
		proposals := []repostate.Proposal{
			propose(1, repostate.Operation{ValidatedAt: 1, Configure: configure}),
			propose(2, repostate.Operation{ValidatedAt: 1, Configure: configure}),
			propose(3, repostate.Operation{ValidatedAt: 1, Configure: &repostate.Configure{Protect: []string{"refs/heads/b"}}}),
		}
		repeated := created.Apply(created.Decide(proposals[:1], repostate.Stamp{}))
		for _, decisions := range []repostate.DecisionList{created.Decide(proposals, repostate.Stamp{}).Decisions[1:], repeated.Decide(proposals[1:], repostate.Stamp{}).Decisions} {
			require.Equal(t, repostate.Unverified, decisions[0].Verdict.Code)
			require.Equal(t, repostate.Accepted, decisions[1].Verdict.Code)
		}
	}
}
