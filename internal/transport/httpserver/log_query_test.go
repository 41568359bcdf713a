package httpserver

import (
	"bytes"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/process/trace"
)

func TestLoggedErrorOmitsQueryValues(t *testing.T) {
	for _, test := range []struct {
		query         string
		status        int
		expectedError string
	}{
		{"?path=file", http.StatusBadRequest, "Bad Request"},
		{"?path=file", http.StatusNotFound, "Not Found"},
		{"?path=file", http.StatusUnauthorized, "cause 401"},
		{"?path=file", http.StatusInternalServerError, "cause 500"},
		{"", http.StatusBadRequest, "cause 400"},
	} {
		var output bytes.Buffer
		server := &Server{options: Options{Logger: slog.New(slog.NewJSONHandler(&output, nil))}}
		ctx, recorded := trace.Start(t.Context(), "id")
		request := httptest.NewRequestWithContext(ctx, http.MethodGet, "/api/v1/repositories/acme/app/blob"+test.query, nil)
		server.logRequest(&exchange{ResponseWriter: httptest.NewRecorder(), operation: "api", status: test.status, err: fmt.Errorf("cause %d", test.status)}, request, recorded.Finish())
		assert.Contains(t, output.String(), fmt.Sprintf(`"error":%q`, test.expectedError))
	}
}
