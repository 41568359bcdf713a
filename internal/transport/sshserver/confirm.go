package sshserver

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/git/protocol"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/transport/auth"
)

// keyCheckInterval spares a transfer a look at the key files for each write.
const keyCheckInterval = time.Second

// accessCheck fails once grant is revoked, or its key no longer allows the running command. It is safe for concurrent use.
type accessCheck struct {
	session *session
	grant   *auth.Grant
	// running changes if a fetch follows a rename.
	running      atomic.Pointer[command]
	keyCheckedAt atomic.Pointer[time.Time]
}

func (s *session) newAccessCheck(grant *auth.Grant, running command) *accessCheck {
	check := &accessCheck{session: s, grant: grant}
	check.running.Store(&running)
	check.keyCheckedAt.Store(new(time.Now()))
	return check
}

func (c *accessCheck) confirmKey(ctx context.Context) error {
	now, running, authenticator := time.Now(), c.running.Load(), c.session.options.Authenticator
	if now.Sub(*c.keyCheckedAt.Load()) < keyCheckInterval {
		return nil
	}
	err := authenticator.ConfirmKey(c.session.clientKey, c.grant, running.repository, running.scope)
	if err != nil { // A file that is being rewritten in place is briefly empty.
		ctxtime.Sleep(ctx, keyCheckInterval)
		err = authenticator.ConfirmKey(c.session.clientKey, c.grant, running.repository, running.scope)
	}
	if err == nil {
		c.keyCheckedAt.Store(&now)
	}
	return err
}

func (c *accessCheck) confirmAccess(ctx context.Context) error {
	if err := c.confirmKey(ctx); err != nil {
		return err
	}
	return c.session.options.Revocations.FinishCheck(ctx, c.grant)
}

// startWatching closes the session once it has lost its access, also while it waits for its client.
// A push that no longer reads may be committing, so it keeps running and reports its verdict.
func (c *accessCheck) startWatching(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	stopChecks := protocol.StartKeepalive(auth.AccessCheckInterval, func() error {
		err := c.confirmKey(ctx)
		if err == nil {
			err = c.session.options.Revocations.StartCheck(c.grant)
		}
		if err == nil || ctx.Err() != nil {
			return nil
		}
		if c.running.Load().operation == operationPush && c.session.bytesRead.Load() > 0 && !c.session.isReading.Load() {
			c.session.accessErr.Store(&err) // It ends the next Read.
			return nil
		}
		c.session.abortCommand(err)
		return err
	})
	return func() {
		cancel()
		stopChecks()
	}
}

// abortCommand closes s after it has reported err, or has waited for auth.AccessCheckInterval for a client that does not read.
func (s *session) abortCommand(err error) {
	s.accessErr.Store(&err)
	timeout := time.AfterFunc(auth.AccessCheckInterval, s.closeIdle)
	go func() {
		if _ = s.reportError(err); timeout.Stop() {
			s.closeIdle()
		}
	}()
}

// confirmedOutput is a session's output that ends once confirmAccess fails. It
// calls that for every write, because one session can run any number of fetches.
type confirmedOutput struct {
	session       *session
	access        *accessCheck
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
