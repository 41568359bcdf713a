package repolog

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/objstore"
)

func TestFetchThatWaitsForASerializedListingSeesLaterSlots(t *testing.T) {
	for profile, expectedListingCount := range map[objstore.Profile]int{objstore.MinIOProfile: 1, objstore.GenericProfile: 2} {
		synctest.Test(t, func(t *testing.T) {
			memory, _ := newHistory(t, 3)
			cold, recorder := openRecordedLog(t, objstore.WithProfile(memory, profile))
			var firstSync sync.WaitGroup
			firstSync.Go(func() { syncLog(t, cold) })
			time.Sleep(testLatency * 3 / 4)
			createBranches(t, openLog(t, memory, Options{}), 4, 4)

			assert.Equal(t, 4, syncLog(t, cold).Refs.Len(), profile.Name)

			firstSync.Wait()
			assert.Equal(t, expectedListingCount, recorder.GetStats().Counts[objstore.KindList], profile.Name)
		})
	}
}
