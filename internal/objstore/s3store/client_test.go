package s3store

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
)

func getTestOptions(endpoint string) Options {
	return Options{
		URL: "s3://bucket/git", Endpoint: endpoint, Region: "test",
		Credentials: credentials.NewStaticCredentialsProvider("access", "secret", ""),
	}
}

// withKeyDigest makes every object look as if this release had written it.
func withKeyDigest(handler http.HandlerFunc) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set(keyDigestHeader, getKeyDigest(strings.TrimPrefix(request.URL.Path, "/bucket/git/")))
		handler(response, request)
	}
}

func newTestClient(t testing.TB, handler http.HandlerFunc) *client {
	server := httptest.NewServer(withKeyDigest(handler))
	t.Cleanup(server.Close)
	testClient, err := newClient(t.Context(), getTestOptions(server.URL))
	require.NoError(t, err)
	return testClient
}

func writeError(response http.ResponseWriter, status int, code string) {
	response.WriteHeader(status)
	fmt.Fprintf(response, "<Error><Code>%s</Code><Message>text</Message></Error>", code)
}

func TestErrorClasses(t *testing.T) {
	for _, test := range []struct {
		status                     int
		code                       string
		expectedGet, expectedWrite error
	}{
		{404, "NoSuchKey", objstore.ErrNotFound, objstore.ErrTransient},
		{404, "NoSuchBucket", nil, nil},
		{404, "", nil, nil},
		{403, "AccessDenied", nil, objstore.ErrTransient},
		{403, "SignatureDoesNotMatch", nil, nil},
		{412, "PreconditionFailed", objstore.ErrExists, objstore.ErrExists},
		{409, "ConditionalRequestConflict", objstore.ErrConflict, objstore.ErrConflict},
		{429, "", objstore.ErrThrottled, objstore.ErrThrottled},
		{400, "ExpiredToken", objstore.ErrTransient, objstore.ErrTransient},
		{400, "TokenRefreshRequired", objstore.ErrTransient, objstore.ErrTransient},
		{400, "KMS.ThrottlingException", objstore.ErrThrottled, objstore.ErrThrottled},
		{503, "SlowDown", objstore.ErrThrottled, objstore.ErrThrottled},
		{501, "NotImplemented", nil, nil},
	} {
		store := newTestClient(t, func(response http.ResponseWriter, _ *http.Request) { writeError(response, test.status, test.code) })
		_, getErr := store.Get(t.Context(), "key", objstore.Range{})
		var responseErr *responseError
		require.ErrorAs(t, getErr, &responseErr)
		assert.Equal(t, test.expectedGet, responseErr.class, "GET %+v", test)
		require.ErrorAs(t, store.Create(t.Context(), "key", []byte("data")), &responseErr)
		assert.Equal(t, test.expectedWrite, responseErr.class, "PUT %+v", test)
	}
}

func TestBrokenResponsesAreTransient(t *testing.T) {
	for name, handler := range map[string]http.HandlerFunc{
		"reset":     func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"truncated": func(response http.ResponseWriter, _ *http.Request) { response.Header().Set("Content-Length", "9") },
		"no reply":  func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() },
		"stalled body": func(response http.ResponseWriter, request *http.Request) {
			response.Header().Set("Content-Length", "9")
			_ = http.NewResponseController(response).Flush()
			<-request.Context().Done()
		},
	} {
		store := newTestClient(t, handler)
		store.stallTimeout = 50 * time.Millisecond
		_, err := store.Get(t.Context(), "key", objstore.Range{})
		assert.ErrorIs(t, err, objstore.ErrTransient, name)
	}
}

func TestSlowResponseThatMakesProgressDoesNotTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, err := newClient(t.Context(), getTestOptions("http://store.invalid"))
		require.NoError(t, err)
		store.profile.recognized.Store(&objstore.GenericProfile)
		store.transport = slowTransport{byteCount: 100, interval: defaultStallTimeout / 2}
		data, err := store.Get(t.Context(), "key", objstore.Range{})
		require.NoError(t, err)
		assert.Len(t, data, 100)
		assert.True(t, store.congestion.isCongested())
	})
}

// slowTransport answers with one byte per interval, without a socket.
type slowTransport struct {
	byteCount int64
	interval  time.Duration
}

