package httpserver

import (
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/git/protocol"
	"github.com/veltrane/packlog/internal/transport/auth"
)

// accessWatch ends the body of a request whose credential is revoked while that arrives.
type accessWatch struct {
	// hasBody is false if the request has nothing to wait for.
	hasBody bool
	// stopChecks is nil until WatchAccess.
	stopChecks func()
	err        atomic.Pointer[error]
}

func (w *accessWatch) stopWatching() {
	if w.stopChecks != nil {
		w.stopChecks()
	}
}

func (w *accessWatch) getError() error {
	if err := w.err.Load(); err != nil {
		return *err
	}
	return nil
}

// WatchAccess makes each read of the request's body fail once checkAccess does, also one that already waits.
// It must precede the first read. checkAccess must not block.
func (e *exchange) WatchAccess(checkAccess func() error) {
	if !e.access.hasBody {
		return
	}
	e.access.stopChecks = protocol.StartKeepalive(auth.AccessCheckInterval, func() error {
		err := checkAccess()
		if err != nil {
			e.access.err.Store(&err)
			e.setReadDeadline()
		}
		return err
	})
}

// getReadDeadline has expired after a revocation, so that net/http does not wait for the rest of the body either.
func (e *exchange) getReadDeadline() time.Time {
	if e.access.getError() != nil {
		return time.Unix(1, 0)
	}
	return e.getDeadline()
}
