package chaos

import (
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/dev/historycheck"
)

// collectorRun is one run of packlog gc during the faults.
type collectorRun struct {
	repository Repository
	// start is on the clock of the record, and precedes the start of the process.
	start                time.Duration
	wasPaused, wasKilled bool
}

// explainsCollectorResult reports whether the faults and the record allow result for run, which has just ended.
func (t *Traffic) explainsCollectorResult(run collectorRun, result string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch result {
	case collectionKilled:
		return run.wasKilled
	case collectionUnavailable:
		return run.wasPaused || slices.ContainsFunc(t.faultPeriods, func(period *faultPeriod) bool {
			return period.kind == faultBlocksStore && period.url == "" && run.start <= period.end
		})
	case collectionNotFound, collectionOverlappedCreation: // Both state that the log was empty when the collector started.
		return !slices.ContainsFunc(t.operations, func(operation *historycheck.Operation) bool {
			return operation.Repository == run.repository.Name && operation.Return < run.start && provesNonEmptyLog(operation)
		})
	}
	return true
}

func provesNonEmptyLog(operation *historycheck.Operation) bool {
	return operation.Outcome == historycheck.OutcomeOK && (operation.Kind != historycheck.KindList || len(operation.Refs) > 0)
}
