package receivepack_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/git/protocol"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/admission/admissiontest"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repotest"
	"github.com/veltrane/packlog/internal/service/advertise"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/receivepack"
)

var (
	blobContent = []byte("content")
	// createPrefix starts a command that creates a ref at the blob.
	createPrefix = strings.Repeat("0", 40) + " " + object.SHA1.HashObject(object.TypeBlob, blobContent).String() + " "
)

// encodeRequest returns lines as packets, "" as a flush packet, and then a pack of the blob.
func encodeRequest(t testing.TB, lines ...string) []byte {
	return encodeRequestWithBlobs(t, [][]byte{blobContent}, lines...)
}

// encodeLargeRequest is encodeRequest with a pack that exceeds every buffer of its readers.
func encodeLargeRequest(t testing.TB, lines ...string) []byte {
	padding := make([]byte, 1<<20)
	_, _ = rand.Read(padding)
	return encodeRequestWithBlobs(t, [][]byte{blobContent, padding}, lines...)
}

func encodeRequestWithBlobs(t testing.TB, blobs [][]byte, lines ...string) []byte {
	var encoded bytes.Buffer
	for _, line := range lines {
		if line == "" {
			encoded.WriteString(pktline.FlushPacket)
		} else {
			encoded.Write(pktline.AppendLine(nil, line))
		}
	}
	writer, err := pack.NewWriter(&encoded, object.SHA1, uint32(len(blobs)))
	require.NoError(t, err)
	for _, blob := range blobs {
		require.NoError(t, writer.WriteObject(object.TypeBlob, blob))
	}
	_, err = writer.WriteTrailer()
	require.NoError(t, err)
	return encoded.Bytes()
}

type server struct {
	repo    *repository.Repository
	service *receivepack.Service
	pusher  receivepack.Pusher
}

func startServer(t *testing.T, store objstore.Store, options ingest.Options) *server {
	return &server{repo: repotest.OpenRepository(t, store), service: receivepack.NewService(ingest.NewService(options), advertise.NewCache(1<<20))}
}

func (s *server) receiveRequest(t *testing.T, request []byte) (string, error) {
	var response strings.Builder
	err := s.service.ServeStateless(t.Context(), s.repo, s.pusher, bytes.NewReader(request), &response)
	return response.String(), err
}

func demultiplex(response string) (data, progress string, err error) {
	var messages strings.Builder
	content, err := io.ReadAll(protocol.NewSidebandReader(pktline.NewReader(strings.NewReader(response)), &messages))
	return string(content), messages.String(), err
}

func TestProbeSendsNoStoreRequest(t *testing.T) {
	recorder := storetest.NewRecorder(objstore.NewMemory(), 0)
	for _, request := range []string{"0000", ""} {
		response, err := startServer(t, recorder, ingest.Options{}).receiveRequest(t, []byte(request))
		require.NoError(t, err)
		require.Empty(t, response)
	}
	require.Empty(t, recorder.GetStats().Requests)
}

func TestReportFollowsCapabilities(t *testing.T) {
	const status = "000eunpack ok\n0013ok refs/tags/a\n0000"
	for capabilities, expected := range map[string]string{
		"":                               "",
		"report-status":                  status,
		"side-band-64k":                  "0000",
		"report-status-v2 side-band-64k": "002a\x01" + status + "0000",
	} {
		request := encodeRequest(t, createPrefix+"refs/tags/a\x00"+capabilities, "")
		response, err := startServer(t, objstore.NewMemory(), ingest.Options{}).receiveRequest(t, request)
		require.NoError(t, err)
		require.Equal(t, expected, response, capabilities)
	}
}

func TestActorAndOptionsAreKeptInTheLog(t *testing.T) {
	server := startServer(t, objstore.NewMemory(), ingest.Options{})
	server.pusher.Actor = "agent-7"
	request := encodeRequest(t, "shallow "+strings.Repeat("1", 40), createPrefix+"refs/tags/a\x00push-options", "", "ci.skip", "task=12", "")
	_, err := server.receiveRequest(t, request)
	require.NoError(t, err)
	record, err := server.repo.Log.History.ReadRecord(t.Context(), 1)
	require.NoError(t, err)
	require.Equal(t, "agent-7", record.Decisions[0].Operation.Actor)
	require.Equal(t, []string{"ci.skip", "task=12"}, record.Decisions[0].Operation.Push.Options)
}

