package webhook_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/transport/webhook"
)

const answeredRepository = "zeta/app"

// startServerWithSelectiveReceiver returns a server whose receiver answers only the messages of answeredRepository, and their count.
func (f *fixture) startServerWithSelectiveReceiver() (*maintenancetest.Instance, *atomic.Int32) {
	var answerCount atomic.Int32
	endpoint, err := webhook.NewEndpoint("https://receiver.invalid/hook", newSecret)
	require.NoError(f.t, err)
	endpoint.SetTransport(roundTripFunc(func(request *http.Request) (*http.Response, error) {
		if body, _ := io.ReadAll(request.Body); !bytes.Contains(body, []byte(answeredRepository)) {
			<-request.Context().Done()
			return nil, request.Context().Err()
		}
		answerCount.Add(1)
		return &http.Response{StatusCode: http.StatusNoContent, Body: http.NoBody}, nil
	}))
	server := maintenancetest.StartInstanceWithOptions(f.t, f.store, node.Options{Webhooks: &webhook.Options{Endpoint: endpoint}})
	require.NoError(f.t, server.Node.Webhooks.Subscribe(f.t.Context()))
	return server, &answerCount
}

// A sweep takes its pages in the order of their keys, so the last page always follows the timeouts of the others.
func TestRepositoryOnALaterPageIsDeliveredDuringTheBackoff(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const slotCount = 3
		server, answerCount := f.startServerWithSelectiveReceiver()
		command, firstPage := f.startCommand(), make([]reponame.Name, 200)
		for index := range firstPage {
			firstPage[index] = reponame.Name(fmt.Sprint("acme/app-", index))
			command.Push(firstPage[index], "main", maintenancetest.Commit{}, maintenancetest.NewCommit("main"))
		}
		for index := range slotCount {
			command.Push(answeredRepository, fmt.Sprint(index), maintenancetest.Commit{}, maintenancetest.NewCommit(fmt.Sprint(index)))
		}
		catchUp := func(ctx context.Context, name reponame.Name) error {
			_, err := server.Node.Webhooks.CatchUp(ctx, server.Open(name), server.Sync(name).Slot)
			return err
		}
		for range 3 {
			require.NoError(t, parallel.ForEach(t.Context(), parallel.NewPool(16), firstPage, catchUp))
			require.NoError(t, catchUp(t.Context(), answeredRepository))
			time.Sleep(sweepInterval)
		}
		require.EqualValues(t, slotCount, answerCount.Load())
	})
}

func TestBusyRepositoryWhoseMessagesTimeOutDelaysNoOther(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		server, answerCount := f.startServerWithSelectiveReceiver()
		f.pushBranches(server, 1)
		record, err := server.Open(project).Log.History.ReadRecord(t.Context(), 1)
		require.NoError(t, err)
		for range 3000 { // More than fit the memory, at 10 a second.
			server.Node.Webhooks.ObserveWonSlot(project, record)
			time.Sleep(100 * time.Millisecond)
		}
		server.Push(answeredRepository, "main", maintenancetest.Commit{}, maintenancetest.NewCommit("main"))
		time.Sleep(10 * time.Millisecond)
		require.EqualValues(t, 1, answerCount.Load())
	})
}
