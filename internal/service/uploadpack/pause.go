package uploadpack

import (
	"context"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
)

// slowClientPauser returns the memory of a response while its client reads the backlog.
type slowClientPauser struct {
	plan        *packgen.Plan
	channel     *packChannel
	reservation *admission.Reservation
	// retained is charged for what a paused response keeps. That includes its plan, unless another request made it.
	retained       *admission.Meter
	ownedPlanBytes int64
}

// ShouldPause implements packgen.Pauser.
func (p *slowClientPauser) ShouldPause(retainedBytes int64) bool {
	return p.channel.client.HasBacklog() && p.retained.SetSize(retainedBytes+p.ownedPlanBytes) == nil
}

// Pause implements packgen.Pauser.
func (p *slowClientPauser) Pause(ctx context.Context) error {
	if err := p.channel.flushBuffer(); err != nil {
		return err
	}
	p.reservation.Release()
	if err := p.channel.client.Drain(); err != nil {
		return err
	}
	return p.reserveWriteMemory(ctx)
}

func (p *slowClientPauser) reserveWriteMemory(ctx context.Context) error {
	return p.reservation.Reserve(ctx, outputBufferSize+p.plan.EstimateWriteMemory(), admission.None)
}
