package repolog

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/process/ctxtime"
)

// Strategy is how an instance gets its operations into slots under contention.
// Instances with different strategies may share a repository.
type Strategy string

const (
	// Cooperative puts the uploads of all instances into one slot. It is the default.
	Cooperative Strategy = "cooperative"
	// Group batches only inside one instance. It saves the listings of uploads,
	// but is off because its latency grows with the instance count. Use it to
	// measure against, or with a single instance. See journal/commit-strategies.md.
	Group Strategy = "group"
	// Backoff proposes one operation per slot and sleeps after a lost race. It
	// gains nothing, and is there only to measure against. See journal/commit-strategies.md.
	Backoff Strategy = "backoff"
)

const (
	// cooperativeWindow is the number of slots in which a first announcement may be decided.
	cooperativeWindow = 16
	initialBackoff    = 100 * time.Millisecond
	maxBackoff        = 5 * time.Second
)

// step makes one attempt to get verdicts for the backlog of a Log.
type step func(ctx context.Context) error

// getInitialWindow gives the strategies that never list uploads no reason to announce twice.
func (s Strategy) getInitialWindow() uint64 {
	if s == Cooperative {
		return cooperativeWindow
	}
	return maxWindow
}

func (s Strategy) newStep(log *committer) step {
	switch s {
	case Group:
		return log.runGroupStep
	case Backoff:
		return log.newBackoffStep()
	default:
		return (&cooperator{log: log}).runStep
	}
}

func (c *committer) runGroupStep(ctx context.Context) error {
	won, err := c.proposeSlot(ctx, c.getBacklog().proposals, false, 0)
	if !won && err == nil {
		_, err = c.reader.Sync(ctx)
	}
	return err
}

func (c *committer) newBackoffStep() step {
	backoff := initialBackoff
	return func(ctx context.Context) error {
		proposals := c.getBacklog().proposals
		won, err := c.proposeSlot(ctx, proposals[:min(len(proposals), 1)], false, 0)
		if won || err != nil {
			backoff = initialBackoff
			return err
		}
		ctxtime.Sleep(ctx, c.client.drawDuration(backoff))
		backoff = min(2*backoff, maxBackoff)
		_, err = c.reader.Sync(ctx)
		return err
	}
}
