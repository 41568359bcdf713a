package repair

import (
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// priority is the strength of the evidence that a lost slot accepted an upload. Zero means no evidence.
type priority int

const (
	// priorityObserved means that another push has the upload's new value as its old value.
	priorityObserved priority = iota + 1
	// priorityPreferred means that the operator named the upload's new value.
	priorityPreferred
)

type refValue struct {
	name string
	id   object.ID
}

func computePriorities(t *tail, preferredIDs []string) map[repostate.UploadID]priority {
	isObserved := map[refValue]bool{}
	for _, operation := range t.listOperations() {
		for _, update := range listUpdates(operation) {
			isObserved[refValue{update.Name, update.Old}] = !update.Old.IsZero()
		}
	}
	priorities := map[repostate.UploadID]priority{}
	for _, candidate := range t.candidates {
		for _, update := range listUpdates(candidate.Operation) {
			newID := candidate.Operation.Push.Format.FormatID(update.New)
			if slices.ContainsFunc(preferredIDs, func(prefix string) bool { return strings.HasPrefix(newID, prefix) }) {
				priorities[candidate.UploadWindow.ID] = priorityPreferred
			} else if isObserved[refValue{update.Name, update.New}] {
				priorities[candidate.UploadWindow.ID] = max(priorities[candidate.UploadWindow.ID], priorityObserved)
			}
		}
	}
	return priorities
}

func listUpdates(operation *repostate.Operation) []repostate.RefUpdate {
	if operation.Push == nil {
		return nil
	}
	return operation.Push.Updates
}
