package s3store

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
)

// writeDenyingTransport answers each PUT with AccessDenied, and each GET with NoSuchKey.
type writeDenyingTransport struct{}

func (writeDenyingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	status, code := http.StatusNotFound, "NoSuchKey"
	if request.Method == http.MethodPut {
		status, code = http.StatusForbidden, "AccessDenied"
	}
	body := "<Error><Code>" + code + "</Code></Error>"
	return &http.Response{StatusCode: status, Header: http.Header{}, ContentLength: int64(len(body)), Body: io.NopCloser(strings.NewReader(body))}, nil
}

func TestDeniedPutNamesItsCause(t *testing.T) {
	for profileName, isRetried := range map[string]bool{"aws": false, "r2": false, "ceph": false, "versitygw": true, "unknown": true} {
		synctest.Test(t, func(t *testing.T) {
			options := getTestOptions("http://127.0.0.1:1")
			options.ProfileName = profileName
			testClient, err := newClient(t.Context(), options)
			require.NoError(t, err)
			testClient.transport = writeDenyingTransport{}
			store, start := testClient.retrier.Wrap(testClient), time.Now()
			result := make(chan error, 1)
			go func() { result <- store.Create(t.Context(), "key", []byte("data")) }()
			for synctest.Wait(); len(result) == 0; time.Sleep(time.Second) {
				_, err := store.Get(t.Context(), "key", objstore.Range{})
				require.ErrorIs(t, err, objstore.ErrNotFound)
			}
			err = <-result
			require.ErrorIs(t, err, objstore.ErrDenied, profileName)
			require.NotErrorIs(t, err, objstore.ErrTransient, profileName)
			require.ErrorContains(t, err, "PUT git/key: HTTP 403 AccessDenied", profileName)
			assert.Equal(t, isRetried, time.Since(start) > 0, profileName)
			assert.Less(t, time.Since(start), 15*time.Second, "answered reads must not extend the retries")
		})
	}
}
