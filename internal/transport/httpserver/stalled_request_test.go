package httpserver_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// stalledRequest is a POST whose body, and with isPartitioned its instance's store, stalls until makeConflict has run.
type stalledRequest struct {
	path, body    string
	isPartitioned bool
	makeConflict  func(*testing.T, *maintenancetest.Instance)
}

// checkNotApplied returns an error if the request changes the repository name.
func (r stalledRequest) checkNotApplied(t *testing.T, name reponame.Name) (violation error) {
	synctest.Test(t, func(t *testing.T) {
		var isStalled atomic.Bool
		store, resumed, done := objstore.NewMemory(), make(chan struct{}), make(chan struct{})
		stalledStore := objstore.Intercept(store, func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if isStalled.Load() {
				<-resumed
			}
			return send(ctx)
		})
		other, server := maintenancetest.StartInstance(t, store), newAnonymousServer(t, maintenancetest.StartInstance(t, stalledStore).Node)
		other.Push("acme/app", "main", maintenancetest.Commit{}, baseCommit)
		body, sender := io.Pipe()
		request, response := httptest.NewRequestWithContext(t.Context(), http.MethodPost, r.path, body), httptest.NewRecorder()
		request.Header.Set("Content-Type", "application/x-git-receive-pack-request")
		go func() {
			defer close(done)
			server.ServeHTTP(fullDuplexRecorder{response}, request)
		}()
		_, _ = io.WriteString(sender, r.body[:len(r.body)-1])
		isStalled.Store(r.isPartitioned)
		time.Sleep(4 * time.Second)
		r.makeConflict(t, other)
		sequence := other.Sync(name).Sequence
		close(resumed)
		_, _ = io.WriteString(sender, r.body[len(r.body)-1:])
		require.NoError(t, sender.Close())
		<-done
		if other.Sync(name).Sequence != sequence {
			violation = fmt.Errorf("the stalled request was applied, with status %d", response.Code)
		}
	})
	return violation
}

func newDeletion(name reponame.Name) func(*testing.T, *maintenancetest.Instance) {
	return func(t *testing.T, instance *maintenancetest.Instance) {
		instance.Push(name, "temporary", maintenancetest.Commit{}, baseCommit)
		_, err := instance.Node.Admin.Delete(t.Context(), "other", name)
		require.NoError(t, err)
	}
}

func TestStalledForkDoesNotCopyALaterRepository(t *testing.T) {
	reuseName := func(t *testing.T, instance *maintenancetest.Instance) {
		newDeletion("acme/app")(t, instance)
		instance.Push("acme/app", "main", maintenancetest.Commit{}, baseCommit)
	}
	fork := stalledRequest{path: "/api/v1/repositories/acme/app/fork", body: `{"name": "acme/new"}`, makeConflict: reuseName}
	require.NoError(t, fork.checkNotApplied(t, "acme/new"))
}

func TestStalledCreationDoesNotUndoADeletion(t *testing.T) {
	for name, path := range map[string]string{"create": "/api/v1/repositories", "fork": "/api/v1/repositories/acme/app/fork"} {
		t.Run(name, func(t *testing.T) {
			creation := stalledRequest{path: path, body: `{"name": "acme/new"}`, makeConflict: newDeletion("acme/new")}
			require.NoError(t, creation.checkNotApplied(t, "acme/new"))
		})
	}
}

func TestPushOnAPartitionedInstanceDoesNotUndoARollback(t *testing.T) {
	command := pktline.AppendLine(nil, baseCommit.ID.String(), " ", nextCommit.ID.String(), " refs/heads/main\x00report-status")
	push := stalledRequest{"/acme/app/git-receive-pack", string(command) + pktline.FlushPacket + string(nextCommit.Pack), true, advanceAndRollBack}
	require.NoError(t, push.checkNotApplied(t, "acme/app"))
}

func TestMergeOnAPartitionedInstanceDoesNotUndoARollback(t *testing.T) {
	mergeAndRollBack := func(t *testing.T, instance *maintenancetest.Instance) {
		instance.Push("acme/app", "topic", maintenancetest.Commit{}, nextCommit)
		advanceAndRollBack(t, instance)
	}
	merge := stalledRequest{path: "/api/v1/repositories/acme/app/merges", body: `{"ref": "main", "sources": ["topic"]}`, isPartitioned: true, makeConflict: mergeAndRollBack}
	require.NoError(t, merge.checkNotApplied(t, "acme/app"))
}
