package repolog

import (
	"context"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// minLostRaceCount is the number of consecutive rejected merges into a ref from which other pushes yield.
	minLostRaceCount = 3
	// mergeYieldTime leaves room for one attempt of a merge after its last rejection.
	mergeYieldTime = 1500 * time.Millisecond
	// The losses of a mergeRace are forgotten after maxMergeRaceAge without a merge, and all of it when maxMergeRaceCount others are newer.
	maxMergeRaceAge   = 5 * time.Second
	maxMergeRaceCount = 64
)

// mergeRace is what the recent slots say about the merges into one ref.
type mergeRace struct {
	refName string
	// lossCount counts the merges that other pushes have made stale since the last accepted one.
	lossCount int
	// isMergedLast means that the last update of the ref up to appliedSlot is known to be a merge.
	isMergedLast bool
	appliedSlot  uint64
	// decidedAt is the time of the last slot with a merge, and seenAt is when this process applied that slot.
	decidedAt, seenAt time.Time
	requests          racingRequests
}

// mergeRaces is ordered oldest first. The mutex of the Reader guards it.
type mergeRaces []mergeRace

func (races mergeRaces) findRace(refName string) int {
	return slices.IndexFunc(races, func(race mergeRace) bool { return race.refName == refName })
}

func (races mergeRaces) addRecord(record *repostate.Record) mergeRaces {
	for len(races) > 0 && record.Time.ToTime().Sub(races[0].decidedAt) > races[0].requests.getRetentionTime() {
		races = races[1:]
	}
	for index, race := range races { // A checkpoint may have skipped a push.
		races[index].isMergedLast = race.isMergedLast && race.appliedSlot+1 == record.Slot
	}
	for _, decision := range record.Decisions {
		switch push := decision.Operation.Push; {
		case push == nil || len(push.Updates) == 0:
		case decision.Operation.Merges != nil:
			races = races.addMerge(push.Updates[0].Name, decision.Operation.Merges.Outcomes, decision.Verdict, record.Time.ToTime())
		case len(races) > 0 && decision.Verdict.IsAccepted():
			for _, update := range push.Updates {
				if index := races.findRace(update.Name); index >= 0 {
					races[index].isMergedLast = false
				}
			}
		}
	}
	for index := range races {
		races[index].appliedSlot = record.Slot
	}
	return races
}

func (races mergeRaces) addMerge(refName string, outcomes []repostate.MergeOutcome, verdict repostate.Verdict, decidedAt time.Time) mergeRaces {
	race := mergeRace{refName: refName}
	if index := races.findRace(refName); index >= 0 {
		race = races[index]
		races = slices.Delete(races, index, index+1)
	}
	if decidedAt.Sub(race.decidedAt) > maxMergeRaceAge {
		race.lossCount = 0
	}
	if verdict.IsAccepted() {
		race.lossCount, race.isMergedLast, race.requests = 0, true, race.requests.addWin(outcomes)
	} else if verdict.Code == repostate.Stale && !race.isMergedLast {
		race.lossCount, race.requests = race.lossCount+1, race.requests.addLoss(outcomes, decidedAt)
	}
	race.decidedAt, race.seenAt = decidedAt, time.Now()
	return append(races[max(len(races)+1-maxMergeRaceCount, 0):], race)
}

// YieldToMerges delays a push if merges into one of its refs keep losing to pushes. A merge
// must read the new tip before it tries again, so it loses nearly every race against a client that pushes without a pause.
func (l *Log) YieldToMerges(ctx context.Context, updates []repostate.RefUpdate) {
	for deadline := time.Now().Add(l.computeYieldTime(updates)); time.Now().Before(deadline); {
		// The first sync fixes the preconditions of the push before it waits.
		if _, err := l.ReadState(ctx, Fresh); err != nil || ctx.Err() != nil {
			return
		}
		if l.computeYieldTime(updates) == 0 {
			break
		}
		ctxtime.Sleep(ctx, min(time.Until(deadline), mergeYieldTime))
	}
	l.yieldToSlowRequests(ctx, updates)
}

func (r *Reader) computeYieldTime(updates []repostate.RefUpdate) (delay time.Duration) {
	for refName, remaining := range r.listYieldTimes() {
		if slices.ContainsFunc(updates, func(update repostate.RefUpdate) bool { return update.Name == refName }) {
			delay = max(delay, remaining)
		}
	}
	return delay
}

// listYieldTimes returns the remaining delay of each ref that has one.
func (r *Reader) listYieldTimes() map[string]time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delays := map[string]time.Duration{}
	for _, race := range r.recentPushes.mergeRaces {
		delay := race.requests.computeYieldTime()
		if race.lossCount >= minLostRaceCount {
			delay = max(delay, mergeYieldTime-time.Since(race.seenAt))
		}
		if delay > 0 {
			delays[race.refName] = delay
		}
	}
	return delays
}
