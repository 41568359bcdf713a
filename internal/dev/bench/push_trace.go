package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/timetable"
	"github.com/veltrane/packlog/internal/dev/gitclient"
)

// requestsPerPush counts the request without credentials, the advertisement and the POST.
const requestsPerPush = 3

// pushTracer collects the client's record of each push. A nil *pushTracer collects nothing.
type pushTracer struct {
	// requestIDPrefix is unique among generators and benchmarks.
	requestIDPrefix string
	startedCount    atomic.Int64

	mutex  sync.Mutex
	pushes []timetable.Push
}

func newPushTracer() *pushTracer {
	return &pushTracer{requestIDPrefix: fmt.Sprintf("bench-%08x-", rand.Uint32())}
}

type dueTimeKey struct{}

// withDueTime returns the context of a push whose latency counts from dueAt, and not from its start.
func withDueTime(ctx context.Context, dueAt time.Time) context.Context {
	return context.WithValue(ctx, dueTimeKey{}, dueAt)
}

// startPush returns the context for the requests of one push, of which the POST is the last.
func (t *pushTracer) startPush(ctx context.Context, packSize int) (_ context.Context, endPush func()) {
	if t == nil {
		return ctx, func() {}
	}
	dueAt, _ := ctx.Value(dueTimeKey{}).(time.Time)
	now, requestCount := time.Now(), 0
	push := timetable.Push{
		RequestID: fmt.Sprint(t.requestIDPrefix, t.startedCount.Add(1)), PackSize: packSize, Due: cmp.Or(dueAt, now), Start: now, PostStart: now,
	}
	ctx = httptrace.WithClientTrace(gitclient.WithRequestID(ctx, push.RequestID), &httptrace.ClientTrace{GetConn: func(address string) {
		requestCount++
		push.Address, push.AdvertisementStart, push.PostStart = address, push.PostStart, time.Now()
	}})
	return ctx, func() {
		push.End, push.IsRepeated = time.Now(), requestCount > requestsPerPush
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.pushes = append(t.pushes, push)
	}
}

func (t *pushTracer) takePushes() (pushes []timetable.Push) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	pushes, t.pushes = t.pushes, nil
	return pushes
}
