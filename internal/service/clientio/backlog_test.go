package clientio_test

import (
	"bytes"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/admission/admissiontest"
	"github.com/veltrane/packlog/internal/service/clientio"
)

func TestBacklogsOfSlowClientsLeaveDiskSpaceForAPush(t *testing.T) {
	const diskSize, responseSize, writeSize, pushSize = 32 << 20, 4 << 20, 128 << 10, 4 << 20
	synctest.Test(t, func(t *testing.T) {
		budget := admission.NewBudget(admission.BudgetOptions{Pools: map[admission.Resource]admission.PoolOptions{
			admission.Memory: {Capacity: 1}, admission.Disk: {Capacity: diskSize, Reserved: diskSize / 8},
		}})
		ctx, directory := budget.NewContext(t.Context(), "acme/app", admission.High), t.TempDir()
		_, err := admission.Reserve(ctx, admission.Memory, 1)
		require.NoError(t, err)

		var responses sync.WaitGroup
		defer responses.Wait()
		for range 2 * diskSize / responseSize {
			client, connection := io.Pipe()
			responses.Go(func() {
				output := clientio.NewOutput(admission.WithPriority(ctx, admission.Low), directory, connection)
				for range responseSize / writeSize {
					_, _ = output.Write(make([]byte, writeSize)) // Drain returns the error.
				}
				connection.CloseWithError(output.Drain())
			})
			responses.Go(func() {
				time.Sleep(time.Hour)
				size, err := io.Copy(io.Discard, client)
				assert.NoError(t, err)
				assert.EqualValues(t, responseSize, size)
			})
		}
		time.Sleep(time.Minute)

		received, err := clientio.Receive(ctx, directory, bytes.NewReader(make([]byte, pushSize)), pushSize)
		require.NoError(t, err)
		require.NoError(t, received.Close())
	})
}

// The client stalls while a tenth of the memory is held, and a large request arrives later.
func TestWaitingRequestUnblocksProducerOfStalledClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, _ := admissiontest.NewContext(t, admission.Memory, 100)
		response, err := admission.Reserve(ctx, admission.Memory, 10)
		require.NoError(t, err)
		client, connection := io.Pipe()
		time.AfterFunc(time.Hour, func() { _ = client.Close() })
		output := clientio.NewOutput(ctx, t.TempDir(), connection)
		go func() {
			_, _ = output.Write(make([]byte, 1<<20)) // Drain returns the error.
			response.Release()
		}()
		time.Sleep(time.Minute)
		assert.False(t, output.HasBacklog())

		startedAt := time.Now()
		_, err = admission.Reserve(ctx, admission.Memory, 75)
		require.NoError(t, err)
		assert.Less(t, time.Since(startedAt), time.Second)
		require.ErrorIs(t, output.Drain(), io.ErrClosedPipe)
	})
}
