package repair

import (
	"slices"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// conflictsInQueue reports whether cause changes a check, a merge queue or the rule of one, on which the verdict of operation may depend.
func conflictsInQueue(cause, operation *repostate.Operation) bool {
	if report, other := operation.ReportCheck, cause.ReportCheck; report != nil {
		return other != nil && other.Commit == report.Commit && other.Name == report.Name
	}
	configure := cause.GetConfigure()
	if operation.QueueChange != nil {
		return cause.QueueChange != nil || cause.ReportCheck != nil || configure != nil ||
			slices.ContainsFunc(listUpdates(cause), func(update repostate.RefUpdate) bool { return update.Name == operation.QueueChange.Ref })
	}
	return slices.ContainsFunc(listUpdates(operation), func(update repostate.RefUpdate) bool {
		return cause.ReportCheck != nil && cause.ReportCheck.Commit == update.New ||
			configure != nil && (&repostate.Settings{RefRules: configure.RefRules}).HasMergeQueue(update.Name)
	})
}
