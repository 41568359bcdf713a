package timetable_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/bench/monitor"
	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/dev/bench/timetable"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository/keys"
)

const repositoryName = "acme/web"

var (
	toTime     = time.UnixMilli
	coldUpload = keys.Upload{HasPack: true, Hash: [32]byte{1}}
	warmUpload = keys.Upload{HasPack: true, Hash: [32]byte{2}}
)

// newRequest returns a request of 40 ms, which is inside the store from 19 to 20 ms.
func newRequest(client, kind, key string, start int64, status int) faultproxy.TraceEntry {
	return faultproxy.TraceEntry{
		Client: client, Kind: kind, Key: key, Status: status,
		Start: toTime(start), ForwardedAt: toTime(start + 19), AnsweredAt: toTime(start + 20), End: toTime(start + 40),
	}
}

// newTrace returns two pushes in slot 7: one of a cold follower, and one of the combiner.
func newTrace() *timetable.Trace {
	slotKey, uploadsPrefix := keys.GetSlotKey(repositoryName, 7), keys.GetUploadsPrefix(repositoryName, 0)
	return &timetable.Trace{
		RunID: "run", Start: toTime(0), Latency: faultproxy.NewUniformLatency(40*time.Millisecond, 40*time.Millisecond),
		Pushes: []timetable.Push{
			{RequestID: "cold", Due: toTime(10), Start: toTime(11), AdvertisementStart: toTime(13), PostStart: toTime(70), End: toTime(400)},
			{RequestID: "warm", Due: toTime(140), Start: toTime(140), AdvertisementStart: toTime(140), PostStart: toTime(190), End: toTime(350)},
		},
		Machines: []monitor.Recording{{Requests: []monitor.RequestLine{
			{Instance: "combiner", RequestID: "cold", Operation: "advertise_push", Duration: 55, Phases: map[trace.Phase]float64{"other": 5, "sync": 50}},
			{Instance: "follower", RequestID: "cold", Duration: 328, Phases: map[trace.Phase]float64{"index": 3, "read": 70}, Slot: 7, Upload: coldUpload.GetShortHash()},
			{Instance: "combiner", RequestID: "warm", Duration: 160, Slot: 7, Upload: warmUpload.GetShortHash()},
		}}},
		Requests: []faultproxy.TraceEntry{
			newRequest("follower", "PUT", coldUpload.GetKey(repositoryName), 150, 200),
			newRequest("combiner", "PUT", warmUpload.GetKey(repositoryName), 200, 200),
			newRequest("combiner", "LIST", uploadsPrefix, 140, 200), // It precedes the upload.
			newRequest("combiner", "LIST", uploadsPrefix, 160, 200),
			newRequest("follower", "LIST", uploadsPrefix, 155, 200),
			newRequest("combiner", "GET", coldUpload.GetKey(repositoryName), 205, 206),
			newRequest("follower", "PUT", slotKey, 290, 412),
			newRequest("combiner", "PUT", slotKey, 280, 200),
			newRequest("follower", "GET", slotKey, 270, 404),
			newRequest("follower", "GET", slotKey, 310, 200),
		},
	}
}

func TestPhasesAndSharesDivideTheLatencyOfAPush(t *testing.T) {
	table := timetable.BuildBreakdown(newTrace()).TimeTable
	require.Equal(t, 2, table.PushCount)
	phases := map[string]float64{}
	for _, phase := range table.Phases {
		phases[phase.Name] = phase.SlowestMean
	}
	assert.Equal(t, map[string]float64{
		"generator": 1, "401": 2, "advertisement": 57, "validation": 80, "upload": 20, "discovery": 30, "upload read": 45,
		"slot wait": 35, "slot write": 20, "verdict": 50, "confirmation": 50, "push": 390,
	}, phases)
	assert.Equal(t, report.Phase{
		Name: "push", Mean: 300, P50: 210, P90: 390, P99: 390, Max: 390, SlowestMean: 390, HalfFinished: 340, MostFinished: 390, AllFinished: 390,
	}, table.Phases[len(table.Phases)-1])

	var shares []float64
	for _, share := range table.Shares {
		shares = append(shares, 390*share.Slowest)
	}
	assert.InDeltaSlice(t, []float64{8, 6, 2, 0, 1, 0, 50, 70, 5, 38, 30, 45, 35, 50, 50}, shares, 1e-6)
	assert.Equal(t, []report.SlowPush{
		{Latency: 390, Instance: "follower", Activity: "waiting: state and bases for validation", Excess: 70, Reason: "more work: a cold instance"},
	}, table.Slowest)
}

