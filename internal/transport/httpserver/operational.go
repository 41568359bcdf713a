package httpserver

import (
	"io"
	"net/http"
	"net/http/pprof"
)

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
