package uploadpack

import (
	"context"
	"sync"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
)

// slowClientPauser returns the memory of a response while its client reads the backlog.
type slowClientPauser struct {
	session *session
	plan    *packgen.Plan
	channel *packChannel
	// retained is charged for what the paused response keeps besides its plan.
	retained        *admission.Meter
	hasRetainedPlan bool
}

// PreparePause implements packgen.Pauser.
func (p *slowClientPauser) PreparePause(ctx context.Context, retainedBytes int64) bool {
	if !p.channel.client.HasBacklog() {
		return false
	}
	if !p.hasRetainedPlan {
		p.hasRetainedPlan = p.session.service.retainedPlans.tryRetain(ctx, p.plan)
	}
	return p.hasRetainedPlan && p.retained.TrySetOptionalSize(retainedBytes)
}

// Pause implements packgen.Pauser.
func (p *slowClientPauser) Pause(ctx context.Context) error {
	if err := p.channel.flushBuffer(); err != nil {
		return err
	}
	p.session.reservation.Release()
	if err := p.channel.client.Drain(); err != nil {
		return err
	}
	return p.reserveWriteMemory(ctx)
}

func (p *slowClientPauser) reserveWriteMemory(ctx context.Context) error {
	return p.session.reservation.Reserve(ctx, outputBufferSize+p.plan.EstimateWriteMemory(), admission.None)
}

func (p *slowClientPauser) close() {
	p.retained.Close()
	if p.hasRetainedPlan {
		p.session.service.retainedPlans.release(p.plan)
	}
}

// retainedPlans charges the plan of paused responses once, however many share it. The result cache may evict it meanwhile.
type retainedPlans struct {
	mutex   sync.Mutex
	charges map[*packgen.Plan]*planCharge
}

type planCharge struct {
	meter         *admission.Meter
	responseCount int
}

func (r *retainedPlans) tryRetain(ctx context.Context, plan *packgen.Plan) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.charges[plan] == nil {
		meter := admission.NewRequestMeter(ctx)
		if !meter.TrySetOptionalSize(plan.GetMemorySize()) {
			meter.Close()
			return false
		}
		if r.charges == nil {
			r.charges = map[*packgen.Plan]*planCharge{}
		}
		r.charges[plan] = &planCharge{meter: meter}
	}
	r.charges[plan].responseCount++
	return true
}

func (r *retainedPlans) release(plan *packgen.Plan) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	charge := r.charges[plan]
	charge.responseCount--
	if charge.responseCount == 0 {
		charge.meter.Close()
		delete(r.charges, plan)
	}
}
