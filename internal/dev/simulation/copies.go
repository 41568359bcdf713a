package simulation

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// sendCopiesAndUndo sends racing copies of a request with one idempotency key, undoes it, and sends another.
// The copies share their actor, so the checks of one request apply to all of them together.
func (c *client) sendCopiesAndUndo(ctx context.Context, send, undo func(*client, context.Context)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(commit.RequestLifetime/2, cancel).Stop()
	first := c.newClient(c.repository)
	first.requestID, first.firstVersion = repostate.NewRequestID(first.actor, "key"), c.getLatest()
	sendCopy := func(index int) {
		sender := *first
		sender.random = c.newRandom(first.actor, index)
		if ctxtime.Sleep(ctx, drawLogUniform(sender.random, time.Millisecond, time.Second)) {
			send(&sender, ctx)
		}
	}
	var copies sync.WaitGroup
	defer copies.Wait()
	copies.Go(func() { sendCopy(0) })
	sendCopy(1)
	undo(c, ctx)
	sendCopy(2)
}

// isAboutOneCopy reports whether a failure says nothing of the other copies of the request.
// A rejection that the log does not record may precede the acceptance of another copy, but not follow it.
func (c *client) isAboutOneCopy(request exchange, kind string, rejection repostate.Verdict) bool {
	isError := request.err != nil && rejection.IsAccepted()
	isUnrecorded := rejection.Code == repostate.Invalid
	if c.requestID == 0 {
		return false
	}
	index := c.findAcceptedOperation(kind)
	return isError || isUnrecorded && (index < 0 || uint64(index) >= request.versions[0].sequence)
}

// findAcceptedOperation returns the index in the log of the client's operation of kind, or -1.
func (c *client) findAcceptedOperation(kind string) int {
	return slices.IndexFunc(c.getLog().operations, func(accepted acceptedOperation) bool { return accepted.Actor == c.actor && accepted.GetKind() == kind })
}

// checkCopyLocked requires that a copy succeeds only if the effect of the request held when it was sent,
// and that a push has an unknown outcome without a fault only if its effect has ended.
func (c *client) checkCopyLocked(request exchange, kind string, isSuccess bool) {
	operations, index := c.getLog().operations, c.findAcceptedOperation(kind)
	isUndoneAt := func(v *version) bool {
		return index >= 0 && slices.ContainsFunc(operations[index+1:max(index+1, int(v.sequence))], func(later acceptedOperation) bool {
			return later.invalidates(operations[index].Operation)
		})
	}
	switch {
	case isSuccess && isUndoneAt(request.versions[0]):
		c.recorder.reportViolation(checkIdempotent, "%s succeeded after its effect was undone", request.description)
	case errors.Is(request.err, commit.ErrChangedAgain):
		c.recorder.incrementCount("reply: copy of an undone request")
		if index < 0 || kind == "push" && !isUndoneAt(c.getLog().getLatest()) {
			c.recorder.reportViolation(checkIdempotent, "%s did not get the verdict of its first copy", request.description)
		}
	}
}
