package timetable

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/dev/faultproxy"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

type storeRequest = faultproxy.TraceEntry

type slotName struct {
	repository reponame.Name
	slot       uint64
}

type listerName struct {
	repository reponame.Name
	instance   string
}

// storeIndex finds the store requests on the path of a push. Each of its lists is ordered by getEffectTime.
type storeIndex struct {
	// byUpload is keyed by the short hash.
	byUpload map[string][]*storeRequest
	bySlot   map[slotName][]*storeRequest
	// listings holds the successful listings of uploads.
	listings map[listerName][]*storeRequest
	// roundTrips holds the mean duration of the requests of each instance.
	roundTrips      map[string]time.Duration
	medianRoundTrip time.Duration
}

// getEffectTime returns when request took effect in the store, or at the latest.
func getEffectTime(request *storeRequest) time.Time { return cmp.Or(request.AnsweredAt, request.End) }

func isSuccess(request *storeRequest) bool {
	return request.Status >= http.StatusOK && request.Status < http.StatusMultipleChoices
}

func newStoreIndex(requests []storeRequest) *storeIndex {
	x := &storeIndex{
		byUpload: map[string][]*storeRequest{}, bySlot: map[slotName][]*storeRequest{},
		listings: map[listerName][]*storeRequest{}, roundTrips: map[string]time.Duration{},
	}
	slices.SortFunc(requests, func(left, right storeRequest) int { return getEffectTime(&left).Compare(getEffectTime(&right)) })
	requestCounts := map[string]time.Duration{}
	for index := range requests {
		request := &requests[index]
		x.addRequest(request)
		x.roundTrips[request.Client] += request.End.Sub(request.Start)
		requestCounts[request.Client]++
	}
	for instance, count := range requestCounts {
		x.roundTrips[instance] /= count
	}
	x.medianRoundTrip = getPercentile(slices.Sorted(maps.Values(x.roundTrips)), 50)
	return x
}

func (x *storeIndex) addRequest(request *storeRequest) {
	repository, _ := keys.ParseRepository(request.Key)
	if request.Kind == listKind {
		if lister := (listerName{repository, request.Client}); isSuccess(request) && strings.HasPrefix(request.Key, keys.UploadsRoot) {
			x.listings[lister] = append(x.listings[lister], request)
		}
	} else if upload, isUpload := keys.ParseUploadKey(request.Key); isUpload {
		x.byUpload[upload.GetShortHash()] = append(x.byUpload[upload.GetShortHash()], request)
	} else if slot, isSlot := keys.ParseSlotKey(request.Key); isSlot {
		x.bySlot[slotName{repository, slot}] = append(x.bySlot[slotName{repository, slot}], request)
	}
}

// storeWrite describes the attempts to write one key.
type storeWrite struct {
	// effective is the request that made the key visible.
	effective *storeRequest
	// start is that of the first attempt by the same instance.
	start    time.Time
	hasFault bool
}

// findWrite takes all requests for one key. It returns false if none wrote it.
func findWrite(requests []*storeRequest) (write storeWrite, found bool) {
	for _, request := range requests {
		isFirstPut := request.Kind == http.MethodPut && write.effective == nil
		if isSuccess(request) && (isFirstPut || request.Kind == http.MethodPost) { // The last POST completes a multipart upload.
			write.effective, write.start = request, request.Start
		}
	}
	if write.effective == nil {
		return write, false
	}
	for _, request := range requests {
		if request.Client == write.effective.Client && (request.Kind == http.MethodPut || request.Kind == http.MethodPost) {
			write.start = getEarliest(write.start, request.Start)
			write.hasFault = write.hasFault || request.Fault != faultproxy.FaultNone
		}
	}
	return write, true
}

// findFirstResponse takes all requests for one key, and returns when instance first knew its content, or else deadline.
func findFirstResponse(requests []*storeRequest, instance string, deadline time.Time) time.Time {
	for _, request := range requests {
		if request.Client == instance && isSuccess(request) {
			deadline = getEarliest(deadline, request.End)
		}
	}
	return deadline
}

// findFirstListing returns when lister first received a listing of the uploads that were visible at visibleAt, or else deadline.
func (x *storeIndex) findFirstListing(lister listerName, visibleAt, deadline time.Time) time.Time {
	listings := x.listings[lister]
	index, _ := slices.BinarySearchFunc(listings, visibleAt, func(listing *storeRequest, instant time.Time) int { return getEffectTime(listing).Compare(instant) })
	for ; index < len(listings) && getEffectTime(listings[index]).Before(deadline); index++ {
		if !listings[index].ForwardedAt.Before(visibleAt) {
			deadline = getEarliest(deadline, listings[index].End)
		}
	}
	return deadline
}

func getEarliest(times ...time.Time) time.Time { return slices.MinFunc(times, time.Time.Compare) }

func getLatest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }
