package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxObservationDelay bounds how long after its first write a push may still look for a fresh head.
const maxObservationDelay = 5 * time.Second

// acceptedOperation is one step in the history of a repository name.
type acceptedOperation struct {
	*repostate.Operation
	acceptedAt time.Time
	// timestamp is that of its slot, on the clock of the writer.
	timestamp repostate.Timestamp
	// isCreation means that the name held no repository before the operation, and one after it.
	isCreation bool
}

type actorKey struct{}

// observeWrite notes when the request of ctx first tried to write.
func (m *model) observeWrite(ctx context.Context) {
	if actor, isRequest := ctx.Value(actorKey{}).(string); isRequest && m.firstWriteAt[actor].IsZero() {
		m.firstWriteAt[actor] = time.Now()
	}
}

// checkPreconditions requires that nothing on which an accepted operation relies
// has changed since its upload was stored, or since its request first wrote.
func (m *model) checkPreconditions(log *logModel, decision repostate.Decision) {
	operation, fixedAt := decision.Operation, m.storedAt[decision.ID]
	firstWriteAt, isRequest := m.firstWriteAt[operation.Actor]
	if operation.Push != nil {
		firstWriteAt = firstWriteAt.Add(maxObservationDelay)
	}
	if isRequest && !isQueueStep(operation) && firstWriteAt.Before(fixedAt) {
		fixedAt = firstWriteAt
	}
	for _, earlier := range slices.Backward(log.operations) {
		if !earlier.acceptedAt.After(fixedAt) {
			return
		}
		mayObserveAgain := earlier.Push != nil && earlier.acceptedAt.Before(m.storedAt[decision.ID]) && m.hasOnlyNewValues(log, operation)
		if earlier.invalidates(operation) && !mayObserveAgain {
			m.reportViolation(checkPrecondition, "%s of %s is accepted after the concurrent %s of %s", operation.GetKind(), operation.Actor, earlier.GetKind(), earlier.Actor)
		}
	}
}

// hasOnlyNewValues reports whether operation is a push of objects that the name never had, and so repeats nothing.
func (m *model) hasOnlyNewValues(log *logModel, operation *repostate.Operation) bool {
	return operation.Push != nil && !slices.ContainsFunc(operation.Push.Updates, func(update repostate.RefUpdate) bool {
		return update.New.IsZero() || slices.ContainsFunc(log.versions, func(v *version) bool { return v.live.contains(m.objects.findObject(update.New)) })
	})
}

// invalidates reports whether a changed something on which pending relies.
func (a acceptedOperation) invalidates(pending *repostate.Operation) bool {
	switch {
	case pending.Fence != nil, pending.Unpin != nil, pending.ReleaseSource != nil, pending.JoinRename != nil:
		return false
	case pending.Create != nil:
		return a.isCreation
	case pending.Push != nil && a.Push != nil:
		return slices.ContainsFunc(a.Push.Updates, func(update repostate.RefUpdate) bool {
			return update.Old != update.New && slices.ContainsFunc(pending.Push.Updates, func(other repostate.RefUpdate) bool { return other.Name == update.Name })
		})
	case pending.Configure != nil && a.Configure != nil: // Each names one pattern.
		return len(pending.Configure.RefRules) == 0 && slices.Equal(pending.Configure.Protect, a.Configure.Unprotect) && slices.Equal(pending.Configure.Unprotect, a.Configure.Protect)
	default:
		return a.Delete != nil
	}
}

// listOperationsAfter allows for a sequence beyond the log, which the state of a mutated instance may have.
func (l *logModel) listOperationsAfter(sequence uint64) []acceptedOperation {
	return l.operations[min(sequence, uint64(len(l.operations))):]
}

// checkRenamedOnce requires that no earlier repository under the name came from the same rename.
func (m *model) checkRenamedOnce(log *logModel, create *repostate.Create) {
	if create.Source != nil && create.Settings.RenamedFrom != "" && slices.ContainsFunc(log.operations, func(earlier acceptedOperation) bool {
		return earlier.Create != nil && earlier.Create.Settings.RenamedFrom == create.Settings.RenamedFrom && earlier.Create.Settings.OriginSlot == create.Settings.OriginSlot
	}) {
		m.reportViolation(checkPrecondition, "one rename of %s created %s twice", create.Settings.RenamedFrom, log.name)
	}
}

// checkInputsAreOwn requires that a merge replaces no pack that the repository inherited.
func (m *model) checkInputsAreOwn(log *logModel, inputs []string) {
	for _, key := range inputs {
		if _, isInherited := log.getLatest().inheritedPacks[key]; isInherited {
			m.reportViolation(checkPrecondition, "a merge replaced %s, which %s inherited", key, log.name)
		}
	}
}
