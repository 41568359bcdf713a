package httpserver

import (
	"net/http"
	"sync"
)

// confirmedResponse discards a response unless confirmAccess succeeds. It calls
// that only at the first write, so a handler's reads overlap the wait for it.
type confirmedResponse struct {
	*exchange
	// confirmAccess returns the same result for every call.
	confirmAccess func() error
}

// serveConfirmed runs a handler that changes nothing. An error of confirmAccess replaces its response or error.
func serveConfirmed(current *exchange, confirmAccess func() error, serve func(http.ResponseWriter) error) error {
	response := confirmedResponse{current, sync.OnceValue(confirmAccess)}
	serveErr := serve(response)
	if err := response.confirmAccess(); err != nil {
		current.Header().Del("Content-Encoding")
		current.Header().Del("Location")
		return err
	}
	return serveErr
}

func (r confirmedResponse) WriteHeader(status int) {
	if err := r.confirmAccess(); err == nil {
		r.exchange.WriteHeader(status)
	}
}

func (r confirmedResponse) Write(data []byte) (int, error) {
	if err := r.confirmAccess(); err != nil {
		return 0, err
	}
	return r.exchange.Write(data)
}

func (r confirmedResponse) Flush() {
	if err := r.confirmAccess(); err == nil {
		r.exchange.Flush()
	}
}
