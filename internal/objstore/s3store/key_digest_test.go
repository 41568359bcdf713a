package s3store

import (
	"errors"
	"io"
	"maps"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/objstore"
)

// newConfusedStore returns a client of a store that answers every GET with the last written object, as MinIO may after a read error.
func newConfusedStore(t *testing.T, serverName string, keepsMetadata bool) objstore.Store {
	var mutex sync.Mutex
	var content []byte
	metadata := http.Header{}
	return newTestClient(t, func(response http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		response.Header().Set("Server", serverName)
		response.Header().Set("ETag", "tag")
		if request.Method == http.MethodPut {
			content, _ = io.ReadAll(request.Body)
			metadata = request.Header.Clone()
			maps.DeleteFunc(metadata, func(name string, _ []string) bool { return !keepsMetadata || !strings.HasPrefix(name, "X-Amz-Meta-") })
			return
		}
		maps.Copy(response.Header(), metadata)
		_, _ = response.Write(content)
	})
}

func TestContentOfAnotherKeyIsAFailureOfTheStore(t *testing.T) {
	for _, serverName := range []string{"MinIO", "proxy"} {
		store := newConfusedStore(t, serverName, true)
		for _, write := range []func() error{
			func() error { return store.Put(t.Context(), "other", objstore.NewBody([]byte("secret"))) },
			func() error { return store.Create(t.Context(), "other", []byte("secret")) },
		} {
			require.NoError(t, write())
			for _, byteRange := range []objstore.Range{{}, {Offset: 1, Length: 2}} {
				_, err := store.Get(t.Context(), "other", byteRange)
				require.NoError(t, err)
				data, err := store.Get(t.Context(), "own", byteRange)
				require.ErrorIs(t, err, objstore.ErrServerFailure)
				assert.Empty(t, data)
			}
		}
	}
}

func TestContentOfAnotherKeyFromAnEarlierReleaseIsAFailureOfTheStore(t *testing.T) {
	store := newConfusedStore(t, "MinIO", false)
	require.NoError(t, store.Put(t.Context(), "other", objstore.NewBody([]byte("secret"))))
	_, err := store.Get(t.Context(), "other", objstore.Range{})
	require.NoError(t, err)
	var violation error
	if _, err := store.Get(t.Context(), "own", objstore.Range{}); err == nil {
		violation = errors.New("Get returned the content of another key")
	}
	knownbug.ExpectFailure(t, violation, "another key")
}