func TestStagesAndKeyTrafficAreAveragedAndCounted(t *testing.T) {
	breakdown := timetable.BuildBreakdown(newTrace())
	assert.Equal(t, []report.PushStages{
		{Group: "all", Count: 2, Start: 75.5, Advertisement: 54.5, Validation: 45, Upload: 40, Verdict: 160},
		{Group: "slowest 5%", Count: 1, Start: 11, Advertisement: 59, Validation: 80, Upload: 40, Verdict: 210},
	}, breakdown.Pushes)

	counted := &timetable.Trace{Requests: []faultproxy.TraceEntry{
		{Kind: "GET", Key: keys.GetSlotKey(repositoryName, 1), Status: 404},
		{Kind: "PUT", Key: coldUpload.GetKey(repositoryName), BytesWritten: 7},
		{Kind: "PUT", Key: warmUpload.GetKey(repositoryName), BytesWritten: 8},
	}}
	assert.Equal(t, &report.Breakdown{Requests: []report.KeyTraffic{
		{Method: "PUT", KeyKind: "uploads/", Count: 2, Bytes: 15},
		{Method: "GET", KeyKind: "log/slots", Count: 1, NotFoundCount: 1},
	}}, timetable.BuildBreakdown(counted))
}

func TestFaultsAndSlowerMachinesExplainASlowPushFirst(t *testing.T) {
	for expectedReason, change := range map[string]func(*timetable.Trace){
		"a fault": func(changed *timetable.Trace) {
			failed := newRequest("follower", "PUT", coldUpload.GetKey(repositoryName), 100, 0)
			failed.Fault = faultproxy.FaultUnavailable
			changed.Requests = append(changed.Requests, failed)
		},
		"a slower machine": func(changed *timetable.Trace) {
			changed.Machines[0].Samples = []monitor.Sample{{Time: toTime(0)}, {Time: toTime(500), Stolen: 1, Idle: 1}}
		},
		"waiting for others": func(changed *timetable.Trace) {
			changed.Machines[0].Requests[1].Phases = map[trace.Phase]float64{trace.PhaseQueue: 70}
		},
	} {
		changed := newTrace()
		change(changed)
		assert.Equal(t, map[string]int{expectedReason: 1}, timetable.BuildBreakdown(changed).TimeTable.SlowestReasons)
	}
}

func TestRepeatedPushSpendsTheTimeBeforeItsLastAdvertisementInFailedAttempts(t *testing.T) {
	repeated := newTrace()
	repeated.Pushes[0].Due, repeated.Pushes[0].Start, repeated.Pushes[0].IsRepeated = toTime(-987), toTime(-987), true
	slowest := timetable.BuildBreakdown(repeated).TimeTable.Slowest
	assert.Equal(t, []report.SlowPush{{Latency: 1387, Instance: "follower", Activity: "failed attempts", Excess: 1000, Reason: "a fault"}}, slowest)
}

func TestGeneratorWithAnotherClockGivesTheSameTable(t *testing.T) {
	first := newTrace()
	lines, push := first.Machines[0].Requests, first.Pushes[1]
	timetable.ShiftTimes(time.Hour, &push.Due, &push.Start, &push.AdvertisementStart, &push.PostStart, &push.End)
	second := &timetable.Trace{RunID: first.RunID, ClockOffset: -time.Hour, Pushes: []timetable.Push{push}, Machines: []monitor.Recording{{Requests: lines[2:]}}}
	first.Pushes, first.Machines[0].Requests = first.Pushes[:1], lines[:2]
	assert.Equal(t, timetable.BuildBreakdown(newTrace()).TimeTable.Phases, timetable.BuildBreakdown(second, first).TimeTable.Phases)
}

func TestPushWithoutALogLineCountsOnlyInTheOutcome(t *testing.T) {
	incomplete := newTrace()
	incomplete.Pushes = append(incomplete.Pushes, timetable.Push{RequestID: "failed", Due: toTime(10), End: toTime(5010)})
	breakdown := timetable.BuildBreakdown(incomplete)
	assert.Equal(t, []int{3, 2}, []int{breakdown.PushCount, breakdown.TimeTable.PushCount})
	assert.Equal(t, report.Outcome{P50: 390, P99: 5000, LastEnd: 5000}, breakdown.TimeTable.Measured)
}

// With a constant round trip R, a warm push needs 3 R, and waits less than R for the slot in flight.
func TestLimitIsThreeRoundTripsAndTheWaitForASlot(t *testing.T) {
	table := timetable.BuildBreakdown(newTrace()).TimeTable
	assert.InDelta(t, 0.5, table.ColdShare, 1e-9)
	assert.InDeltaSlice(t, []float64{120, 150, 280}, []float64{table.WarmLimit.P50, table.WarmLimit.P99, table.WarmLimit.LastEnd}, 1e-3)
	assert.Greater(t, table.Limit.P99, table.WarmLimit.P99)
}
