package httpserver_test

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commit"
)

var errRollbackUndone = errors.New("the rollback was undone")

func encodeAdvancingPush() string {
	command := pktline.AppendLine(nil, baseCommit.ID.String(), " ", nextCommit.ID.String(), " refs/heads/main\x00report-status")
	return string(command) + pktline.FlushPacket + string(nextCommit.Pack)
}

func newReceivePackRequest(t *testing.T, body io.Reader) *http.Request {
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/acme/app/git-receive-pack", body)
	request.Header.Set("Content-Type", "application/x-git-receive-pack-request")
	return request
}

func checkRollbackHolds(instance *maintenancetest.Instance) error {
	if instance.Sync("acme/app").GetHeadID() != baseCommit.ID {
		return errRollbackUndone
	}
	return nil
}

// rollBackDuringStalledBody repeats and rolls back a push right after its arrival. Its instance gets no store reply for storeStallDuration.
func rollBackDuringStalledBody(t *testing.T, storeStallDuration time.Duration) (violation error) {
	synctest.Test(t, func(t *testing.T) {
		store, done := objstore.NewMemory(), make(chan struct{})
		startInstance := func(stallEnd *atomic.Int64) *maintenancetest.Instance {
			return maintenancetest.StartInstance(t, objstore.Intercept(store, func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
				time.Sleep(max(30*time.Millisecond, time.Until(time.UnixMilli(stallEnd.Load()))))
				return send(ctx)
			}))
		}
		other, stallEnd := startInstance(new(atomic.Int64)), new(atomic.Int64)
		other.Push("acme/app", "main", maintenancetest.Commit{}, baseCommit)
		server := newAnonymousServer(t, startInstance(stallEnd).Node)
		stallEnd.Store(time.Now().Add(storeStallDuration).UnixMilli())
		body, sender := io.Pipe()
		go func() {
			defer close(done)
			server.ServeHTTP(fullDuplexRecorder{httptest.NewRecorder()}, newReceivePackRequest(t, body))
		}()
		synctest.Wait()
		advanceAndRollBack(t, other)
		time.Sleep(20 * time.Second)
		_, _ = io.WriteString(sender, encodeAdvancingPush())
		require.NoError(t, sender.Close())
		<-done
		violation = checkRollbackHolds(other)
		time.Sleep(time.Minute) // Background store requests end.
	})
	return violation
}

func TestPushWithAStalledBodyDoesNotUndoAnImmediateRollback(t *testing.T) {
	require.NoError(t, rollBackDuringStalledBody(t, 0))
}

func TestPushWithAShortStoreStallDoesNotUndoAnImmediateRollback(t *testing.T) {
	require.NoError(t, rollBackDuringStalledBody(t, 800*time.Millisecond))
}

// pushAfterPause serves a push from baseCommit to nextCommit right after a pause of the process, during which changeRefs runs on another instance.
func pushAfterPause(t *testing.T, changeRefs func(*testing.T, *maintenancetest.Instance)) (isApplied bool) {
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewMemory()
		paused, other := maintenancetest.StartInstance(t, store), maintenancetest.StartInstance(t, store)
		paused.Push("acme/app", "main", maintenancetest.Commit{}, baseCommit)
		advanceAndRollBack(t, paused)
		time.Sleep(5 * time.Minute)
		paused.Node.Clock.AddSample(time.Now().Truncate(time.Second), time.Now())
		pausedAt := time.Now()
		changeRefs(t, other)
		time.Sleep(10 * time.Minute)
		request := newReceivePackRequest(t, strings.NewReader(encodeAdvancingPush()))
		newAnonymousServer(t, paused.Node).ServeAfterPause(fullDuplexRecorder{httptest.NewRecorder()}, request, commit.Precondition{PausedAt: pausedAt})
		isApplied = other.Sync("acme/app").GetHeadID() == nextCommit.ID
	})
	return isApplied
}

func TestPushThatWaitedInASocketDoesNotUndoARollback(t *testing.T) {
	require.False(t, pushAfterPause(t, advanceAndRollBack))
}

func TestPushAfterAPauseAppliesIfItUndoesNothing(t *testing.T) {
	require.True(t, pushAfterPause(t, func(*testing.T, *maintenancetest.Instance) {}))
	require.True(t, pushAfterPause(t, func(_ *testing.T, other *maintenancetest.Instance) {
		other.Push("acme/app", "topic", maintenancetest.Commit{}, nextCommit)
		other.Push("acme/app", "topic", nextCommit, baseCommit)
	}))
}

// The process runs, so the listener's backlog stands for a delay in the network.
func TestPushThatWaitedInTheNetworkDoesNotUndoARollback(t *testing.T) {
	instance := maintenancetest.StartInstance(t, objstore.NewMemory())
	instance.Push("acme/app", "main", maintenancetest.Commit{}, baseCommit)
	handler := newAnonymousServer(t, instance.Node)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		handler.ServeHTTP(fullDuplexRecorder{httptest.NewRecorder()}, request)
	}))
	defer server.Close()
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", server.Listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, newReceivePackRequest(t, strings.NewReader(encodeAdvancingPush())).Write(connection))
	advanceAndRollBack(t, instance)
	server.Start()
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	_, err = io.ReadAll(response.Body)
	require.NoError(t, err)
	knownbug.ExpectFailure(t, checkRollbackHolds(instance), errRollbackUndone.Error())
}
