package simulation

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"time"

	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// minStallDuration is the shortest pause that a process detects. It exceeds the age from which a write is late.
const minStallDuration = 3 * time.Second

// maxUnorderedAge is how long before the arrival of a late write a change may still refuse it: the store's clock has whole seconds.
const maxUnorderedAge = 4 * time.Second

// maxClockSampleDelay is the age of the oldest reply that gives a sample of the store's clock. It widens the doubt of a push: see docs/known-issues.md.
const maxClockSampleDelay = 10 * time.Second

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
	return operation.Push != nil || operation.Configure != nil || operation.AddLargeObjects != nil ||
		operation.Freeze != nil && operation.Freeze.Target != "" || operation.Delete != nil && operation.Delete.RedirectTo == ""
}

// getCachedSequence returns the number of operations on name that server can have applied before the request arrived.
func (c *client) getCachedSequence(server *instance, name reponame.Name) uint64 {
	if !c.precondition.PausedAt.IsZero() {
		return 0
	}
	return server.Repositories.Open(name).Log.NewCursor().State.Sequence
}

// listKnownSequences is getCachedSequence for each name, but also counts the operations that precede the arrival by maxUnorderedAge plus the step of the store's clock.
func (c *client) listKnownSequences(server *instance, isPush bool) map[reponame.Name]uint64 {
	sequences, arrivedAt := map[reponame.Name]uint64{}, cmp.Or(c.precondition.PausedAt, time.Now())
	for _, name := range repositoryNames {
		sequences[name] = c.getCachedSequence(server, name)
		if server.storeClock.GetMinStoreTime(arrivedAt).IsZero() { // A real instance has a sample from its probe.
			continue
		}
		c.runLocked(func() {
			operations, maxAge := c.model.logs[name].operations, maxUnorderedAge+c.storeClockStep.offset.Abs()
			if isPush && !server.hasPromptClockSample.Load() {
				maxAge += maxClockSampleDelay
			}
			earlierCount := sort.Search(len(operations), func(index int) bool { return arrivedAt.Sub(operations[index].acceptedAt) < maxAge })
			sequences[name] = max(sequences[name], uint64(earlierCount))
		})
	}
	return sequences
}

// hasLifecycleChangeAfter reports whether one of names or its settings changed after a result of listKnownSequences.
func (m *model) hasLifecycleChangeAfter(sequences map[reponame.Name]uint64, names ...reponame.Name) bool {
	for _, name := range repositoryNames {
		if slices.Contains(names, name) && slices.ContainsFunc(m.logs[name].listOperationsAfter(sequences[name]), func(change acceptedOperation) bool {
			return change.isCreation || change.Delete != nil || change.Configure != nil
		}) {
			return true
		}
	}
	return false
}

// hasNewCommit reports whether each of updates has a new value that the name never had, and no deletion or pruning could hide that.
func (l *logModel) hasNewCommit(objects *objectTable, updates []repostate.RefUpdate) bool {
	return !slices.ContainsFunc(l.operations, func(change acceptedOperation) bool { return change.Delete != nil || change.Condemn != nil }) &&
		!slices.ContainsFunc(updates, func(update repostate.RefUpdate) bool {
			return update.New.IsZero() || l.getLatest().live.contains(objects.findObject(update.New))
		})
}
