package s3store

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
)

// newConfusedStore returns a client of a store that answers every GET with the last written object, as MinIO may after a read error.
func newConfusedStore(t *testing.T, serverName string) objstore.Store {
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
			maps.DeleteFunc(metadata, func(name string, _ []string) bool { return !strings.HasPrefix(name, "X-Amz-Meta-") })
			return
		}
		maps.Copy(response.Header(), metadata)
		_, _ = response.Write(content)
	})
}

func TestContentOfAnotherKeyIsAFailureOfTheStore(t *testing.T) {
	for _, serverName := range []string{"MinIO", "proxy"} {
		store := newConfusedStore(t, serverName)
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

func TestMultipartUploadNamesItsKey(t *testing.T) {
	digests := make(chan string, 1)
	store := newTestClient(t, func(response http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		response.Header().Set("ETag", "tag")
		switch request.URL.RawQuery {
		case "uploads=":
			digests <- request.Header.Get(keyDigestHeader)
			fmt.Fprint(response, initiateResult)
		case "uploadId=id":
			fmt.Fprint(response, completeResult)
		}
	})
	require.NoError(t, store.Put(t.Context(), "key", objstore.NewBody(make([]byte, multipartThreshold+1))))
	assert.Equal(t, getKeyDigest("key"), <-digests)
}

func formatContents(key, etag string, size int) string {
	return fmt.Sprintf("<Contents><Key>git/%s</Key><ETag>%q</ETag><Size>%d</Size><LastModified>2025-01-20T00:00:00Z</LastModified></Contents>", key, etag, size)
}

// newStoreWithoutDigests answers each GET with 6 bytes, the ETag "tag" and no key digest, and each listing with listedContents.
func newStoreWithoutDigests(t *testing.T, serverName, listedContents string) (_ objstore.Store, listingCount *atomic.Int64) {
	return newStoreWithContent(t, serverName, listedContents, "secret")
}

func newStoreWithContent(t *testing.T, serverName, listedContents, content string) (_ objstore.Store, listingCount *atomic.Int64) {
	listingCount = new(atomic.Int64)
	store := newTestClient(t, func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Server", serverName)
		if request.URL.Query().Has("list-type") {
			listingCount.Add(1)
			fmt.Fprintf(response, "<ListBucketResult><IsTruncated>false</IsTruncated>%s</ListBucketResult>", listedContents)
			return
		}
		response.Header().Del(keyDigestHeader)
		response.Header().Set("ETag", `"tag"`)
		http.ServeContent(response, request, "", time.Time{}, strings.NewReader(content))
	})
	return store, listingCount
}

func TestContentOfAnotherKeyFromAnEarlierReleaseIsAFailureOfTheStore(t *testing.T) {
	for name, test := range map[string]struct {
		serverName, listedContents string
		expected                   error
	}{
		"own object":          {"MinIO", formatContents("own", "tag", 6), nil},
		"unreadable key":      {"MinIO", "", objstore.ErrServerFailure},
		"behind a proxy":      {"proxy", "", objstore.ErrServerFailure},
		"only a longer key":   {"MinIO", formatContents("owner", "tag", 6), objstore.ErrServerFailure},
		"key with other ETag": {"MinIO", formatContents("own", "other", 6), objstore.ErrServerFailure},
		"key with other size": {"proxy", formatContents("own", "tag", 60), objstore.ErrServerFailure},
		"store without fault": {EmbeddedServerName, "", nil},
	} {
		store, listingCount := newStoreWithoutDigests(t, test.serverName, test.listedContents)
		for _, byteRange := range []objstore.Range{{}, {Offset: 1, Length: 2}} {
			_, err := store.Get(t.Context(), "own", byteRange)
			assert.ErrorIs(t, err, test.expected, name)
		}
		if test.expected == nil {
			assert.LessOrEqual(t, listingCount.Load(), int64(1), name)
		}
		if _, err := store.Get(t.Context(), "own", objstore.Range{Offset: 10}); name != "key with other ETag" { // Status 416 has no ETag.
			assert.ErrorIs(t, err, test.expected, name)
		}
	}
}

// A hedged Get with a large range admits only one response body.
func TestListingConfirmsASmallObjectBehindHedging(t *testing.T) {
	for _, length := range []int64{0, 8 << 20} {
		store, _ := newStoreWithoutDigests(t, "MinIO", formatContents("own", "tag", 6))
		data, err := objstore.WithHedging(store).Get(t.Context(), "own", objstore.Range{Length: length})
		require.NoError(t, err)
		assert.Equal(t, "secret", string(data))
	}
}

// The read error has ended before the listing, which shows an object of equal size. MinIO's limit of 4 KiB applies to the compressed object.
func TestContentOfAnotherKeyOfEqualSizeIsAFailureOfTheStore(t *testing.T) {
	for _, serverName := range []string{"MinIO", "proxy"} {
		for _, content := range []string{"secret", strings.Repeat("secret", 1000)} {
			store, _ := newStoreWithContent(t, serverName, formatContents("own", "other", len(content)), content)
			for _, byteRange := range []objstore.Range{{}, {Offset: 1, Length: 2}, {Length: 8 << 20}} {
				data, err := objstore.WithHedging(store).Get(t.Context(), "own", byteRange)
				assert.ErrorIs(t, err, objstore.ErrServerFailure, "%d bytes from %s", len(content), serverName)
				assert.NotErrorIs(t, err, objstore.ErrExists)
				assert.Empty(t, data)
			}
		}
	}
}

func TestLargeContentWithoutADigestIsConfirmed(t *testing.T) {
	content := strings.Repeat("secret", 1000)
	for _, serverName := range []string{"MinIO", "proxy"} {
		for listedContents, expected := range map[string]error{
			"":                                   objstore.ErrServerFailure,
			formatContents("own", "tag", 5000):   objstore.ErrServerFailure,
			formatContents("own", "tag", 6*1000): nil,
			formatContents("own", "", 6*1000):    nil,
		} {
			store, _ := newStoreWithContent(t, serverName, listedContents, content)
			for _, byteRange := range []objstore.Range{{}, {Offset: 1, Length: 2}, {Length: 8 << 20}} {
				_, err := objstore.WithHedging(store).Get(t.Context(), "own", byteRange)
				assert.ErrorIs(t, err, expected, "%s: %s", serverName, listedContents)
			}
		}
	}
}

func TestMultipartObjectMayBeListedWithAnotherETag(t *testing.T) {
	for _, serverName := range []string{"MinIO", "proxy"} {
		store, _ := newStoreWithContent(t, serverName, formatContents("own", "parts-2", multipartThreshold+1), strings.Repeat("x", multipartThreshold+1))
		for _, byteRange := range []objstore.Range{{}, {Offset: 1, Length: 2}, {Length: 8 << 20}} {
			_, err := objstore.WithHedging(store).Get(t.Context(), "own", byteRange)
			assert.NoError(t, err, serverName)
		}
	}
}

// newStoreBehindETagRewriting lists the key "own" with the ETag "stored". It answers a plain GET with firstContent, and one with If-Match through answerConditionalGet.
func newStoreBehindETagRewriting(t *testing.T, firstContent string, answerConditionalGet http.HandlerFunc) objstore.Store {
	return objstore.WithHedging(newTestClient(t, func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Server", "proxy")
		response.Header().Del(keyDigestHeader)
		switch {
		case request.URL.Query().Has("list-type"):
			fmt.Fprintf(response, "<ListBucketResult><IsTruncated>false</IsTruncated>%s</ListBucketResult>", formatContents("own", "stored", len("public")))
		case request.Header.Get("If-Match") == "":
			response.Header().Set("ETag", `"rewritten-`+firstContent+`"`)
			fmt.Fprint(response, firstContent)
		default:
			assert.Equal(t, `"stored"`, request.Header.Get("If-Match"))
			response.Header().Set("ETag", `"rewritten-public"`)
			answerConditionalGet(response, request)
		}
	}))
}

