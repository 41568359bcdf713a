package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

// pushRandomUpdates pushes to shared refs, on a listing that may be outdated by then.
func (c *client) pushRandomUpdates(ctx context.Context) {
	refs := c.getLatest().refs
	if c.random.IntN(4) == 0 {
		refs, _ = c.listRefs(ctx)
	}
	plan := c.newPushPlan(refs)
	plan.addRandomUpdates()
	if c.random.IntN(10) == 0 && !ctxtime.Sleep(ctx, drawLogUniform(c.random, c.scenario.meanGap, 20*c.scenario.meanGap)) {
		return
	}
	c.sendPush(ctx, plan)
}

// pushToOwnBranch pushes a commit that no other client's push conflicts with.
func (c *client) pushToOwnBranch(ctx context.Context) {
	plan := c.newPushPlan(c.getLatest().refs)
	plan.addUpdate("refs/heads/"+c.actor, plan.buildCommit(plan.drawAdvertisedCommit()))
	c.sendPush(ctx, plan)
}

func (c *client) sendPush(ctx context.Context, plan *pushPlan) {
	data, required := plan.buildPack()
	var verdict repostate.Verdict
	copyKind := ingest.SameUpdates
	if c.seed%3 == 0 { // The server recognizes copies as it does for commits through the API.
		copyKind = ingest.SameBlobs
	}
	request := c.sendRequest(ctx, fmt.Sprintf("push %s", plan), func(ctx context.Context, server *instance) error {
		push := ingest.Request{Actor: c.actor, RequestID: c.requestID, Precondition: c.precondition, CopyKind: copyKind, Updates: plan.updates}
		if data != nil {
			push.Pack = bytes.NewReader(data)
		}
		repo := server.Repositories.Open(c.repository)
		result, err := server.Ingester.Push(ctx, repo, push)
		if verdict = result.Verdict; err != nil {
			verdict = repostate.Verdict{}
		}
		return err
	})
	request.hasUnseenConflict = c.hasUnseenConflict(request.arrival, newRefRule(plan.updates...), c.repository)
	c.runLocked(func() {
		request.hasUnseenConflict = request.hasUnseenConflict && (copyKind != ingest.SameUpdates || !c.getLog().hasNewCommit(c.objects, plan.updates))
	})
	if packErr, found := errors.AsType[*ingest.PackError](request.err); found {
		verdict = repostate.Verdict{Code: repostate.Invalid, Message: packErr.Error()}
	}
	// Pruning may remove an object that no ref reaches while the push reads it.
	if request.failedOnAbsentObject(required) && !hasInjectedCause(request.err.Error()) {
		verdict = repostate.Verdict{Code: repostate.Invalid, Message: request.err.Error()}
	}
	c.checkWrite(request, "push", verdict)
	if c.firstVersion != nil {
		c.runLocked(func() { request.versions = c.getLog().listVersionsSince(c.firstVersion) })
	}
	if !request.isLost && !verdict.IsAccepted() && !c.isRejectionJustified(request, plan.updates, required, verdict.Code) {
		c.recorder.reportViolation(checkNotRefused, "%s was rejected without a cause: %v", request.description, verdict)
	}
}

// isRejectionJustified reports whether code was the right verdict at some instant of the request.
func (c *client) isRejectionJustified(request exchange, updates []repostate.RefUpdate, required objectSet, code repostate.VerdictCode) bool {
	deletesDefaultBranch := slices.ContainsFunc(updates, func(update repostate.RefUpdate) bool { return update.Name == defaultBranch && update.New.IsZero() })
	return code == repostate.Invalid && request.lacksObjects(required) || code == repostate.Protected && deletesDefaultBranch ||
		code == repostate.NotFound && request.hasDeletion() ||
		slices.ContainsFunc(request.versions, func(v *version) bool {
			return slices.Contains(c.model.listRejectionCodes(v, updates), code) || code == repostate.Protected && v.queue.mayRefuseExpiredCheck(updates)
		})
}
