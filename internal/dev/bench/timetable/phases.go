package timetable

import (
	"net/http"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/monitor"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// phase is one of the consecutive parts of a push. cmd/packlog-bench/README.md defines each.
type phase int

const (
	phaseGenerator phase = iota
	phaseAuthentication
	phaseAdvertisement
	phaseValidation
	phaseUpload
	phaseDiscovery
	phaseUploadRead
	phaseSlotWait
	phaseSlotWrite
	phaseVerdict
	phaseConfirmation
	phaseCount
)

var phaseNames = [phaseCount]string{
	"generator", "401", "advertisement", "validation", "upload", "discovery", "upload read", "slot wait", "slot write", "verdict", "confirmation",
}

// loggedRequest is one HTTP request of a push.
type loggedRequest struct {
	monitor.RequestLine
	machine *monitor.Recording
}

// tracedPush is a push whose records are complete.
type tracedPush struct {
	Push
	run *tracedRun
	// requests holds all HTTP requests, and post the one that the log decided.
	requests     []loggedRequest
	post         loggedRequest
	upload, slot storeWrite
	// boundaries holds the start of each phase, and then the end of the push, in ascending order.
	boundaries [phaseCount + 1]time.Time
	shares     shareDurations
}

func (p *tracedPush) getDuration(selected phase) time.Duration {
	return p.boundaries[selected+1].Sub(p.boundaries[selected])
}

func (p *tracedPush) getLatency() time.Duration { return p.End.Sub(p.Due) }

// tracedRun is a Trace whose records are joined.
type tracedRun struct {
	*Trace
	store *storeIndex
	// firstDue is the scheduled time of the first push.
	firstDue time.Time
	pushes   []*tracedPush
}

// joinRecords omits a push that failed, or whose log line or store requests are missing.
func joinRecords(trace *Trace) *tracedRun {
	run := &tracedRun{Trace: trace, store: newStoreIndex(trace.Requests)}
	requestsByID := map[string][]loggedRequest{}
	for index := range trace.Machines {
		for _, line := range trace.Machines[index].Requests {
			requestsByID[line.RequestID] = append(requestsByID[line.RequestID], loggedRequest{line, &trace.Machines[index]})
		}
	}
	for index, push := range trace.Pushes {
		if index == 0 || push.Due.Before(run.firstDue) {
			run.firstDue = push.Due
		}
		if traced := (&tracedPush{Push: push, run: run, requests: requestsByID[push.RequestID]}); traced.findBoundaries() {
			traced.shares = traced.computeShares()
			run.pushes = append(run.pushes, traced)
		}
	}
	return run
}

// findBoundaries reports whether the records of p are complete.
func (p *tracedPush) findBoundaries() (isComplete bool) {
	index := slices.IndexFunc(p.requests, func(request loggedRequest) bool { return request.Upload != "" })
	if index < 0 {
		return false
	}
	p.post = p.requests[index]
	store := p.run.store
	uploadRequests := store.byUpload[p.post.Upload]
	if p.upload, isComplete = findWrite(uploadRequests); !isComplete {
		return false
	}
	repository, _ := keys.ParseRepository(p.upload.effective.Key)
	slotRequests := store.bySlot[slotName{repository, p.post.Slot}]
	if p.slot, isComplete = findWrite(slotRequests); !isComplete {
		return false
	}
	pusher, combiner, visibleAt := p.upload.effective.Client, p.slot.effective.Client, getEffectTime(p.upload.effective)
	discoveredAt := store.findFirstListing(listerName{repository, combiner}, visibleAt, p.slot.start)
	if pusher == combiner {
		discoveredAt = getEarliest(discoveredAt, p.upload.effective.End)
	}
	readAt := discoveredAt
	for _, request := range uploadRequests {
		if request.Client == combiner && request.Kind == http.MethodGet && request.End.Before(p.slot.start) {
			readAt = getLatest(readAt, request.End)
		}
	}
	p.boundaries = [...]time.Time{
		p.Due, p.Start, p.AdvertisementStart, p.PostStart, p.upload.start, visibleAt, discoveredAt, readAt,
		p.slot.start, getEffectTime(p.slot.effective), findFirstResponse(slotRequests, pusher, p.End), p.End,
	}
	// The error of a clock's offset may reverse two close instants.
	for index := phaseCount - 1; index > phaseValidation; index-- {
		p.boundaries[index] = getLatest(p.PostStart, getEarliest(p.boundaries[index], p.boundaries[index+1]))
	}
	return true
}

// listCompletionTimes returns, for each instance, the time from the first push until its last push had ended selected.
func (r *tracedRun) listCompletionTimes(selected phase) (times []time.Duration) {
	indexes := map[string]int{}
	for _, push := range r.pushes {
		index, found := indexes[push.post.Instance]
		if !found {
			index, indexes[push.post.Instance], times = len(times), len(times), append(times, 0)
		}
		times[index] = max(times[index], push.boundaries[selected+1].Sub(r.firstDue))
	}
	slices.Sort(times)
	return times
}
