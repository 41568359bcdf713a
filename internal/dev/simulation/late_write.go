package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// minStallDuration is the shortest pause that a process detects. It exceeds the age from which a write is late.
const minStallDuration = 3 * time.Second

// lateWrite is a request that waits at a stalled instance, while other clients repeat and undo it.
type lateWrite struct {
	sentAt                 time.Time
	repeatActor, undoActor string
}

// stallAndUndo sends a request to an instance that is paused or cut off from the store. It is either the first copy or the retry.
func (c *client) stallAndUndo(ctx context.Context, send, undo func(*client, context.Context)) {
	stalled, repeating := c.newClient(c.repository), c.newClient(c.repository)
	isRetry, duration := c.random.IntN(3) == 0, drawLogUniform(c.random, minStallDuration, time.Minute)
	if startedAt := time.Now(); isRetry {
		if send(repeating, ctx); time.Since(startedAt) > time.Minute { // The server need not recognize an older copy.
			return
		}
	}
	c.runLocked(func() {
		stalled.server = drawElement(c.random, c.instances...)
		c.server = c.instances[(stalled.server.index+1)%len(c.instances)]
		if stalled.server.pauseLocked(duration) {
			c.model.lateWrites[stalled.actor] = lateWrite{time.Now(), repeating.actor, c.actor}
		}
	})
	if stalled.isCutOff = c.random.IntN(2) == 0; !stalled.isCutOff {
		stalled.precondition.PausedAt, stalled.precondition.SentAt = time.Now(), time.Now()
	}
	c.tasks.Go(func() { send(stalled, ctx) })
	if repeating.server = c.server; ctxtime.Sleep(ctx, drawLogUniform(c.random, time.Millisecond, duration/2)) && !isRetry {
		send(repeating, ctx)
	}
	undo(c, ctx)
}

// checkLateWrite requires that an accepted operation does not undo the rollback of its other copy.
func (m *model) checkLateWrite(log *logModel, operation *repostate.Operation) {
	late, isLate := m.lateWrites[operation.Actor]
	if !isLate || !isFirstStep(operation) || operation.Configure != nil && slices.Contains(log.getLatest().protected, defaultBranch) {
		return
	}
	copyIndex := slices.IndexFunc(log.operations, func(other acceptedOperation) bool {
		return other.Actor == late.repeatActor && other.GetKind() == operation.GetKind()
	})
	isRollback := func(other acceptedOperation) bool { // A push rolls a deletion back only if it takes the free name.
		if operation.Delete != nil {
			return other.isCreation && (other.Actor == late.undoActor || other.acceptedAt.After(late.sentAt))
		}
		return other.Actor == late.undoActor
	}
	if copyIndex >= 0 && slices.ContainsFunc(log.operations[copyIndex:], isRollback) {
		m.reportViolation(checkLateWrite, "%s of %s, sent %s ago, undoes the rollback by %s", operation.GetKind(), operation.Actor, time.Since(late.sentAt), late.undoActor)
	}
}

// isFirstStep is false for the steps by which any request may finish a rename.
func isFirstStep(operation *repostate.Operation) bool {
	return operation.Push != nil || operation.Configure != nil || operation.AddLFSObjects != nil ||
		operation.Freeze != nil && operation.Freeze.Target != "" || operation.Delete != nil && operation.Delete.RedirectTo == ""
}

// hasNewCommit reports whether each of updates has a new value that the name never had, and no deletion or pruning could hide that.
func (l *logModel) hasNewCommit(objects *objectTable, updates []repostate.RefUpdate) bool {
	return !slices.ContainsFunc(l.operations, func(change acceptedOperation) bool { return change.Delete != nil || change.Condemn != nil }) &&
		!slices.ContainsFunc(updates, func(update repostate.RefUpdate) bool {
			return update.New.IsZero() || l.getLatest().live.contains(objects.findObject(update.New))
		})
}