func TestUnauthorizedRefRejectsEveryRefWithoutStoreRequest(t *testing.T) {
	recorder := storetest.NewRecorder(objstore.NewMemory(), 0)
	server := startServer(t, recorder, ingest.Options{})
	server.pusher.AuthorizeRef = func(name string) error {
		if name == "refs/tags/b" {
			return errors.New("denied")
		}
		return nil
	}
	response, err := server.receiveRequest(t, encodeRequest(t, createPrefix+"refs/tags/a\x00report-status", createPrefix+"refs/tags/b", ""))
	require.NoError(t, err)
	require.Equal(t, "000eunpack ok\n0040ng refs/tags/a atomic push failed: another ref was rejected\n001ang refs/tags/b denied\n0000", response)
	require.Empty(t, recorder.GetStats().Requests)
}

func TestMalformedOrOversizedRequestIsAFatalError(t *testing.T) {
	first, next := createPrefix+"refs/tags/a\x00report-status side-band-64k push-options", createPrefix+"refs/tags/b"
	limits := ingest.Limits{MaxCommandCount: 2, MaxOptionsSize: 10, MaxCommandListSize: 1000}
	for expected, request := range map[string][]byte{
		"command count exceeds the limit of 2":              encodeRequest(t, first, next, next, "", ""),
		"push options exceeds the limit of 10 bytes":        encodeRequest(t, first, "", "12345", "67890", ""),
		"command list size exceeds the limit of 1000 bytes": encodeRequest(t, first, next+strings.Repeat("x", 1000), "", ""),
		"expected \"<old ID> <new ID> <ref name>\"":         encodeRequest(t, first, "garbage", "", ""),
		"invalid sha1 object ID":                            encodeRequest(t, first, "1 2 refs/tags/b", "", ""),
		"ends inside its command list":                      pktline.AppendLine(nil, first),
		"malformed pkt-line":                                encodeRequest(t, first, ""),
	} {
		response, err := startServer(t, objstore.NewMemory(), ingest.Options{Limits: limits}).receiveRequest(t, request)
		require.ErrorContains(t, err, expected)
		_, _, err = demultiplex(response)
		require.ErrorContains(t, err, expected)
	}
}

func TestImportOptionIsRefused(t *testing.T) {
	request := encodeRequest(t, createPrefix+"refs/tags/a\x00report-status push-options", "", "packlog-import", "")
	_, err := startServer(t, objstore.NewMemory(), ingest.Options{}).receiveRequest(t, request)
	require.ErrorContains(t, err, `push option "packlog-import" is reserved`)
}

func TestUnknownOutcomeHasNoRefStatus(t *testing.T) {
	store := objstore.Intercept(objstore.NewMemory(), func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		response, err := send(ctx)
		if request.Kind == objstore.KindPut {
			err = errors.New("reply for uploads/team/project was lost")
		}
		return response, err
	})
	request := encodeRequest(t, createPrefix+"refs/tags/a\x00report-status side-band-64k", "")
	response, err := startServer(t, store, ingest.Options{}).receiveRequest(t, request)
	require.ErrorIs(t, err, repolog.ErrOutcomeUnknown)
	status, _, err := demultiplex(response)
	require.ErrorContains(t, err, "the outcome of this push is unknown")
	require.Empty(t, status)
	require.NotContains(t, response, "uploads/")
}

func TestInterruptedPackNamesTheCause(t *testing.T) {
	server, request := startServer(t, objstore.NewMemory(), ingest.Options{}), encodeRequest(t, createPrefix+"refs/tags/a\x00report-status", "")
	input := io.MultiReader(bytes.NewReader(request[:len(request)-5]), iotest.ErrReader(errors.New("idle timeout")))
	var response strings.Builder
	require.Error(t, server.service.ServeStateless(t.Context(), server.repo, server.pusher, input, &response))
	require.Contains(t, response.String(), "ERR receive pack: idle timeout")
}

