package advertise_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/protocol"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/admission/admissiontest"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/advertise"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/uploadpack"
)

const (
	storedRefCount, storedNameLength = 1100, 200
	storedRefBytes                   = storedRefCount * storedNameLength
	stateCacheSize                   = storedRefBytes * 3 / 2
)

// openColdNode returns a Node without an advertisement cache, on a store with repositories of storedRefCount refs.
func openColdNode(t *testing.T, names ...reponame.Name) *node.Node {
	store, commit := objstore.NewMemory(), maintenancetest.NewCommit("content")
	writer, err := node.New(store, node.Options{Logs: repolog.Options{MaxInlineRefCount: 1}})
	require.NoError(t, err)
	defer writer.Close()
	for _, name := range names {
		request := ingest.Request{Pack: bytes.NewReader(commit.Pack)}
		for index := range storedRefCount {
			request.Updates = append(request.Updates, repostate.RefUpdate{Name: fmt.Sprintf("refs/heads/%d-%0*d", index, storedNameLength, 0), New: commit.ID})
		}
		_, err := writer.Ingester.Push(t.Context(), writer.Repositories.Open(name), request)
		require.NoError(t, err)
	}
	time.Sleep(time.Minute) // The checkpoints are written in the background.
	cold, err := node.New(store, node.Options{AdvertisementCacheSize: 1, Repositories: repository.Options{MemoryLimit: stateCacheSize}})
	require.NoError(t, err)
	t.Cleanup(cold.Close)
	return cold
}

func writePushAdvertisement(ctx context.Context, server *node.Node, name reponame.Name, client io.Writer) error {
	response, err := server.ReceivePack.Advertise(ctx, server.Repositories.Open(name), advertise.Client{}, nil)
	if err == nil {
		_, err = response.WriteTo(client)
	}
	return err
}

func writeFetchAdvertisement(ctx context.Context, server *node.Node, name reponame.Name, client io.Writer) error {
	return server.UploadPack.Advertise(ctx, server.Repositories.Open(name), uploadpack.Request{}, client)
}

func TestLargeListingWaitsForMemoryBeforeItLoadsOrEncodesRefs(t *testing.T) {
	for _, writeListing := range []func(context.Context, *node.Node, reponame.Name, io.Writer) error{writePushAdvertisement, writeFetchAdvertisement} {
		synctest.Test(t, func(t *testing.T) {
			server := openColdNode(t, "acme/app")
			time.AfterFunc(time.Second/2, func() { assert.Less(t, server.Repositories.GetByteCount(), int64(storedRefBytes/2)) })
			for _, phase := range []string{"cold", "loaded"} {
				ctx, memory := admissiontest.NewBusyContext(t, admission.Memory, time.Second)
				startedAt := time.Now()
				require.NoError(t, writeListing(ctx, server, "acme/app", io.Discard))
				assert.Equal(t, time.Second, time.Since(startedAt), phase)
				assert.Zero(t, memory.GetUsage().RunningCount, phase)
			}
		})
	}
}

func TestListingOfStalledClientIsChargedAsWaitingMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := openColdNode(t, "acme/app")
		budget := admission.NewBudget(admission.BudgetOptions{Pools: map[admission.Resource]admission.PoolOptions{
			admission.Memory: {Capacity: 1 << 30}, admission.Requests: {Capacity: 1 << 30},
		}})
		client, connection := io.Pipe()
		time.AfterFunc(time.Minute, func() {
			assert.Zero(t, budget.GetPools()[admission.Memory].GetUsage().Held)
			assert.Greater(t, budget.GetPools()[admission.Requests].GetUsage().Held, int64(2*storedRefBytes))
			_ = client.Close()
		})
		err := writePushAdvertisement(budget.NewContext(t.Context(), "acme/app", admission.High), server, "acme/app", connection)
		require.ErrorIs(t, err, io.ErrClosedPipe)
		assert.Zero(t, budget.GetPools()[admission.Requests].GetUsage().RunningCount)
	})
}

func TestBurstOfListingsDoesNotAccumulateStates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		names := []reponame.Name{"acme/a", "acme/b", "acme/c", "acme/d", "acme/e", "acme/f"}
		server := openColdNode(t, names...)
		for _, name := range names {
			require.NoError(t, writePushAdvertisement(t.Context(), server, name, io.Discard))
			assert.LessOrEqual(t, server.Repositories.GetByteCount(), int64(2*stateCacheSize), name)
		}
	})
}

func TestListingOfAbsentRepositoryNeedsNoMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := openColdNode(t)
		ctx, _ := admissiontest.NewBusyContext(t, admission.Memory, time.Hour)
		startedAt := time.Now()
		require.NoError(t, writePushAdvertisement(ctx, server, "acme/app", io.Discard))
		require.ErrorIs(t, writeFetchAdvertisement(ctx, server, "acme/app", io.Discard), repository.ErrNotFound)
		assert.Less(t, time.Since(startedAt), time.Second)
	})
}

func TestListingOfStalledClientMovesToDiskWithoutWaitingMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := openColdNode(t, "acme/app")
		var expected bytes.Buffer
		require.NoError(t, writeFetchAdvertisement(t.Context(), server, "acme/app", &expected))
		budget := admission.NewBudget(admission.BudgetOptions{Pools: map[admission.Resource]admission.PoolOptions{
			admission.Memory: {Capacity: 1 << 30}, admission.Requests: {Capacity: 1}, admission.Disk: {Capacity: 1 << 30},
		}})
		ctx := budget.NewContext(t.Context(), "acme/app", admission.High)
		backlogs, err := admission.Reserve(budget.NewContext(t.Context(), "other/app", admission.Low), admission.Disk, 1<<29)
		require.NoError(t, err)
		client, connection := io.Pipe()
		go func() { connection.CloseWithError(writeFetchAdvertisement(ctx, server, "acme/app", connection)) }()

		time.Sleep(time.Minute)
		assert.Zero(t, budget.GetPools()[admission.Memory].GetUsage().Held)
		actual, err := io.ReadAll(client)
		require.NoError(t, err)
		assert.True(t, bytes.Equal(expected.Bytes(), actual))
		backlogs.Release()
		assert.Zero(t, budget.GetPools()[admission.Disk].GetUsage().RunningCount)

		budget.GetPools()[admission.Disk].SetCapacity(1)
		require.ErrorIs(t, writeFetchAdvertisement(ctx, server, "acme/app", io.Discard), admission.ErrOverloaded)
		assert.Zero(t, budget.GetPools()[admission.Memory].GetUsage().RunningCount)
	})
}

func TestListingOfProtocolV2GoesBeforeClones(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := openColdNode(t, "acme/app")
		ctx, _ := admissiontest.NewContext(t, admission.Memory, 1<<30)
		clones, err := admission.Reserve(admission.WithPriority(ctx, admission.Low), admission.Memory, 1<<30)
		require.NoError(t, err)
		time.AfterFunc(time.Hour, clones.Release)
		for _, phase := range []string{"cold", "loaded"} {
			request, startedAt := bytes.NewReader([]byte("0014command=ls-refs\n0000")), time.Now()
			require.NoError(t, server.UploadPack.ServeStateless(ctx, server.Repositories.Open("acme/app"), uploadpack.Request{Version: protocol.Version2}, request, io.Discard))
			assert.Less(t, time.Since(startedAt), time.Second, phase)
		}
	})
}
