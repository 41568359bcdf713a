package clientio_test

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/admission/admissiontest"
	"github.com/veltrane/packlog/internal/service/clientio"
)

// newContendedContext returns a context in which memory is contended, and its disk pool.
func newContendedContext(t *testing.T, diskSize int64) (context.Context, *admission.Pool) {
	budget := admission.NewBudget(admission.BudgetOptions{Pools: map[admission.Resource]admission.PoolOptions{
		admission.Memory: {Capacity: 1}, admission.Disk: {Capacity: diskSize},
	}})
	ctx := budget.NewContext(t.Context(), "acme/app", admission.Low)
	_, err := admission.Reserve(ctx, admission.Memory, 1)
	require.NoError(t, err)
	return ctx, budget.GetPools()[admission.Disk]
}

// erraticClient is fast, but sometimes stalls.
type erraticClient struct {
	received []byte
	random   *rand.Rand
}

func (c *erraticClient) Write(data []byte) (int, error) {
	if c.random.IntN(4) == 0 {
		time.Sleep(time.Duration(c.random.IntN(100)) * time.Millisecond)
	}
	c.received = append(c.received, data...)
	return len(data), nil
}

func TestOutputKeepsTheOrderAtAnySpeedAndDiskSize(t *testing.T) {
	expected := make([]byte, 2<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	for seed := range uint64(30) {
		synctest.Test(t, func(t *testing.T) {
			ctx, disk := newContendedContext(t, []int64{0, 500 << 10, 1 << 30}[seed%3])
			client, random := &erraticClient{random: rand.New(rand.NewPCG(seed, 0))}, rand.New(rand.NewPCG(seed, 1))
			output := clientio.NewOutput(ctx, t.TempDir(), client)
			for rest := expected; len(rest) > 0; time.Sleep(time.Duration(random.IntN(20)) * time.Millisecond) {
				buffer := bytes.Clone(rest[:min(random.IntN(150<<10), len(rest))])
				_, err := output.Write(buffer)
				require.NoError(t, err)
				clear(buffer)
				require.NoError(t, output.Flush())
				rest = rest[len(buffer):]
			}
			require.NoError(t, output.Drain())
			assert.True(t, bytes.Equal(expected, client.received), "seed %d", seed)
			assert.Zero(t, disk.GetUsage().RunningCount)
		})
	}
}

func TestStalledClientDoesNotBlockTheProducer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, disk := newContendedContext(t, 1<<30)
		reader, client := io.Pipe()
		output := clientio.NewOutput(ctx, t.TempDir(), client)
		for range 10 {
			_, err := output.Write(make([]byte, 100<<10))
			require.NoError(t, err)
		}
		assert.True(t, output.HasBacklog())
		require.NoError(t, reader.Close())
		require.ErrorIs(t, output.Drain(), io.ErrClosedPipe)
		require.ErrorIs(t, output.Flush(), io.ErrClosedPipe)
		assert.Zero(t, disk.GetUsage().Held)
	})
}

func TestInputPastItsShareIsRefusedAndReleased(t *testing.T) {
	ctx, disk := admissiontest.NewContext(t, admission.Disk, 2<<20)
	_, err := clientio.Receive(ctx, t.TempDir(), bytes.NewReader(make([]byte, 2<<20)), 1<<30)
	require.ErrorIs(t, err, admission.ErrOverloaded)
	assert.Zero(t, disk.GetUsage().RunningCount)

	ctx, requests := admissiontest.NewContext(t, admission.Requests, 2<<20)
	metered := clientio.NewMeteredReader(ctx, bytes.NewReader(make([]byte, 2<<20)))
	_, err = io.Copy(io.Discard, metered)
	require.ErrorIs(t, err, admission.ErrOverloaded)
	metered.Release()
	assert.Zero(t, requests.GetUsage().RunningCount)
}