func TestQueuedPushGetsKeepalives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startServer(t, objstore.NewMemory(), ingest.Options{})
		ctx, _ := admissiontest.NewBusyContext(t, admission.Pushes, 13*time.Second)
		var response strings.Builder
		request := encodeRequest(t, createPrefix+"refs/tags/a\x00report-status side-band-64k", "")
		err := server.service.ServeStateless(ctx, server.repo, server.pusher, bytes.NewReader(request), &response)
		require.NoError(t, err)
		require.Equal(t, strings.Repeat("0005\x01", 6)+"002a\x01000eunpack ok\n0013ok refs/tags/a\n00000000", response.String())
	})
}

// FuzzReceive checks that every response is well framed, and that only "ok" changes the repository.
func FuzzReceive(f *testing.F) {
	f.Add(encodeRequest(f, createPrefix+"refs/tags/a\x00report-status side-band-64k push-options", "", "option", ""))
	f.Add(encodeRequest(f, "shallow x", createPrefix+"refs/tags/a\x00report-status-v2 object-format=sha1", createPrefix+"refs/heads/b", ""))
	f.Fuzz(func(t *testing.T, request []byte) {
		server := startServer(t, objstore.NewMemory(), ingest.Options{})
		response, receiveErr := server.receiveRequest(t, request)
		var err error
		for packets := pktline.NewReader(strings.NewReader(response)); err == nil; {
			_, _, err = packets.ReadPacket()
		}
		require.Equal(t, io.EOF, err)
		if receiveErr != nil || strings.Contains(response, "ng refs/") {
			require.Zero(t, server.repo.Log.NewCursor().State.Refs.Len())
		}
	})
}

func TestStoreOutageIsNamedBeforeAndAfterTheUpload(t *testing.T) {
	for failingKind, expected := range map[objstore.Kind]string{
		objstore.KindList: "the object store is unavailable; nothing was changed",
		objstore.KindPut:  "the outcome of this push is unknown, because the object store is unavailable",
	} {
		store := objstore.Intercept(objstore.NewMemory(), func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == failingKind {
				return objstore.Response{}, objstore.ErrUnavailable
			}
			return send(ctx)
		})
		request := encodeRequest(t, createPrefix+"refs/tags/a\x00report-status side-band-64k", "")
		response, err := startServer(t, store, ingest.Options{}).receiveRequest(t, request)
		require.ErrorIs(t, err, objstore.ErrUnavailable)
		_, _, err = demultiplex(response)
		require.ErrorContains(t, err, expected)
	}
}

// responseRecorder is a response that has started after its first Write or Flush.
type responseRecorder struct {
	body       strings.Builder
	hasStarted atomic.Bool
}

func (r *responseRecorder) Write(data []byte) (int, error) {
	r.Flush()
	return r.body.Write(data)
}

func (r *responseRecorder) Flush() { r.hasStarted.Store(true) }

func TestResponseStartsAfterTheBodyAndBeforeAnyStoreWrite(t *testing.T) {
	const capabilities = "\x00report-status side-band-64k"
	blobID := object.SHA1.HashObject(object.TypeBlob, blobContent).String()
	deletion := pktline.AppendLine(nil, blobID, " ", strings.Repeat("0", 40), " refs/tags/old", capabilities)
	for expected, request := range map[string][]byte{
		"ok refs/tags/new":     encodeRequest(t, createPrefix+"refs/tags/new"+capabilities, ""),
		"ok refs/tags/large":   encodeLargeRequest(t, createPrefix+"refs/tags/large"+capabilities, ""),
		"ng refs/tags/large..": encodeLargeRequest(t, createPrefix+"refs/tags/large.."+capabilities, ""),
		"ok refs/tags/old":     append(deletion, pktline.FlushPacket...),
		"ng refs/tags/a..b":    encodeRequest(t, createPrefix+"refs/tags/a..b"+capabilities, ""),
		"protocol error":       encodeRequest(t, "garbage"+capabilities, ""),
	} {
		synctest.Test(t, func(t *testing.T) {
			var response responseRecorder
			bucket := objstore.NewMemory()
			_, err := startServer(t, bucket, ingest.Options{}).receiveRequest(t, encodeRequest(t, createPrefix+"refs/tags/old", ""))
			require.NoError(t, err)
			server := startServer(t, objstore.Intercept(bucket, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
				if request.Kind == objstore.KindPut || request.Kind == objstore.KindCreate {
					assert.True(t, response.hasStarted.Load(), expected)
				}
				return send(ctx)
			}), ingest.Options{})

			body, client := io.Pipe()
			go func() {
				for _, part := range [][]byte{request[:len(request)-1], request[len(request)-1:]} {
					_, _ = client.Write(part)
					time.Sleep(3 * protocol.DefaultKeepaliveInterval)
				}
				assert.False(t, response.hasStarted.Load(), expected)
				_ = client.Close()
			}()
			_ = server.service.ServeStateless(t.Context(), server.repo, server.pusher, body, &response)
			require.Contains(t, response.body.String(), expected)
		})
	}
}

