package timetable

import (
	"time"

	"github.com/veltrane/packlog/internal/process/trace"
)

// activity is what a push does or waits for at one instant.
type activity int

const (
	computing activity = iota
	sending
	storing
	failedAttempts
	waitingForGenerator
	waitingForCapacity
	waitingForSync
	waitingForBases
	waitingToUpload
	waitingForPuts
	waitingForListing
	waitingForUploadRead
	waitingForPreviousSlot
	waitingForVerdict
	waitingForConfirmation
	activityCount
)

var activityNames = [activityCount]string{
	"computing", "sending", "two PUTs inside the store, with its disk", "failed attempts",
	"waiting: generator", "waiting: capacity", "waiting: advertisement's sync", "waiting: state and bases for validation", "waiting: start of the upload", "waiting: two PUTs in transit",
	"waiting: combiner's listing", "waiting: combiner's read of the upload", "waiting: previous slot", "waiting: read of the verdict", "waiting: confirmation",
}

// shareDurations divides the latency of a push by activity.
type shareDurations [activityCount]time.Duration

// phaseDivider assigns the duration of a phase to activities, and never more than that.
type phaseDivider struct {
	shares    *shareDurations
	remaining time.Duration
}

func (d *phaseDivider) assignDuration(assigned activity, duration time.Duration) {
	duration = max(min(duration, d.remaining), 0)
	d.shares[assigned] += duration
	d.remaining -= duration
}

// assignRequest counts as computing all time in which the instance recorded no wait. Its waits for the store count as storeWait.
func (d *phaseDivider) assignRequest(request loggedRequest, storeWait activity) {
	d.assignDuration(storeWait, request.getPhase(trace.PhaseRead))
	d.assignDuration(computing, request.getPhase(trace.PhaseOther)+request.getPhase(trace.PhaseIndex)+request.getPhase(trace.PhaseValidate))
	d.assignDuration(sending, request.getPhase(trace.PhaseReceive))
	d.assignDuration(waitingForCapacity, request.getPhase(trace.PhaseQueue))
	d.assignDuration(storeWait, request.getPhase(trace.PhaseSync))
}

func (d *phaseDivider) assignWrite(write storeWrite) {
	d.assignDuration(storing, write.effective.AnsweredAt.Sub(write.effective.ForwardedAt))
	d.assignDuration(waitingForPuts, d.remaining)
}

func (r loggedRequest) getPhase(logged trace.Phase) time.Duration {
	return fromMilliseconds(r.Phases[logged])
}

func fromMilliseconds(milliseconds float64) time.Duration {
	return time.Duration(milliseconds * float64(time.Millisecond))
}

// isCold reports whether the validation of p waited for a store request, and not only for the disk cache.
func (p *tracedPush) isCold() bool { return p.shares[waitingForBases] > p.run.store.medianRoundTrip/4 }

// computeShares returns durations that add up to the latency of p.
func (p *tracedPush) computeShares() shareDurations {
	shares := shareDurations{
		waitingForGenerator: p.getDuration(phaseGenerator), waitingForListing: p.getDuration(phaseDiscovery),
		waitingForUploadRead: p.getDuration(phaseUploadRead), waitingForPreviousSlot: p.getDuration(phaseSlotWait),
		waitingForVerdict: p.getDuration(phaseVerdict), waitingForConfirmation: p.getDuration(phaseConfirmation),
	}
	advertisement := phaseDivider{&shares, p.getDuration(phaseAuthentication) + p.getDuration(phaseAdvertisement)}
	if p.IsRepeated {
		advertisement.assignDuration(failedAttempts, p.getDuration(phaseAuthentication))
	}
	for _, request := range p.requests {
		if request.Operation == "advertise_push" {
			advertisement.assignRequest(request, waitingForSync)
		}
	}
	advertisement.assignDuration(sending, advertisement.remaining)

	validation := phaseDivider{&shares, p.getDuration(phaseValidation)}
	validation.assignDuration(sending, p.End.Sub(p.PostStart)-fromMilliseconds(p.post.Duration))
	validation.assignRequest(p.post, waitingForBases)
	validation.assignDuration(waitingToUpload, validation.remaining)

	(&phaseDivider{&shares, p.getDuration(phaseUpload)}).assignWrite(p.upload)
	(&phaseDivider{&shares, p.getDuration(phaseSlotWrite)}).assignWrite(p.slot)
	return shares
}
