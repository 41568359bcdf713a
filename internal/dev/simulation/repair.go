package simulation

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/service/ingest"
)

// maxAttemptCount lets an instance that holds a lost history fail requests until it has loaded the log again.
const maxAttemptCount = 3

// lossPhase pushes to damagedName while the store loses slots and an operator repairs the log. Each push
// creates its own branch, so the replies alone tell what the log must hold. The simulation's mutex guards its fields.
type lossPhase struct {
	*simulation
	// base is the value of the default branch, and the parent of all other commits.
	base *gitObject
	// requiredRefs holds the acknowledged pushes, except those that were in flight during the loss or that nothing can restore.
	requiredRefs refMap
	// lostUploadRef is the acknowledged ref whose slot and upload are lost. isLossReported means that a repair has said so.
	lostUploadRef  string
	isLossReported bool
	// isMergeLost means that the slot and the upload of a merge of packs are lost.
	isMergeLost bool
	lossCount   atomic.Int32
}

// loseSlotsAndRepair requires that no push is lost, and that all instances agree after the repair without a restart.
func (s *simulation) loseSlotsAndRepair(ctx context.Context) {
	operator := s.newClient(damagedName)
	p := &lossPhase{simulation: s, base: operator.newPushPlan(nil).buildCommit(nil), requiredRefs: refMap{}}
	p.requireSuccess(ctx, "the first push", func() error { return p.pushRef(ctx, operator.newPushPlan(nil), defaultBranch, p.base) })
	p.runWorkload(ctx, operator)
	if p.repairAndCompare(ctx, operator); ctx.Err() == nil && operator.random.IntN(3) == 0 {
		p.hasLostSlots.Store(true)
		drawElement(operator.random, lossHazards...)(p, ctx, operator)
		p.repairAndCompare(ctx, operator)
	}
}

// recordLoss excuses the pushes in flight, and those of lostActors.
func (p *lossPhase) recordLoss(lostActors []string) {
	p.lossCount.Add(1)
	for _, actor := range lostActors {
		delete(p.requiredRefs, "refs/heads/"+actor)
	}
}

func (p *lossPhase) repairAndCompare(ctx context.Context, operator *client) {
	s := p.simulation
	if s.waitForTasks(ctx); ctx.Err() != nil {
		return
	}
	// An instance that has not noticed the loss may damage the log with its next write.
	p.runOnEachInstance(func(c *client) { _ = p.pushBranch(ctx, c) })
	s.waitForTasks(ctx)
	p.requireSuccess(ctx, "repair", func() error { return p.repairLog(ctx, operator) })
	p.runOnEachInstance(func(c *client) {
		p.requireSuccess(ctx, "a push to "+c.server.name, func() error {
			pusher := s.newClient(damagedName)
			pusher.server = c.server
			return p.pushBranch(ctx, pusher)
		})
	})
	operator.collectWithPolicy(ctx, maintenance.Policy{})
	listings := p.listRefsOnEachInstance(ctx)
	s.crashInstances()
	p.checkListings(append(listings, p.listRefsOnEachInstance(ctx)...))
	operator.verifyRepository(ctx)
}

func (p *lossPhase) runWorkload(ctx context.Context, operator *client) {
	p.runLocked(func() { p.injectsFaults = operator.random.IntN(2) == 0 })
	defer p.runLocked(func() { p.injectsFaults = false })
	random := p.newRandom("loss")
	lossIndex := 5 + random.IntN(15)
	repairIndex := lossIndex + random.IntN(8)
	for index := 0; index < repairIndex+8 && ctxtime.Sleep(ctx, p.scenario.drawArrivalGap(random)); index++ {
		p.runLocked(func() {
			if head := uint64(len(p.bucket.chain.predecessors)) + 1; index >= lossIndex && head > 2 && !p.hasLostSlots.Swap(true) {
				loss := drawElement(random, slotLosses...)
				p.recorder.incrementCount("fault: lost " + loss.name)
				lostActors := loss.inject(p.bucket, random, head)
				if p.recordLoss(lostActors); loss.name == "gap and upload" && len(lostActors) > 0 {
					p.lostUploadRef = "refs/heads/" + lostActors[0]
				}
			}
		})
		// Any request may fail until the last repair.
		p.startOperation(ctx, damagedName, func(c *client, ctx context.Context) { _ = p.pushBranch(ctx, c) })
		if index >= repairIndex && random.IntN(4) == 0 {
			p.startOperation(ctx, damagedName, func(c *client, ctx context.Context) { _ = p.repairLog(ctx, c) })
		}
	}
}

func (p *lossPhase) pushBranch(ctx context.Context, c *client) error {
	plan := c.newPushPlan(refMap{defaultBranch: p.base.id})
	return p.pushRef(ctx, plan, "refs/heads/"+c.actor, drawElement(c.random, p.base, plan.buildCommit(p.base), plan.buildCommit(p.base)))
}

