package sshserver

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/transport/auth"
)

// keyCheckInterval spares a transfer a look at the key files for each write.
const keyCheckInterval = time.Second

// newAccessCheck returns a function that fails once grant is revoked, or its key no longer allows running.
func (s *session) newAccessCheck(ctx context.Context, grant *auth.Grant, running command) func() error {
	var keyCheckedAt atomic.Pointer[time.Time]
	keyCheckedAt.Store(new(time.Now()))
	return func() error {
		if now := time.Now(); now.Sub(*keyCheckedAt.Load()) >= keyCheckInterval {
			err := s.options.Authenticator.ConfirmKey(s.clientKey, grant, running.repository, running.scope)
			if err != nil { // A file that is being rewritten in place is briefly empty.
				ctxtime.Sleep(ctx, keyCheckInterval)
				err = s.options.Authenticator.ConfirmKey(s.clientKey, grant, running.repository, running.scope)
			}
			if err != nil {
				return err
			}
			keyCheckedAt.Store(&now)
		}
		return s.options.Revocations.FinishCheck(ctx, grant)
	}
}

// confirmedOutput is a session's output that ends once confirmAccess fails. It
// calls that for every write, because one session can run any number of fetches.
type confirmedOutput struct {
	session       *session
	confirmAccess func() error
	err           error
}

func (o *confirmedOutput) Write(data []byte) (int, error) {
	if o.err == nil {
		o.err = o.session.reportError(o.confirmAccess())
	}
	if o.err != nil {
		return 0, o.err
	}
	return o.session.Write(data)
}
