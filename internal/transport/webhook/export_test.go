package webhook

import "net/http"

func (e *Endpoint) SetTransport(transport http.RoundTripper) { e.client.Transport = transport }
