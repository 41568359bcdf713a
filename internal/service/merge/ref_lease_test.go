package merge_test

import (
	"context"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/process/admission"
)

func TestSlowRequestIsMergedBesideLargePushesThroughIdleInstances(t *testing.T) {
	const attemptDuration = 15 * time.Second
	newStore := exportBranches(t, newAgentHistory(2).createRepository(t))
	for name, blobSize := range map[string]int{"small class": 300 << 10, "large class": admission.MaxSmallRequestSize} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), 8*attemptDuration)
				defer cancel()
				store, random, content := newStore(t), rand.NewChaCha8([32]byte{}), make([]byte, blobSize)
				busy, result := maintenancetest.StartInstance(t, store), startSecondMerge(ctx, t, store, attemptDuration)
				for round := 0; len(result) == 0; round++ {
					time.Sleep(attemptDuration * 67 / 100)
					_, _ = random.Read(content)
					tip := readMain(busy)
					_, err := maintenancetest.StartInstance(t, store).TryPush(t.Context(), testRepository, "main", tip, maintenancetest.NewCommit(string(content), tip))
					require.NoError(t, err)
					pushPastCheckpoints(busy, round)
				}
				require.NoError(t, <-result)
			})
		})
	}
}

func TestRequestWhoseAttemptsTakeOverAnHourIsMerged(t *testing.T) {
	t.Parallel()
	const attemptDuration = 90 * time.Minute
	newStore := exportBranches(t, newAgentHistory(2).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 8*attemptDuration)
		defer cancel()
		store := newStore(t)
		result := startSecondMerge(ctx, t, store, attemptDuration)
		defer startCommitter(t, store, 17*time.Minute)()
		require.NoError(t, <-result)
	})
}

func TestLeaseOfAnEndedCallDoesNotSuppressTheNextOne(t *testing.T) {
	const firstAttemptDuration, attemptDuration = 20 * time.Minute, 15 * time.Second
	newStore := exportBranches(t, newAgentHistory(2).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		firstContext, cancelFirst := context.WithCancel(t.Context())
		defer cancelFirst()
		store := newStore(t)
		busy, result := maintenancetest.StartInstance(t, store), startSecondMerge(firstContext, t, store, firstAttemptDuration)
		time.Sleep(firstAttemptDuration / 4)
		for round := range 3 {
			pushToMain(t, busy, busy, round)
		}
		cancelFirst()
		require.ErrorContains(t, <-result, context.Canceled.Error())
		time.Sleep(2 * time.Minute)

		ctx, cancel := context.WithTimeout(t.Context(), 8*attemptDuration)
		defer cancel()
		result = startSecondMerge(ctx, t, store, attemptDuration)
		for round := 3; len(result) == 0; round++ {
			time.Sleep(attemptDuration * 67 / 100)
			pushToMain(t, busy, maintenancetest.StartInstance(t, store), round)
			pushPastCheckpoints(busy, round)
		}
		require.NoError(t, <-result)
	})
}