func (p *lossPhase) pushRef(ctx context.Context, plan *pushPlan, name string, tip *gitObject) error {
	plan.addUpdate(name, tip)
	push, lossCount := ingest.Request{Actor: plan.actor, Updates: plan.updates}, p.lossCount.Load()
	if objects := p.objects.listObjects(plan.needed.subtract(plan.known)); len(objects) > 0 {
		data, _ := buildPack(plan.random, objects, nil)
		push.Pack = bytes.NewReader(data)
	}
	request := plan.sendRequest(ctx, "push "+name, func(ctx context.Context, server *instance) error {
		result, err := server.Ingester.Push(ctx, server.Repositories.Open(damagedName), push)
		if err == nil && !result.Verdict.IsAccepted() {
			p.recorder.reportViolation(checkNotRefused, "the push of %s was rejected: %v", name, result.Verdict)
		}
		return err
	})
	if request.err == nil && lossCount == p.lossCount.Load() {
		p.runLocked(func() {
			if p.requiredRefs[name] = tip.id; p.bucket.isDetached(plan.actor) {
				p.recorder.reportViolation(checkHistory, "%s began after a loss, and was acknowledged in a detached slot", request.description)
			}
		})
	}
	return request.err
}

// repairLog does what `packlog repair --force --discard` does. The clients of discarded pushes are told to repeat them.
func (p *lossPhase) repairLog(ctx context.Context, c *client) error {
	return c.sendRequest(ctx, "repair", func(ctx context.Context, server *instance) error {
		options := server.getLogOptions(c.random)
		options.Logger = slog.New(&errorHandler{instance: server})
		logs := repolog.NewClient(server.Store, options)
		defer logs.Close()
		plan, err := repair.NewPlan(ctx, server.Store, logs, damagedName, nil)
		if conflict, isConflict := errors.AsType[*repair.ConflictError](err); isConflict {
			plan = conflict.Plan
		} else if lost, isLost := errors.AsType[*repair.LostHistoryError](err); isLost {
			p.recorder.incrementCount("repair: lost history")
			if plan = lost.Plan; p.lostUploadRef == "" && !p.isMergeLost {
				return err // Every upload is stored, so the slots must be rebuilt.
			}
		} else if err != nil {
			return err
		}
		p.runLocked(func() {
			p.isLossReported = p.isLossReported || plan.IsAmbiguous() || len(plan.DiscardedRecords) > 0
			for _, record := range plan.DiscardedRecords {
				for _, decision := range record.Decisions {
					p.recorder.incrementCount("repair: discarded " + decision.Operation.GetKind())
					delete(p.requiredRefs, "refs/heads/"+decision.Operation.Actor)
				}
			}
		})
		plan.LogOptions = options
		if err = plan.Execute(ctx); plan.ResetSlot > 0 {
			p.recorder.incrementCount("repair: reset")
		}
		return err
	}).err
}

func (p *lossPhase) listRefsOnEachInstance(ctx context.Context) (listings []refMap) {
	p.runOnEachInstance(func(c *client) {
		p.requireSuccess(ctx, "a listing on "+c.server.name, func() error {
			request, packets := c.sendCommand(ctx, "ls-refs", nil)
			if request.err == nil {
				listings = append(listings, parseListing(packets))
			}
			return request.err
		})
	})
	return listings
}

func (p *lossPhase) checkListings(listings []refMap) {
	for _, refs := range listings {
		if !maps.Equal(refs, listings[0]) {
			p.recorder.reportViolation(checkRepair, "instances list different refs after the repair: %v and %v", listings[0], refs)
		}
		for _, name := range slices.Sorted(maps.Keys(p.requiredRefs)) {
			if refs[name] != p.requiredRefs[name] {
				p.recorder.reportViolation(checkRepair, "the acknowledged push of %s is lost", name)
			}
		}
		if p.lostUploadRef != "" && refs[p.lostUploadRef].IsZero() && !p.isLossReported {
			p.recorder.reportViolation(checkRepair, "no repair reported the loss of %s", p.lostUploadRef)
		}
	}
}

func (p *lossPhase) runOnEachInstance(run func(*client)) {
	for index := range p.scenario.instanceCount {
		c := p.newClient(damagedName)
		p.runLocked(func() { c.server = p.instances[index] })
		run(c)
	}
}

func (p *lossPhase) requireSuccess(ctx context.Context, description string, send func() error) {
	err := send()
	for attemptCount := 1; err != nil && attemptCount < maxAttemptCount && ctxtime.Sleep(ctx, time.Second); attemptCount++ {
		err = send()
	}
	if err != nil {
		p.recorder.reportViolation(checkRepair, "%s failed %d times without a fault: %v", description, maxAttemptCount, err)
	}
}
