package merge

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/process/ctxtime"
)

// delayCancellation returns a context with the values of ctx, which ends delay after ctx.
func delayCancellation(ctx context.Context, delay time.Duration) (context.Context, context.CancelFunc) {
	delayed, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() {
		ctxtime.Sleep(delayed, delay)
		cancel()
	})
	return delayed, func() {
		stop()
		cancel()
	}
}