func (s slowTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	reader, writer := io.Pipe()
	go func() {
		for range s.byteCount {
			time.Sleep(s.interval)
			if request.Context().Err() == nil {
				_, _ = writer.Write([]byte{0})
			}
		}
		writer.CloseWithError(request.Context().Err())
	}()
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Etag": {"tag"}}, ContentLength: s.byteCount, Body: reader}, nil
}

func TestSignaturesFollowTheClockOfTheStore(t *testing.T) {
	var refusalCount atomic.Int64
	store := newTestClient(t, func(response http.ResponseWriter, request *http.Request) {
		storeTime := time.Now().Add(5 * time.Hour).UTC()
		response.Header().Set("Date", storeTime.Format(http.TimeFormat))
		response.Header().Set("ETag", "tag")
		signedAt, _ := time.Parse("20060102T150405Z", request.Header.Get("X-Amz-Date"))
		if storeTime.Sub(signedAt).Abs() > 15*time.Minute {
			refusalCount.Add(1)
			writeError(response, http.StatusForbidden, "RequestTimeTooSkewed")
		}
	})
	for range 3 {
		require.NoError(t, store.retrier.Wrap(store).Create(t.Context(), "key", []byte("data")))
	}
	assert.EqualValues(t, 1, refusalCount.Load())
}

func TestDeleteReportsFailuresInsideStatus200(t *testing.T) {
	store := newTestClient(t, func(response http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(response, "<DeleteResult><Error><Key>git/a</Key><Code>NoSuchKey</Code></Error>"+
			"<Error><Key>git/b</Key><Code>AccessDenied</Code></Error></DeleteResult>")
	})
	assert.ErrorContains(t, store.Delete(t.Context(), "a", "b"), "DELETE git/b: HTTP 200 AccessDenied")
}

func TestMultipartUploadRetriesOnlyWhatFailed(t *testing.T) {
	var mutex sync.Mutex
	counts := make(map[string]int)
	store := newTestClient(t, func(response http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		mutex.Lock()
		defer mutex.Unlock()
		name := request.Method + " " + request.URL.RawQuery
		counts[name]++
		switch isFirst := counts[name] == 1; {
		case name == "POST uploads=":
			fmt.Fprint(response, initiateResult)
		case name == "PUT partNumber=2&uploadId=id" && isFirst:
			writeError(response, http.StatusServiceUnavailable, "SlowDown")
		case name == "POST uploadId=id" && isFirst:
			writeError(response, http.StatusOK, "ServiceUnavailable")
		case name == "POST uploadId=id":
			fmt.Fprint(response, completeResult)
		default:
			response.Header().Set("ETag", "tag")
		}
	})
	require.NoError(t, store.Put(t.Context(), "key", objstore.NewBody(make([]byte, multipartThreshold+1))))
	assert.Equal(t, map[string]int{
		"POST uploads=": 1, "POST uploadId=id": 2,
		"PUT partNumber=1&uploadId=id": 1, "PUT partNumber=2&uploadId=id": 2, "PUT partNumber=3&uploadId=id": 1,
	}, counts)
}

func TestBackgroundUploadSendsFewPartsAtOnce(t *testing.T) {
	var activeCount atomic.Int64
	store := newTestClient(t, func(response http.ResponseWriter, request *http.Request) {
		assert.LessOrEqual(t, activeCount.Add(1), int64(backgroundPartCount))
		_, _ = io.Copy(io.Discard, request.Body)
		activeCount.Add(-1)
		switch request.URL.RawQuery {
		case "uploads=":
			fmt.Fprint(response, initiateResult)
		case "uploadId=id":
			fmt.Fprint(response, completeResult)
		default:
			response.Header().Set("ETag", "tag")
		}
	})
	require.NoError(t, store.Put(admission.WithPriority(t.Context(), admission.Low), "key", objstore.NewBody(make([]byte, 4*minPartSize))))
}

func TestAbortedMultipartUploadIsRepeatedAsOnePut(t *testing.T) {
	for _, partErrorCode := range []string{"NoSuchUpload", "InvalidPart", "InvalidRequest"} {
		var storedSize atomic.Int64
		store := newTestClient(t, func(response http.ResponseWriter, request *http.Request) {
			size, _ := io.Copy(io.Discard, request.Body)
			switch {
			case request.Method == http.MethodPost:
				fmt.Fprint(response, "<InitiateMultipartUploadResult><UploadId>id</UploadId></InitiateMultipartUploadResult>")
			case request.Method == http.MethodDelete:
				writeError(response, http.StatusNotFound, "NoSuchUpload")
			case request.URL.RawQuery != "":
				writeError(response, http.StatusBadRequest, partErrorCode)
			default:
				response.Header().Set("ETag", "tag")
				storedSize.Store(size)
			}
		})
		require.NoError(t, store.Put(t.Context(), "key", objstore.NewBody(make([]byte, multipartThreshold+1))))
		assert.EqualValues(t, multipartThreshold+1, storedSize.Load())
	}
}

