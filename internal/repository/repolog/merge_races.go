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
	// A mergeRace is forgotten after maxMergeRaceAge without a merge, or when maxMergeRaceCount others are newer.
	maxMergeRaceAge   = 5 * time.Second
	maxMergeRaceCount = 64
)

// mergeRace is what the recent slots say about the merges into one ref.
type mergeRace struct {
	refName string
	// lossCount counts the merges that other pushes have made stale since the last accepted one.
	lossCount int
	// isMergedLast means that the last update of the ref was a merge.
	isMergedLast bool
	// decidedAt is the time of the last slot with a merge, and seenAt is when this process applied that slot.
	decidedAt, seenAt time.Time
}

// mergeRaces is ordered oldest first. The mutex of the Reader guards it.
type mergeRaces []mergeRace

func (races mergeRaces) findRace(refName string) int {
	return slices.IndexFunc(races, func(race mergeRace) bool { return race.refName == refName })
}

func (races mergeRaces) addRecord(record *repostate.Record) mergeRaces {
	for len(races) > 0 && record.Time.ToTime().Sub(races[0].decidedAt) > maxMergeRaceAge {
		races = races[1:]
	}
	for _, decision := range record.Decisions {
		switch push := decision.Operation.Push; {
		case push == nil || len(push.Updates) == 0:
		case decision.Operation.Merges != nil:
			races = races.addMerge(push.Updates[0].Name, decision.Verdict, record.Time.ToTime())
		case len(races) > 0 && decision.Verdict.IsAccepted():
			for _, update := range push.Updates {
				if index := races.findRace(update.Name); index >= 0 {
					races[index].isMergedLast = false
				}
			}
		}
	}
	return races
}

func (races mergeRaces) addMerge(refName string, verdict repostate.Verdict, decidedAt time.Time) mergeRaces {
	race := mergeRace{refName: refName}
	if index := races.findRace(refName); index >= 0 {
		race = races[index]
		races = slices.Delete(races, index, index+1)
	}
	if verdict.IsAccepted() {
		race.lossCount, race.isMergedLast = 0, true
	} else if verdict.Code == repostate.Stale && !race.isMergedLast {
		race.lossCount++
	}
	race.decidedAt, race.seenAt = decidedAt, time.Now()
	return append(races[max(len(races)+1-maxMergeRaceCount, 0):], race)
}

// YieldToMerges delays a push by at most mergeYieldTime and one sync if merges into one of its refs keep losing to pushes. A merge
// must read the new tip before it tries again, so it loses nearly every race against a client that pushes without a pause.
func (l *Log) YieldToMerges(ctx context.Context, updates []repostate.RefUpdate) {
	var delay time.Duration
	for _, race := range l.listLostRaces() {
		if slices.ContainsFunc(updates, func(update repostate.RefUpdate) bool { return update.Name == race.refName }) {
			delay = max(delay, mergeYieldTime-time.Since(race.seenAt))
		}
	}
	if delay <= 0 {
		return
	}
	if _, err := l.ReadState(ctx, Fresh); err == nil { // That fixes the preconditions of the push before it waits.
		ctxtime.Sleep(ctx, delay)
	}
}

func (r *Reader) listLostRaces() (lost []mergeRace) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, race := range r.recentPushes.mergeRaces {
		if race.lossCount >= minLostRaceCount {
			lost = append(lost, race)
		}
	}
	return lost
}
