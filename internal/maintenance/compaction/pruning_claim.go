package compaction

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/maintenance/job"
)

// pruningClaim implements pruning.Claim for one run.
type pruningClaim struct {
	claim
	// expiresAt is when the last period that this run may have claimed ends.
	expiresAt time.Time
}

func (c *Compactor) newPruningClaim(run *job.Run) *pruningClaim {
	return &pruningClaim{claim: claim{env: c.Environment, name: run.Repository.Name, keySuffix: "-pruning"}}
}

// TryHold implements pruning.Claim.
func (c *pruningClaim) TryHold(ctx context.Context) (release func(), _ error) {
	if isAcquired, err := c.tryAcquire(ctx); !isAcquired {
		return nil, err
	}
	stopRenewal := c.startRenewal(ctx)
	return func() {
		stopRenewal()
		c.expiresAt = c.env.Clock.ReadTime().Truncate(TakeoverPeriod).Add(MaxClaimLifetime)
	}, nil
}

// yieldToPruning returns ErrSuperseded while another run prunes, because each step of a regrouping would reject its plan.
func (s *Settlement) yieldToPruning(ctx context.Context) error {
	if s.Policy.Exhaustive || s.Clock.ReadTime().Before(s.pruningClaim.expiresAt) {
		return nil
	}
	isHeld, err := s.pruningClaim.isHeld(ctx)
	if isHeld {
		return job.ErrSuperseded
	}
	return err
}