func TestAbortMultipartUploadsFollowsPagesAndSparesRecentUploads(t *testing.T) {
	aborted := make(chan string, 3)
	store := newTestClient(t, func(response http.ResponseWriter, request *http.Request) {
		const start, end = "<ListMultipartUploadsResult>", "</ListMultipartUploadsResult>"
		const upload = "<Upload><Key>git/%s</Key><UploadId>id</UploadId><Initiated>%d-01-01T00:00:00Z</Initiated></Upload>"
		switch {
		case request.Method == http.MethodDelete:
			aborted <- request.URL.Path
		case request.URL.Query().Get("key-marker") == "":
			fmt.Fprintf(response, start+"<IsTruncated>true</IsTruncated><NextKeyMarker>git/b</NextKeyMarker>"+upload+upload+end, "a", 2001, "b", 2003)
		default:
			fmt.Fprintf(response, start+upload+end, "c", 2001)
		}
	})
	count, err := store.AbortMultipartUploads(t.Context(), "", func(key string, startedAt time.Time) bool {
		return len(key) == 1 && startedAt.Year() < 2002
	})
	require.NoError(t, err)
	require.Equal(t, 2, count)
	assert.Equal(t, []string{"/bucket/git/a", "/bucket/git/c"}, []string{<-aborted, <-aborted})
}

func TestIncompleteMultipartResponsesAreErrors(t *testing.T) {
	store := newTestClient(t, func(response http.ResponseWriter, request *http.Request) {
		assert.NotEqual(t, http.MethodPut, request.Method)
		if request.Method == http.MethodPost {
			fmt.Fprint(response, "<InitiateMultipartUploadResult/>")
			return
		}
		fmt.Fprint(response, "<ListMultipartUploadsResult><IsTruncated>true</IsTruncated></ListMultipartUploadsResult>")
	})
	require.ErrorIs(t, store.Put(t.Context(), "key", objstore.NewBody(make([]byte, multipartThreshold+1))), objstore.ErrTransient)
	_, err := store.AbortMultipartUploads(t.Context(), "", objstore.SelectAllUploads)
	require.ErrorContains(t, err, "no NextKeyMarker")
}

func TestRedirectNamesTheRegion(t *testing.T) {
	store := newTestClient(t, func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("X-Amz-Bucket-Region", "eu-west-1")
		writeError(response, http.StatusMovedPermanently, "PermanentRedirect")
	})
	_, err := store.Get(t.Context(), "key", objstore.Range{})
	require.ErrorContains(t, err, "the bucket is in region eu-west-1 (check AWS_REGION)")
}

// The test sends no request.
func TestEndpointPrecedence(t *testing.T) {
	configPath := filepath.Join(t.TempDir(), "config")
	const profile = "[default]\nendpoint_url = http://127.0.0.1:1\nservices = local\n[services local]\ns3 =\n  endpoint_url = http://127.0.0.1:2\n"
	require.NoError(t, os.WriteFile(configPath, []byte(profile), 0o600))
	for _, variable := range []string{"AWS_PROFILE", "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"} {
		t.Setenv(variable, "")
	}
	for _, step := range []struct{ variable, value, expectedHost string }{
		{"AWS_CONFIG_FILE", configPath, "127.0.0.1:2"},
		{"AWS_ENDPOINT_URL", "http://127.0.0.1:3", "127.0.0.1:3"},
		{"AWS_ENDPOINT_URL_S3", "http://127.0.0.1:4", "127.0.0.1:4"},
	} {
		t.Setenv(step.variable, step.value)
		store, err := newClient(t.Context(), Options{URL: "s3://bucket", Credentials: credentials.NewStaticCredentialsProvider("access", "secret", "")})
		require.NoError(t, err)
		assert.Equal(t, step.expectedHost, store.bucketURL.Host)
	}
}
