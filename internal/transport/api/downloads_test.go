package api

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/admission/admissiontest"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/transport/auth"
)

func TestDownloadThatFailsEarlyGetsAnErrorResponse(t *testing.T) {
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		entries := formatEntry(object.ModeFile, "file", h.addObject(object.TypeBlob, "content"))
		for range 25 {
			entries = formatEntry(object.ModeTree, strings.Repeat("d", 200), h.addObject(object.TypeTree, entries))
		}
		h.createBranch(t, "main", entries)
		require.NotPanics(t, func() {
			response := sendRequest(t.Context(), h.Instance, http.MethodGet, "/diff", "")
			assert.Equal(t, http.StatusRequestEntityTooLarge, response.Code)
			assert.Contains(t, response.Body.String(), `"code":"limit_exceeded"`)
			assert.Empty(t, response.Header().Get("Content-Disposition"))
		})
	})
}

func TestArchiveHasTheSymbolicLinksThatGitChecksOut(t *testing.T) {
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		formatLink := func(name, target string) string {
			return formatEntry(object.ModeSymlink, name, h.addObject(object.TypeBlob, target))
		}
		h.createBranch(t, "main", formatLink("empty", "")+formatLink("long", strings.Repeat("x", 5000))+
			formatLink("nul", "a\x00b")+formatLink("nul-first", "\x00b")+formatLink("plain", "c"))
		response := sendRequest(t.Context(), h.Instance, http.MethodGet, "/archive", "")
		require.Equal(t, http.StatusOK, response.Code)
		decompressed, err := gzip.NewReader(response.Body)
		require.NoError(t, err)
		archive, targets := tar.NewReader(decompressed), map[string]string{}
		for header, err := archive.Next(); !errors.Is(err, io.EOF); header, err = archive.Next() {
			require.NoError(t, err)
			if header.Typeflag != tar.TypeXGlobalHeader {
				targets[header.Name] = header.Linkname
			}
		}
		assert.Equal(t, map[string]string{"nul": "a", "plain": "c"}, targets)
	})
}

// stalledResponse accepts no byte until resumed is closed.
type stalledResponse struct {
	*httptest.ResponseRecorder
	resumed   <-chan struct{}
	byteCount int
}

func (r *stalledResponse) Write(data []byte) (int, error) {
	<-r.resumed
	r.byteCount += len(data)
	return len(data), nil
}

func measureLiveHeap() int64 {
	runtime.GC()
	runtime.GC() // The second cycle empties every sync.Pool.
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestRawFileIsNotInMemoryWhileItsClientStalls(t *testing.T) {
	const fileSize, clientCount, capacity = 6 << 20, 8, 1 << 30
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		content := make([]byte, fileSize)
		_, _ = rand.Read(content)
		h.createBranch(t, "main", formatEntry(object.ModeFile, "file", h.addObject(object.TypeBlob, string(content))))
		ctx, pool := admissiontest.NewContext(t, admission.Memory, capacity)
		_, err := pool.Acquire(t.Context(), capacity/2) // Output goes to a spool only while memory is contended.
		require.NoError(t, err)
		copyingStore := objstore.Intercept(h.Recorder, func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
			response, err := send(ctx)
			response.Data = bytes.Clone(response.Data)
			return response, err
		})
		time.Sleep(time.Hour) // The caches of the push expire.
		server, err := node.New(copyingStore, node.Options{Objects: odb.CacheOptions{MemoryBytes: fileSize / 16}})
		require.NoError(t, err)
		defer server.Close()
		handler := NewHandler(Options{Authenticator: auth.NewAuthenticator(nil, auth.ScopeAdmin), Repositories: server.Repositories})

		heapBefore, resumed := measureLiveHeap(), make(chan struct{})
		var clients sync.WaitGroup
		for range clientCount {
			clients.Go(func() {
				response := &stalledResponse{ResponseRecorder: httptest.NewRecorder(), resumed: resumed}
				handler.ServeHTTP(response, httptest.NewRequestWithContext(ctx, http.MethodGet, BasePath+"/repositories/"+testRepository+"/raw?path=file", nil))
				assert.Equal(t, fileSize, response.byteCount)
			})
			time.Sleep(time.Minute)
		}
		assert.EqualValues(t, capacity/2, pool.GetUsage().Held)
		assert.Less(t, (measureLiveHeap()-heapBefore)/clientCount, int64(fileSize/4))
		close(resumed)
		clients.Wait()
	})
}
