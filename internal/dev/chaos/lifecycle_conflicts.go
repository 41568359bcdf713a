package chaos

import (
	"regexp"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/dev/historycheck"
)

var (
	// lifecyclePrefixPattern matches the repositoryModel.namePrefix in each name of a lifecycle client.
	lifecyclePrefixPattern = regexp.MustCompile(`^.*/lifecycle-[a-z0-9]+`)

	nameChangeKinds = []historycheck.Kind{historycheck.KindCreate, historycheck.KindDelete, historycheck.KindRename, historycheck.KindRestore}
	// changedValues holds what each other kind of change writes.
	changedValues = map[historycheck.Kind]string{
		historycheck.KindSequentialPush: lifecycleRef, historycheck.KindRestoreRef: lifecycleRef,
		historycheck.KindConfigure: "protection", historycheck.KindUploadLFS: "",
	}
)

func isLifecycleChange(operation *historycheck.Operation) bool {
	_, changesValue := changedValues[operation.Kind]
	return (changesValue || slices.Contains(nameChangeKinds, operation.Kind)) && lifecyclePrefixPattern.MatchString(operation.Repository)
}

// hasLifecycleConflict reports whether a change of the names of failed, or of the value that it writes, can have applied
// between earliestChange and its return. One client sends all those changes in turn, and repeats each until it is acknowledged.
// A rename that is recorded once it is visible changes only its former name afterwards, which the client does not use again.
func hasLifecycleConflict(operations []*historycheck.Operation, failed *historycheck.Operation, earliestChange time.Duration) bool {
	namePrefix, value := lifecyclePrefixPattern.FindString(failed.Repository), changedValues[failed.Kind]
	hasUnansweredConflict, isNameFree := false, true
	for _, other := range operations {
		if other == failed {
			break
		}
		if !isLifecycleChange(other) || lifecyclePrefixPattern.FindString(other.Repository) != namePrefix {
			continue
		}
		isConflict := isNameFree || slices.Contains(nameChangeKinds, other.Kind) || value != "" && changedValues[other.Kind] == value
		switch {
		case other.Outcome != historycheck.OutcomeOK:
			hasUnansweredConflict = hasUnansweredConflict || isConflict && !lateWritePattern.MatchString(other.Error)
		case isConflict && other.Return >= earliestChange:
			return true
		default:
			hasUnansweredConflict, isNameFree = false, other.Kind == historycheck.KindDelete
		}
	}
	return hasUnansweredConflict
}
