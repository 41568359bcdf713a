package s3store

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
)

func TestUnreadableObjectIsAServerFailure(t *testing.T) {
	_, err := newTestClient(t, func(response http.ResponseWriter, _ *http.Request) {
		response.WriteHeader(http.StatusServiceUnavailable)
		fmt.Fprint(response, "<Error><Code>SlowDownRead</Code></Error>")
	}).Get(t.Context(), "key", objstore.Range{})
	require.ErrorIs(t, err, objstore.ErrServerFailure)
}
