package simulation

import (
	"cmp"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The limits of docs/commit-protocol.md and docs/guarantees.md on the refusal of a late write.
const (
	// A write is late from the age maxWriteDelay, a change of a name from maxLifecycleDelay, and both from maxUploadRoundTrips.
	maxWriteDelay       = 2 * time.Second
	maxLifecycleDelay   = time.Second
	maxUploadRoundTrips = 16
	// maxUnorderedAge is how long before the arrival of a late write a change may still refuse it: the store's clock has whole seconds.
	maxUnorderedAge = 4 * time.Second
	// maxPromptSampleDelay is the delay of a sample of the store's clock that maxUnorderedAge includes.
	maxPromptSampleDelay = time.Second
)

// arrival is what an instance knew when it began to serve a request.
type arrival struct {
	// arrivedAt is the start of the pause if isPaused.
	arrivedAt time.Time
	isPaused  bool
	// timestamp is arrivedAt on the clock of the instance.
	timestamp repostate.Timestamp
	// cachedSequences holds the number of operations that the instance had applied, and loggedSequences the number in the log.
	cachedSequences, loggedSequences map[reponame.Name]uint64
	// A real instance has a sample of the store's clock from its probe.
	hasClockSample bool
	// minClockSampleDelay is the duration of the fastest store request that had given the instance a sample.
	minClockSampleDelay time.Duration
	// duration is how long the request was served, and maxUploadDuration the lower value of maxUploadRoundTrips at its start and end.
	duration, maxUploadDuration time.Duration
}

// recordArrival precedes the serving of a request by server, and recordEnd follows it.
func (c *client) recordArrival(server *instance) (_ *arrival, recordEnd func()) {
	startedAt, runtime := time.Now(), server.Repositories.Open(c.repository).Log.Runtime
	a := &arrival{
		arrivedAt: cmp.Or(c.precondition.PausedAt, startedAt), isPaused: !c.precondition.PausedAt.IsZero(), timestamp: repostate.NewTimestamp(runtime.ReadWallClock()),
		cachedSequences: map[reponame.Name]uint64{}, loggedSequences: map[reponame.Name]uint64{},
		hasClockSample: !server.storeClock.GetMinStoreTime(startedAt).IsZero(), maxUploadDuration: runtime.ToDuration(maxUploadRoundTrips),
	}
	c.runLocked(func() { a.minClockSampleDelay = server.minClockSampleDelay })
	for _, name := range repositoryNames {
		if !a.isPaused {
			a.cachedSequences[name] = server.Repositories.Open(name).Log.NewCursor().State.Sequence
		}
		c.runLocked(func() { a.loggedSequences[name] = uint64(len(c.model.logs[name].operations)) })
	}
	return a, func() {
		a.duration, a.maxUploadDuration = time.Since(startedAt), min(a.maxUploadDuration, runtime.ToDuration(maxUploadRoundTrips))
	}
}

// getMaxUnorderedAge returns how long before a a change may still refuse its write, of any kind. Without a prompt sample,
// the instance knows the store's clock only to within minClockSampleDelay: see journal/bugs/delayed-first-clock-sample.md.
func (a *arrival) getMaxUnorderedAge() time.Duration {
	return maxUnorderedAge + max(0, a.minClockSampleDelay-maxPromptSampleDelay)
}

// refusalRule describes a kind of write.
type refusalRule struct {
	maxDelay   time.Duration
	isConflict func(acceptedOperation) bool
}

// newRefRule returns the rule for a write of updates.
func newRefRule(updates ...repostate.RefUpdate) refusalRule {
	push := &repostate.Operation{Push: &repostate.Push{Updates: updates}}
	return refusalRule{maxWriteDelay, func(change acceptedOperation) bool { return change.invalidates(push) }}
}

// newLifecycleRule returns the rule for a write that depends on names and settings.
func newLifecycleRule(maxDelay time.Duration) refusalRule {
	return refusalRule{maxDelay: maxDelay, isConflict: func(change acceptedOperation) bool {
		return change.isCreation || change.Delete != nil || change.Configure != nil
	}}
}

// hasUnseenConflict reports whether one of names has a change for which the write of a, which may be nil, can be refused as late.
func (c *client) hasUnseenConflict(a *arrival, rule refusalRule, names ...reponame.Name) (hasConflict bool) {
	if a == nil {
		return false
	}
	maxAge := a.getMaxUnorderedAge()
	isLate := a.isPaused || a.duration >= min(rule.maxDelay, a.maxUploadDuration)
	c.runLocked(func() {
		for _, name := range repositoryNames {
			for index, change := range c.model.logs[name].listOperationsAfter(a.cachedSequences[name]) {
				isRecent := !a.hasClockSample || a.arrivedAt.Sub(change.acceptedAt) < maxAge+c.storeClockStep.getOrderError(change.acceptedAt)
				isDuringStall := a.cachedSequences[name]+uint64(index) >= a.loggedSequences[name] || change.timestamp > a.timestamp
				mayRefuse := isRecent && (isLate || isDuringStall && a.duration >= commit.MinStallDuration)
				hasConflict = hasConflict || mayRefuse && slices.Contains(names, name) && rule.isConflict(change)
			}
		}
	})
	return hasConflict
}
