package compaction

import (
	"context"

	"github.com/veltrane/packlog/internal/maintenance/job"
)

// pruningClaim implements pruning.Claim for one run.
type pruningClaim struct {
	claim
	// wasHeld means that the run has acquired the claim, whose last period outlasts the pruning.
	wasHeld bool
}

func (c *Compactor) newPruningClaim(run *job.Run) *pruningClaim {
	return &pruningClaim{claim: claim{env: c.Environment, name: run.Repository.Name, keySuffix: "-pruning"}}
}

// TryHold implements pruning.Claim.
func (c *pruningClaim) TryHold(ctx context.Context) (release func(), err error) {
	if c.wasHeld, err = c.tryAcquire(ctx); !c.wasHeld {
		return nil, err
	}
	return c.startRenewal(ctx), nil
}

// yieldToPruning returns ErrSuperseded while another run prunes, because each step of a regrouping would reject its plan.
func (s *Settlement) yieldToPruning(ctx context.Context) error {
	if s.Policy.Exhaustive || s.pruningClaim.wasHeld {
		return nil
	}
	isHeld, err := s.pruningClaim.isHeld(ctx)
	if isHeld {
		return job.ErrSuperseded
	}
	return err
}
