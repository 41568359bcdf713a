package clientio_test

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/git/pack/packtest"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/admission/admissiontest"
	"github.com/veltrane/packlog/internal/service/clientio"
)

type packReceiver func(ctx context.Context, spoolDirectory string, source io.Reader) error

var packReceivers = map[string]packReceiver{
	"HTTP": func(ctx context.Context, spoolDirectory string, source io.Reader) error {
		spool, err := clientio.Receive(ctx, spoolDirectory, source, 1<<20)
		if err != nil {
			return err
		}
		return spool.Close()
	},
	"SSH": func(ctx context.Context, spoolDirectory string, source io.Reader) error {
		spool := pack.NewRequestSpool(ctx, spoolDirectory)
		defer spool.Close()
		return pack.Copy(ctx, spool, source, pack.IndexOptions{})
	},
}

// receiveConcurrentPacks returns the first error of pushCount transfers, which all stall before their last byte.
// The capacities are those of --memory-limit 256MiB.
func receiveConcurrentPacks(t *testing.T, receivePack packReceiver, pushCount int) (err error) {
	content := make([]byte, 20<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	var builder packtest.Builder
	builder.AddObject(object.TypeBlob, content)
	encoded, spoolDirectory := builder.BuildPack(), t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		ctx := admission.NewBudget(admission.BudgetOptions{Pools: map[admission.Resource]admission.PoolOptions{
			admission.Requests: {Capacity: 256 << 20 / 6}, admission.Overflow: {Capacity: 256 << 20 / 6},
		}}).NewContext(t.Context(), "acme/app", admission.High)
		stalledReader, stalledWriter := io.Pipe()
		var pushes errgroup.Group
		for range pushCount {
			source := io.MultiReader(bytes.NewReader(encoded[:len(encoded)-1]), stalledReader, bytes.NewReader(encoded[len(encoded)-1:]))
			pushes.Go(func() error { return receivePack(ctx, spoolDirectory, source) })
		}
		synctest.Wait()
		require.NoError(t, stalledWriter.Close())
		err = pushes.Wait()
	})
	return err
}

func TestEachTransportAdmitsTheDocumentedPushCount(t *testing.T) {
	for transport, pushCount := range map[string]int{"HTTP": 1020, "SSH": 590} {
		require.NoError(t, receiveConcurrentPacks(t, packReceivers[transport], pushCount), transport)
	}
}

func TestOnlyWritesAreReceivedWithoutRequestMemory(t *testing.T) {
	ctx, _ := admissiontest.NewContext(t, admission.Requests, 1)
	expected := make([]byte, 100<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)

	spool, err := clientio.Receive(ctx, t.TempDir(), bytes.NewReader(expected), 1<<20)
	require.NoError(t, err)
	defer spool.Close()
	commands := clientio.NewMeteredReader(ctx, spool.NewReader())
	defer commands.Release()
	actual, err := io.ReadAll(commands)
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	_, err = clientio.Receive(admission.WithPriority(ctx, admission.Low), t.TempDir(), bytes.NewReader(expected), 1<<20)
	require.ErrorIs(t, err, admission.ErrOverloaded)
}

func TestPushesBeyondTheRequestMemoryAreDelayed(t *testing.T) {
	for transport, receivePack := range packReceivers {
		t.Run(transport, func(t *testing.T) {
			knownbug.ExpectFailure(t, receiveConcurrentPacks(t, receivePack, 1100), "share of the memory for waiting requests is in use")
		})
	}
}
