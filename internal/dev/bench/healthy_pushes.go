package bench

import (
	"context"
	"net/http/httptrace"
	"slices"
	"time"
)

// healthyPushOperation repeats the pushes that no slow instance has delayed directly. They are not counted again.
const healthyPushOperation = pushOperation + ", healthy instances"

// startHealthyPush returns the context for the requests of one push, and the function that records its end.
// That omits a push that has used a slow instance, or that was due while such a push of the agent delayed it.
func (a *agent) startHealthyPush(ctx context.Context, results *recorder, scheduledAt time.Time) (_ context.Context, endPush func(error)) {
	slowURLs := a.fixture.server.GetEndpoints().SlowRequestURLs
	if len(slowURLs) == 0 {
		return ctx, func(error) {}
	}
	isDelayed := scheduledAt.Before(a.delayedUntil)
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GetConn: func(address string) { isDelayed = isDelayed || slices.Contains(slowURLs, "http://"+address) },
	})
	return ctx, func(err error) {
		if isDelayed {
			a.delayedUntil = time.Now()
		} else {
			results.recordLatency(healthyPushOperation, scheduledAt, err == nil)
		}
	}
}
