package chaos

import (
	"context"
	"errors"
	"time"

	"github.com/veltrane/packlog/internal/dev/faultproxy"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// maxAbandonDelay bounds how long a client waits for an attempt that it will abandon.
const maxAbandonDelay = 500 * time.Millisecond

// replyHold asks the injector to hold back the replies to the uploads of a repository, until released is closed.
type replyHold struct {
	repository string
	started    chan struct{}
	released   <-chan struct{}
}

// newAbandonedContext returns the context of an attempt that takes about duration, and ends before its answer. If
// the injector is free, that is between its upload and its slot, which a random time seldom is.
func (c *client) newAbandonedContext(ctx context.Context, repository string, duration time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	hold := replyHold{repository: repository, started: make(chan struct{}), released: ctx.Done()}
	select {
	case c.replyHolds <- hold:
		<-hold.started
		time.AfterFunc(min(duration, maxAbandonDelay), cancel)
	default:
		time.AfterFunc(time.Duration(c.random.Float64()*float64(duration)), cancel)
	}
	return ctx, cancel
}

func (w *faultWorker) holdUploadReplies(ctx context.Context) error {
	select {
	case hold := <-w.Traffic.replyHolds:
		w.countFault("change abandoned after its upload")
		err := w.changeFaults(ctx, func(faults *faultproxy.Faults) { faults.HeldReplyPrefix = keys.UploadsRoot + hold.repository + "/" })
		close(hold.started)
		<-hold.released
		return errors.Join(err, w.changeFaults(ctx, func(faults *faultproxy.Faults) { faults.HeldReplyPrefix = "" }))
	case <-time.After(minFaultDuration):
		return nil
	}
}
