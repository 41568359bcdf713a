package repolog

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/repository/logwriter"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// writeGuard implements logwriter.Guard.
type writeGuard struct {
	reader       *Reader
	checkpointer *checkpointer
}

func (g writeGuard) GetInterruptionCount() uint64 { return g.reader.client.interruptionCount.Load() }

func (g writeGuard) StartVerdictCheck(isPush bool) logwriter.VerdictCheck {
	check := &verdictCheck{writeGuard: g, epoch: g.reader.startEpoch()}
	if isPush {
		check.comparison = g.reader.startSlotComparison()
	}
	return check
}

// verdictCheck implements logwriter.VerdictCheck.
type verdictCheck struct {
	writeGuard
	// epoch starts with the upload, and evidence ends with the slot of the verdict.
	epoch    requestEpoch
	evidence evidenceWindow
	// comparison is the result of startSlotComparison, or nil.
	comparison <-chan struct{}
}

func (c *verdictCheck) HandleUploadStart() func(context.Context) error {
	return c.reader.startEarlyConfirmation(c.epoch)
}

func (c *verdictCheck) HandleWait(storedAt time.Time) {
	current, _ := c.reader.watchPosition()
	c.reader.confirmPredecessors(current, c.epoch, storedAt)
}

func (c *verdictCheck) HandleVerdict() { c.evidence = c.reader.position.evidence }

func (c *verdictCheck) ConfirmVerdict(ctx context.Context, result Result, source *logwriter.PackSource) error {
	if err := c.reader.confirmVerdictSlots(ctx, c.epoch, c.evidence); err != nil {
		return err
	}
	if err := c.reader.confirmSuspectSlots(ctx); err != nil {
		return err
	}
	if result.Pack != nil {
		if err := c.reader.confirmPack(ctx, result.Pack, source); err != nil {
			return err
		}
	}
	if c.comparison != nil && result.Verdict.Code != repostate.Fenced {
		c.checkpointer.coverDamagedSlots(ctx, result.State, c.comparison)
	}
	return nil
}
