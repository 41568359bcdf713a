package repolog

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/objstore"
)

func TestAuxiliarySizeCountsCachedFrames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := openLog(t, objstore.NewMemory(), Options{})
		for branch := range 4 {
			assertCommitWithin(t, time.Minute, log, branch, 60_000)
		}
		assert.InDelta(t, 240_000, log.EstimateAuxiliarySize(), 4000)
	})
}
