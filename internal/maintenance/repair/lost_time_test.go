package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A rebuilt slot gets the time of the next one, so nothing that the state derives from that time may contradict the later slots and checkpoints.
func TestRepairRebuildsASlotWhoseTimeIsInTheState(t *testing.T) {
	claim := repostate.Operation{ReplaceLayers: &repostate.ReplaceLayers{ThroughSlot: 1, Layer: &repostate.Layer{Slot: 1}}}
	rules := repostate.Operation{Configure: &repostate.Configure{RefRules: []repostate.RefRule{{Pattern: "refs/heads/agent/*", ExpireAfterSeconds: 86400}}}}
	for description, operations := range map[string][]repostate.Operation{
		"ref rules":                   {rules},
		"ref rules, then settings":    {rules, {Configure: &repostate.Configure{Protect: []string{"refs/heads/main"}}}},
		"a pin":                       {{AddPin: &repostate.AddPin{Holder: "team/fork"}}},
		"a claim that was taken over": {claim, claim},
	} {
		runOnFixture(t, description, func(t *testing.T, f *fixture) {
			f.pushCommits(1)
			for _, operation := range operations {
				f.Submit(project, operation)
				time.Sleep(2 * repostate.LayerClaimLifetime)
			}
			f.pushCommits(1)
			require.NoError(t, f.Open(project).Log.Settle(t.Context()))
			expected := f.readColdState()
			f.Stop()
			require.NoError(t, f.store.Delete(t.Context(), keys.GetTailKey(project)))
			f.loseSlots(2)

			repaired := f.requireRepaired(1)

			assert.Equal(t, expected.RefRules, repaired.RefRules)
			assert.GreaterOrEqual(t, repaired.RefRulesChangedAt, expected.RefRulesChangedAt)
			assert.Len(t, repaired.Pins, len(expected.Pins))
		})
	}
}
