package bench

import (
	"cmp"
	"context"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// slowPushDivisor selects the slowest 5% of the pushes.
const slowPushDivisor = 20

// pushTrace holds the instants between the stages of one push.
type pushTrace struct {
	// Address is the HOST:PORT that received the POST.
	Address     string    `json:"address"`
	Start       time.Time `json:"start"`
	PostStart   time.Time `json:"post_start"`
	UploadStart time.Time `json:"upload_start,omitzero"`
	UploadEnd   time.Time `json:"upload_end,omitzero"`
	End         time.Time `json:"end"`
}

// pushTracer collects the client's part of each pushTrace. A nil *pushTracer collects nothing.
type pushTracer struct {
	mutex  sync.Mutex
	traces []pushTrace
}

// startPush returns the context for the requests of one push, of which the POST is the last.
func (t *pushTracer) startPush(ctx context.Context) (_ context.Context, endPush func()) {
	if t == nil {
		return ctx, func() {}
	}
	trace := pushTrace{Start: time.Now()}
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GetConn: func(address string) { trace.Address, trace.PostStart = address, time.Now() },
	})
	return ctx, func() {
		trace.End = time.Now()
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.traces = append(t.traces, trace)
	}
}

func (t *pushTracer) takeTraces() (traces []pushTrace) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	traces, t.traces = t.traces, nil
	return traces
}

// matchUploads gives each push the first unmatched upload that its instance started during the POST.
func matchUploads(pushes []pushTrace, requests []faultproxy.TraceEntry, instanceURLs []string) {
	slices.SortFunc(pushes, func(left, right pushTrace) int { return left.PostStart.Compare(right.PostStart) })
	slices.SortFunc(requests, func(left, right faultproxy.TraceEntry) int { return left.Start.Compare(right.Start) })
	uploadsByClient := map[string][]faultproxy.TraceEntry{}
	for _, request := range requests {
		if upload, ok := keys.ParseUploadKey(request.Key); ok && upload.HasPack && request.Kind == http.MethodPut {
			uploadsByClient[request.Client] = append(uploadsByClient[request.Client], request)
		}
	}
	for index := range pushes {
		push := &pushes[index]
		client := devcluster.GetInstanceName(slices.IndexFunc(instanceURLs, func(url string) bool { return strings.HasSuffix(url, push.Address) }))
		uploads := uploadsByClient[client]
		first := slices.IndexFunc(uploads, func(upload faultproxy.TraceEntry) bool { return upload.Start.After(push.PostStart) })
		if first >= 0 && uploads[first].Start.Before(push.End) {
			push.UploadStart, push.UploadEnd, uploadsByClient[client] = uploads[first].Start, uploads[first].End, uploads[first+1:]
		}
	}
}

// summarizeStages describes all pushes that have an upload, and the slowest of them.
func summarizeStages(runStart time.Time, pushes []pushTrace) []report.PushStages {
	pushes = slices.DeleteFunc(slices.Clone(pushes), func(push pushTrace) bool { return push.UploadStart.IsZero() })
	if len(pushes) == 0 {
		return nil
	}
	slices.SortFunc(pushes, func(left, right pushTrace) int {
		return cmp.Compare(right.End.Sub(right.Start), left.End.Sub(left.Start))
	})
	slowest := pushes[:max(len(pushes)/slowPushDivisor, 1)]
	return []report.PushStages{averageStages("all", runStart, pushes), averageStages("slowest 5%", runStart, slowest)}
}

func averageStages(group string, runStart time.Time, pushes []pushTrace) report.PushStages {
	stages := report.PushStages{Group: group, Count: len(pushes)}
	getShare := func(start, end time.Time) float64 {
		return report.ToMilliseconds(end.Sub(start)) / float64(len(pushes))
	}
	for _, push := range pushes {
		stages.Start += getShare(runStart, push.Start)
		stages.Advertisement += getShare(push.Start, push.PostStart)
		stages.Validation += getShare(push.PostStart, push.UploadStart)
		stages.Upload += getShare(push.UploadStart, push.UploadEnd)
		stages.Verdict += getShare(push.UploadEnd, push.End)
	}
	return stages
}
