package logguard

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// AwaitFinalSlot returns nil once no racing write can replace the applied slot with stamp. Every answer that shows
// the slot waits for that. It sends no request for a slot that has been read back.
func (c *VerdictChecks) AwaitFinalSlot(ctx context.Context, slot uint64, stamp repostate.Stamp) error {
	evidence := c.evidence.getWindow()[0]
	if slot == 0 || evidence != nil && evidence.slot > slot { // The writer of the successor has read it back.
		return nil
	}
	if applied := (appliedSlot{slot: slot, stamp: stamp}); evidence == nil || evidence.slot != slot || evidence.stamp != stamp {
		evidence = &slotEvidence{appliedSlot: applied, appliedAt: time.Now()}
	}
	return c.evidence.readBack(ctx, evidence)
}
