package simulation

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// lossHazards lists the interleavings that a random loss seldom produces. Each starts from an intact log, without other faults.
var lossHazards = []func(*lossPhase, context.Context, *client){
	(*lossPhase).loseHeadUnderWriter, (*lossPhase).loseMergeUnderCollector, (*lossPhase).repairUnderLoad,
}

// maxDetachedSlotCount is the number of slots that may be written on a lost one.
const maxDetachedSlotCount = 2

// loseHeadUnderWriter loses the last slot of the only writer, which goes on writing and must close any gap without a repair.
func (p *lossPhase) loseHeadUnderWriter(ctx context.Context, operator *client) {
	server := drawElement(operator.random, p.instances...)
	push := func(c *client, ctx context.Context) {
		c.server = server
		_ = p.pushBranch(ctx, c) // It may fail until the instance has loaded the log again.
	}
	push(p.newClient(damagedName), ctx)
	var lostSlot uint64
	for index := 0; index < 20 && ctxtime.Sleep(ctx, 40*time.Millisecond); index++ {
		if p.startOperation(ctx, damagedName, push); index == 8 {
			p.runLocked(func() {
				lostSlot = p.bucket.findHead()
				p.recordLoss(p.bucket.loseSlotsFrom(lostSlot, lostSlot))
			})
		}
	}
	p.waitForTasks(ctx)
	ctxtime.Sleep(ctx, time.Second)
	p.runLocked(func() {
		if p.bucket.detachedSlotCount > maxDetachedSlotCount {
			p.recorder.reportViolation(checkHistory, "%d slots were written on the lost slot %d", p.bucket.detachedSlotCount, lostSlot)
		} else if p.bucket.findHead() > lostSlot && p.bucket.isLostHeadUncovered() {
			p.recorder.reportViolation(checkHistory, "%s left a gap at slot %d", server.name, lostSlot)
		}
	})
}

// loseMergeUnderCollector loses a merge of packs and its upload, while a collector that has seen it is about to delete the inputs.
func (p *lossPhase) loseMergeUnderCollector(ctx context.Context, operator *client) {
	for range 4 {
		p.requireSuccess(ctx, "a push", func() error { return p.pushBranch(ctx, p.newClient(damagedName)) })
	}
	var firstSlot uint64
	p.runLocked(func() { firstSlot = p.bucket.findHead() + 1 })
	repaired := make(chan struct{})
	hook := func(call objstore.Request) {
		if call.Kind != objstore.KindDelete || !strings.HasSuffix(call.Key, ".pack") {
			return
		}
		var wasLost, isFirst bool
		p.runLocked(func() {
			wasLost, isFirst = p.isMergeLost, !p.isMergeLost && p.bucket.loseMerges(firstSlot)
			p.isMergeLost = wasLost || isFirst
		})
		if isFirst {
			p.requireSuccess(ctx, "the repair of a merge", func() error { return p.repairLog(ctx, p.newClient(damagedName)) })
			close(repaired)
		} else if wasLost {
			<-repaired
		}
	}
	operator.sendRequest(withRequestHook(ctx, hook), "collect", func(ctx context.Context, server *instance) error {
		_, err := server.Maintainer.Collect(ctx, damagedName, maintenance.Policy{Exhaustive: true}, maintenance.Observer{})
		return err // It may fail, because its history is lost.
	})
}

// repairUnderLoad requires that a repair whose writes are slow ends while pushes go on without a pause.
func (p *lossPhase) repairUnderLoad(ctx context.Context, operator *client) {
	if p.scenario.maxClockSkew > 30*time.Second { // A reservation relies on objstore.Clock to correct a larger skew.
		return
	}
	var isRepaired atomic.Bool
	server := drawElement(operator.random, p.instances...)
	p.startOperation(ctx, damagedName, func(_ *client, ctx context.Context) {
		for !isRepaired.Load() && ctxtime.Sleep(ctx, time.Millisecond) {
			pusher := p.newClient(damagedName)
			pusher.server = server
			_ = p.pushBranch(ctx, pusher) // It may fail until the repair.
		}
	})
	ctxtime.Sleep(ctx, 3*time.Second)
	p.runLocked(func() { p.bucket.damageSlot(p.bucket.findHead() - 4) })
	ctx = withRequestHook(ctx, func(call objstore.Request) {
		if call.Kind == objstore.KindCreate && strings.HasPrefix(call.Key, keys.LogRoot) {
			ctxtime.Sleep(ctx, 600*time.Millisecond)
		}
	})
	p.requireSuccess(ctx, "a repair under load", func() error { return p.repairLog(ctx, operator) })
	isRepaired.Store(true)
}