func TestBodyThatBreaksAfterItsPackChangesNothing(t *testing.T) {
	server, request := startServer(t, objstore.NewMemory(), ingest.Options{}), encodeRequest(t, createPrefix+"refs/tags/a\x00report-status", "")
	body := io.MultiReader(bytes.NewReader(request), iotest.ErrReader(errors.New("connection reset")))
	require.Error(t, server.service.ServeStateless(t.Context(), server.repo, server.pusher, body, io.Discard))
	require.Zero(t, server.repo.Log.NewCursor().State.Refs.Len())
}

func TestStreamFailsOnlyIfItEndsWithoutAFlushPacket(t *testing.T) {
	server := startServer(t, objstore.NewMemory(), ingest.Options{})
	require.NoError(t, server.service.ServeStateful(t.Context(), server.repo, server.pusher, bytes.NewBufferString(pktline.FlushPacket)))
	require.ErrorContains(t, server.service.ServeStateful(t.Context(), server.repo, server.pusher, new(bytes.Buffer)), "without a command list")
}

func TestIdempotencyKeyHoldsTheResponseUntilTheFirstKeepalive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startServer(t, storetest.NewRecorder(objstore.NewMemory(), protocol.DefaultKeepaliveInterval), ingest.Options{})
		server.pusher.IdempotencyKey = "key"
		var response responseRecorder
		time.AfterFunc(protocol.DefaultKeepaliveInterval-time.Millisecond, func() { assert.False(t, response.hasStarted.Load()) })
		time.AfterFunc(protocol.DefaultKeepaliveInterval+time.Millisecond, func() { assert.True(t, response.hasStarted.Load()) })
		request := encodeRequest(t, createPrefix+"refs/tags/a\x00report-status side-band-64k", "")
		require.NoError(t, server.service.ServeStateless(t.Context(), server.repo, server.pusher, bytes.NewReader(request), &response))
		require.Contains(t, response.body.String(), "ok refs/tags/a")
	})
}

func TestFailedCopyOfAnAppliedPushReportsAnUnknownOutcome(t *testing.T) {
	store, request := objstore.NewMemory(), encodeLargeRequest(t, createPrefix+"refs/tags/a\x00report-status", "")
	healthy := startServer(t, store, ingest.Options{})
	failing := startServer(t, store, ingest.Options{SpoolDirectory: os.DevNull})
	healthy.pusher.IdempotencyKey, failing.pusher.IdempotencyKey = "key", "key"
	response, err := healthy.receiveRequest(t, request)
	require.NoError(t, err)
	require.Contains(t, response, "ok refs/tags/a")
	response, err = failing.receiveRequest(t, request)
	require.ErrorIs(t, err, pack.ErrSpool)
	require.Contains(t, response, "the outcome of this push is unknown")
}

func TestCopyOfARevertedPushAdvisesANewKey(t *testing.T) {
	server, creation := startServer(t, objstore.NewMemory(), ingest.Options{}), encodeRequest(t, createPrefix+"refs/tags/a\x00report-status", "")
	server.pusher.IdempotencyKey = "key"
	ids := strings.Fields(createPrefix)
	for _, request := range [][]byte{creation, encodeRequest(t, ids[1]+" "+ids[0]+" refs/tags/a\x00report-status", "")} {
		response, err := server.receiveRequest(t, request)
		require.NoError(t, err)
		require.Contains(t, response, "ok refs/tags/a")
	}
	response, _ := server.receiveRequest(t, creation)
	require.Contains(t, response, "use a new key")
	require.NotContains(t, response, "run the same push again")
}
