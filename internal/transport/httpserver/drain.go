package httpserver

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/process/ctxtime"
)

const (
	// maxFirstRequestDelay is the age at which Shutdown treats a connection without a request as idle.
	maxFirstRequestDelay = 5 * time.Second
	drainPollInterval    = 20 * time.Millisecond
)

// newConnectionSet holds the connections that have not delivered a request yet. Shutdown would drop that request.
type newConnectionSet struct{ acceptedAt sync.Map }

func (s *newConnectionSet) recordState(connection net.Conn, state http.ConnState) {
	if state == http.StateNew {
		s.acceptedAt.Store(connection, time.Now())
	} else {
		s.acceptedAt.Delete(connection)
	}
}

func (s *newConnectionSet) expectsRequest() bool {
	for _, acceptedAt := range s.acceptedAt.Range {
		if time.Since(acceptedAt.(time.Time)) < maxFirstRequestDelay {
			return true
		}
	}
	return false
}

// waitWhile returns the error of ctx if that ends while condition holds.
func waitWhile(ctx context.Context, condition func() bool) error {
	for condition() {
		if err := ctx.Err(); err != nil {
			return err
		}
		ctxtime.Sleep(ctx, drainPollInterval)
	}
	return nil
}