func TestProxyThatRewritesETagsServesOnlyTheListedObject(t *testing.T) {
	for _, firstContent := range []string{"public", "secret"} {
		store := newStoreBehindETagRewriting(t, firstContent, func(response http.ResponseWriter, _ *http.Request) { fmt.Fprint(response, "public") })
		for _, byteRange := range []objstore.Range{{Length: 8 << 20}, {}} {
			data, err := store.Get(t.Context(), "own", byteRange)
			require.NoError(t, err)
			assert.Equal(t, "public", string(data))
		}
	}
}

func TestFailedConditionalGetProvesNeitherAbsenceNorContent(t *testing.T) {
	for status, expected := range map[int]error{
		http.StatusNotFound:                     objstore.ErrServerFailure,
		http.StatusRequestedRangeNotSatisfiable: objstore.ErrServerFailure,
		http.StatusTooManyRequests:              objstore.ErrThrottled,
		http.StatusNotImplemented:               nil, // MinIO implements If-Match.
	} {
		store := newStoreBehindETagRewriting(t, "public", func(response http.ResponseWriter, _ *http.Request) {
			response.WriteHeader(status)
			fmt.Fprint(response, "<Error><Code>NoSuchKey</Code></Error>")
		})
		_, err := store.Get(t.Context(), "own", objstore.Range{})
		assert.ErrorIs(t, err, expected, status)
		assert.NotErrorIs(t, err, objstore.ErrNotFound, status)
	}
}
