package httpserver

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/transport/httperror"
)

// maxWriteSize is the most bytes that a client must accept within one idle timeout.
const maxWriteSize = 256 << 10

// exchange is the http.ResponseWriter of one request. It records what the
// access log reports, and applies the idle timeout to each read and write. No
// deadline is set between them, so neither a long transfer nor a slow store
// times out.
type exchange struct {
	http.ResponseWriter
	controller   *http.ResponseController
	connection   *gatheringConnection
	idleTimeout  time.Duration
	isFullDuplex bool
	arrival      commit.Precondition
	// canceled is the Done channel of a request with an idempotency key, and otherwise nil.
	canceled     <-chan struct{}
	hasReadError atomic.Bool
	charge       responseCharge
	access       accessWatch

	operation  string
	apiRoute   string
	repository string
	actor      string
	err        error
	status     int
	// A handler may read the request in another goroutine than it writes in.
	bytesRead    atomic.Int64
	bytesWritten int64
}

// GetArrival returns what is known about a wait of the request before it was read.
func (e *exchange) GetArrival() commit.Precondition { return e.arrival }

// Unwrap supports http.ResponseController.
func (e *exchange) Unwrap() http.ResponseWriter { return e.ResponseWriter }

// EnableFullDuplex supports http.ResponseController.
func (e *exchange) EnableFullDuplex() error {
	e.isFullDuplex = true
	return e.controller.EnableFullDuplex()
}

// RecordError supports httperror.Record.
func (e *exchange) RecordError(err error) { e.err = err }

// RecordAccess lets the API name the repository and the actor in the access log.
func (e *exchange) RecordAccess(repository, actor string) { e.repository, e.actor = repository, actor }

// RecordRoute lets the API name the route in the metrics and the access log.
func (e *exchange) RecordRoute(route string) { e.apiRoute = route }

// hasResponded reports whether the status can no longer change.
func (e *exchange) hasResponded() bool { return e.status != 0 }

func (e *exchange) WriteHeader(status int) {
	e.status = status
	e.startResponse() // It may change the header.
	e.ResponseWriter.WriteHeader(status)
	if e.charge.flushesWrites {
		e.Flush()
	}
}

func (e *exchange) Write(data []byte) (int, error) {
	e.status = cmp.Or(e.status, http.StatusOK)
	if e.startResponse(); e.charge.isRefused {
		return 0, errUnreadResponses
	}
	if e.charge.omitsBody {
		return len(data), nil
	}
	defer e.clearWriteDeadline()
	total := 0
	for total < len(data) {
		e.setWriteDeadline()
		count, err := e.connection.writeGathered(e.ResponseWriter, data[total:min(len(data), total+maxWriteSize)])
		total += count
		e.bytesWritten += int64(count)
		if err != nil {
			return total, err
		}
	}
	if e.charge.flushesWrites {
		e.setWriteDeadline()
		return total, e.controller.Flush()
	}
	return total, nil
}

// Flush implements http.Flusher. After a failure, the next Write fails too.
func (e *exchange) Flush() {
	e.status = cmp.Or(e.status, http.StatusOK)
	defer e.clearWriteDeadline()
	e.setWriteDeadline()
	_ = e.controller.Flush()
}

// getWriteDeadline has expired once the sender of a complete request with an idempotency
// key has closed its side of the connection. HAProxy aborts an attempt in that way,
// and would forward the report of the cancellation instead of retrying.
func (e *exchange) getWriteDeadline() time.Time {
	select {
	case <-e.canceled:
		if !e.hasReadError.Load() {
			return time.Unix(1, 0)
		}
	default:
	}
	return e.getDeadline()
}

// A deadline cannot be set on a closed connection, whose next use fails anyway.
func (e *exchange) setWriteDeadline()   { _ = e.controller.SetWriteDeadline(e.getWriteDeadline()) }
func (e *exchange) clearWriteDeadline() { _ = e.controller.SetWriteDeadline(time.Time{}) }
func (e *exchange) setReadDeadline()    { _ = e.controller.SetReadDeadline(e.getReadDeadline()) }
func (e *exchange) clearReadDeadline()  { _ = e.controller.SetReadDeadline(time.Time{}) }

func (e *exchange) getDeadline() time.Time { return time.Now().Add(e.idleTimeout) }

// requestBody is the body of an exchange's request.
type requestBody struct {
	io.ReadCloser
	exchange *exchange
	// err is the first error. net/http would wait for a stalled client again.
	err error
}

func (b *requestBody) Read(buffer []byte) (int, error) {
	if b.err != nil {
		return 0, b.err
	}
	b.exchange.setReadDeadline()
	if b.exchange.access.getError() != nil { // The call above may have replaced the deadline of WatchAccess.
		b.exchange.setReadDeadline()
	}
	count, err := b.ReadCloser.Read(buffer)
	b.exchange.bytesRead.Add(int64(count))
	if err != nil {
		b.exchange.access.stopWatching()
	}
	if accessErr := b.exchange.access.getError(); accessErr != nil {
		err = accessErr
	} else if errors.Is(err, os.ErrDeadlineExceeded) {
		err = fmt.Errorf("the client sent nothing for the idle timeout of %s: %w", b.exchange.idleTimeout, os.ErrDeadlineExceeded)
	} else {
		b.exchange.clearReadDeadline()
		if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
			err = fmt.Errorf("%w: %w", httperror.ErrRequestBody, err)
		}
	}
	b.err = err
	b.exchange.hasReadError.Store(err != nil && !errors.Is(err, io.EOF))
	return count, err
}

// finish consumes the end of a full-duplex request, such as the last chunk after
// a pack, and reports whether the body ended without an error. If net/http
// did that after the handler, it would start a background read that collides
// with the connection's next request.
func (b *requestBody) finish() bool {
	if errors.Is(b.err, io.EOF) {
		return true
	}
	b.exchange.Flush()
	if b.err != nil {
		return false
	}
	b.exchange.setReadDeadline()
	// Close reads at most 256 KiB, and otherwise has the connection closed.
	return b.Close() == nil
}
