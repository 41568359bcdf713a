package s3store

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
)

func TestIgnoredRangeFailsAReadThatRequiresRangeSupport(t *testing.T) {
	store := newTestClient(t, func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("ETag", "tag")
		fmt.Fprint(response, "content")
	})
	_, err := store.Get(objstore.RequireRangeSupport(t.Context()), "key", objstore.Range{})
	require.NoError(t, err)
	_, err = store.Get(objstore.RequireRangeSupport(t.Context()), "key", objstore.Range{Offset: 2})
	require.ErrorContains(t, err, "whole object")
}
