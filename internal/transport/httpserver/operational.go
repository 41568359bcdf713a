package httpserver

import (
	"cmp"
	"io"
	"net/http"
	"net/http/pprof"
	"time"
)

// defaultMaxAnswerAge and objstore.SilenceTimeout add up to less than a second.
const defaultMaxAnswerAge = "300ms"

// newOperationalEndpoints returns the endpoints that need no token. Readiness
// does not depend on the store: an outage affects every instance alike, and
// clients get better errors from an instance than from an empty load balancer.
func (s *Server) newOperationalEndpoints() *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /livez", func(response http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(response, "ok\n")
	})
	mux.HandleFunc("GET /readyz", func(response http.ResponseWriter, _ *http.Request) {
		if s.isDraining.Load() {
			http.Error(response, "draining", http.StatusServiceUnavailable)
			return
		}
		_, _ = io.WriteString(response, "ok\n")
	})
	mux.HandleFunc("GET /storez", s.reportStoreReachability)
	mux.Handle("GET /metrics", s.options.Metrics)
	if s.options.EnableProfiling {
		mux.HandleFunc("GET /debug/pprof/", pprof.Index)
		mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	}
	mux.HandleFunc("/", func(response http.ResponseWriter, _ *http.Request) {
		http.Error(response, "not found: repositories are at /NAMESPACE/NAME.git", http.StatusNotFound)
	})
	return mux
}

// reportStoreReachability has status 200 also for a draining or slow server, so that a
// load balancer does not abort its requests. The body tells the difference.
func (s *Server) reportStoreReachability(response http.ResponseWriter, request *http.Request) {
	maxAge, err := time.ParseDuration(cmp.Or(request.URL.Query().Get("max_age"), defaultMaxAnswerAge))
	if err != nil || maxAge < 0 {
		http.Error(response, "invalid max_age: expected a duration such as 300ms or 30s", http.StatusBadRequest)
		return
	}
	switch err := s.options.StoreMonitor.CheckReachability(request.Context(), maxAge); {
	case err != nil:
		http.Error(response, err.Error(), http.StatusServiceUnavailable)
	case s.isDraining.Load():
		_, _ = io.WriteString(response, "draining\n")
	case s.options.CheckSlowness != nil && s.options.CheckSlowness():
		_, _ = io.WriteString(response, "slow\n")
	default:
		_, _ = io.WriteString(response, "ok\n")
	}
}
