package logguard

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/process/trace"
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
	defer trace.StartWait(ctx, trace.PhaseSync)()
	return c.evidence.readBack(ctx, evidence)
}

// AwaitFinalRefs is AwaitFinalSlot for an answer that shows refs, but no slot number. A slot that accepts no operation has the refs of
// its predecessor, which is final. The sync of the caller has found that slot in the store, so no replacement was acknowledged before it.
func (c *VerdictChecks) AwaitFinalRefs(ctx context.Context, slot uint64, stamp repostate.Stamp) error {
	if last := c.evidence.findSlotToReadBack(slot); last != nil && last.stamp == stamp && last.keepsRefs {
		if _, remainingDelay := c.evidence.beginReadBack(last); remainingDelay > 0 {
			return nil
		}
	}
	return c.AwaitFinalSlot(ctx, slot, stamp)
}

// StartReadBack sends the read of AwaitFinalSlot in advance, if slot is the last applied one and that of a stored checkpoint.
func (c *ReadChecks) StartReadBack(slot uint64) {
	if last := c.evidence.findSlotToReadBack(slot); last != nil && last.isFromCheckpoint {
		if epoch, _ := c.evidence.beginReadBack(last); epoch > 0 {
			c.evidence.startConfirmation(epoch, last)
		}
	}
}
