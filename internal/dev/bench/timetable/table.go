package timetable

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/monitor"
	"github.com/veltrane/packlog/internal/dev/bench/report"
)

// maxSlowPushCount bounds the pushes that a table lists one by one.
const maxSlowPushCount = 10

// pooledRuns holds the runs of one table.
type pooledRuns struct {
	runs []*tracedRun
	// pushes holds those of all runs, slowest first.
	pushes []*tracedPush
}

// BuildBreakdown joins the traces of the generators of each run, and pools the runs. It sorts their Requests.
// The result has no TimeTable if no push has complete records.
func BuildBreakdown(traces ...*Trace) *report.Breakdown {
	var pool pooledRuns
	breakdown := &report.Breakdown{}
	for _, merged := range mergeGenerators(traces) {
		breakdown.Requests = addKeyTraffic(breakdown.Requests, merged.Requests)
		breakdown.PushCount += len(merged.Pushes)
		if run := joinRecords(merged); len(run.pushes) > 0 {
			pool.runs, pool.pushes = append(pool.runs, run), append(pool.pushes, run.pushes...)
		}
	}
	if len(pool.pushes) == 0 {
		return breakdown
	}
	slices.SortFunc(pool.pushes, func(left, right *tracedPush) int { return cmp.Compare(right.getLatency(), left.getLatency()) })
	breakdown.Pushes = []report.PushStages{averageStages("all", pool.pushes), averageStages("slowest 5%", pool.listSlowest(5))}
	table := &report.TimeTable{
		RunCount: len(pool.runs), PushCount: len(pool.pushes), Phases: pool.summarizePhases(), Shares: pool.summarizeShares(), Machines: pool.summarizeMachines(),
	}
	pool.addOutcomes(table)
	pool.addSlowest(table)
	breakdown.TimeTable = table
	return breakdown
}

func (p pooledRuns) listSlowest(percent int) []*tracedPush {
	return p.pushes[:max(len(p.pushes)*percent/100, 1)]
}

// addOutcomes also counts the pushes without complete records.
func (p pooledRuns) addOutcomes(table *report.TimeTable) {
	table.ColdShare = getMean(p.pushes, func(push *tracedPush) float64 {
		if push.isCold() {
			return 1
		}
		return 0
	})
	weight := 1 / float64(len(p.runs))
	for _, run := range p.runs {
		var arrivals, ends []time.Duration
		for _, push := range run.Pushes {
			arrivals, ends = append(arrivals, push.Due.Sub(run.firstDue)), append(ends, push.End.Sub(run.firstDue))
		}
		table.Measured.AddWeighted(summarizeOutcome(arrivals, ends), weight)
		table.Limit.AddWeighted(idealLog{run.Latency, table.ColdShare}.computeLimit(arrivals), weight)
		table.WarmLimit.AddWeighted(idealLog{latency: run.Latency}.computeLimit(arrivals), weight)
	}
}

func (p pooledRuns) summarizePhases() (rows []report.Phase) {
	for selected := range phaseCount {
		rows = append(rows, p.summarizePhase(phaseNames[selected], selected, func(push *tracedPush) time.Duration { return push.getDuration(selected) }))
	}
	return append(rows, p.summarizePhase("push", phaseCount-1, (*tracedPush).getLatency))
}

func (p pooledRuns) summarizePhase(name string, last phase, getDuration func(*tracedPush) time.Duration) report.Phase {
	getMilliseconds := func(push *tracedPush) float64 { return report.ToMilliseconds(getDuration(push)) }
	durations := sortValues(p.pushes, getMilliseconds)
	row := report.Phase{
		Name: name, Mean: getMean(p.pushes, getMilliseconds), SlowestMean: getMean(p.listSlowest(1), getMilliseconds),
		P50: getPercentile(durations, 50), P90: getPercentile(durations, 90), P99: getPercentile(durations, 99), Max: getPercentile(durations, 100),
	}
	for _, run := range p.runs {
		times := run.listCompletionTimes(last)
		getWeightedTime := func(percent int) float64 {
			return report.ToMilliseconds(getPercentile(times, percent)) / float64(len(p.runs))
		}
		row.HalfFinished += getWeightedTime(50)
		row.MostFinished += getWeightedTime(90)
		row.AllFinished += getWeightedTime(100)
	}
	return row
}

func (p pooledRuns) summarizeShares() (rows []report.Share) {
	getShare := func(pushes []*tracedPush, measured activity) float64 {
		return getMean(pushes, func(push *tracedPush) float64 { return push.shares[measured].Seconds() }) /
			getMean(pushes, func(push *tracedPush) float64 { return push.getLatency().Seconds() })
	}
	for measured := range activityCount {
		rows = append(rows, report.Share{
			Activity: activityNames[measured], Fastest: getShare(p.pushes[len(p.pushes)/10:], measured), Slowest: getShare(p.listSlowest(1), measured),
		})
	}
	return rows
}

// summarizeMachines covers the time from the first push until 90% of the instances had finished.
func (p pooledRuns) summarizeMachines() (rows []report.Machines) {
	usagesByRole := map[string][]monitor.Usage{}
	for _, run := range p.runs {
		end := run.firstDue.Add(getPercentile(run.listCompletionTimes(phaseCount-1), 90))
		for _, machine := range run.Machines {
			if usage, isKnown := machine.GetUsage(run.firstDue, end); isKnown {
				usagesByRole[machine.Role] = append(usagesByRole[machine.Role], usage)
			}
		}
	}
	for _, role := range slices.Sorted(maps.Keys(usagesByRole)) {
		usages := usagesByRole[role]
		busiest := slices.MinFunc(usages, func(left, right monitor.Usage) int { return cmp.Compare(left.Idle, right.Idle) })
		rows = append(rows, report.Machines{Role: role, Count: len(usages) / len(p.runs), Mean: monitor.AverageUsages(usages), MinIdle: busiest.Idle})
	}
	return rows
}

func (p pooledRuns) addSlowest(table *report.TimeTable) {
	typical := findTypicalPush(p.pushes)
	table.SlowestReasons = map[string]int{}
	for index, push := range p.listSlowest(1) {
		explained := push.explainLatency(typical)
		table.SlowestReasons[explained.Reason]++
		if index < maxSlowPushCount {
			table.Slowest = append(table.Slowest, explained)
		}
	}
}

func averageStages(group string, pushes []*tracedPush) report.PushStages {
	average := func(getInterval func(*tracedPush) (start, end time.Time)) float64 {
		return getMean(pushes, func(push *tracedPush) float64 {
			start, end := getInterval(push)
			return report.ToMilliseconds(end.Sub(start))
		})
	}
	return report.PushStages{
		Group: group, Count: len(pushes),
		Start:         average(func(p *tracedPush) (_, _ time.Time) { return p.run.Start, p.Start }),
		Advertisement: average(func(p *tracedPush) (_, _ time.Time) { return p.Start, p.PostStart }),
		Validation:    average(func(p *tracedPush) (_, _ time.Time) { return p.PostStart, p.upload.start }),
		Upload:        average(func(p *tracedPush) (_, _ time.Time) { return p.upload.start, p.upload.effective.End }),
		Verdict:       average(func(p *tracedPush) (_, _ time.Time) { return p.upload.effective.End, p.End }),
	}
}
