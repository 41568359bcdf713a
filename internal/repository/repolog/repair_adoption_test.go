package repolog

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func newOrphanPush() repostate.Operation {
	return repostate.Operation{Push: &repostate.Push{Updates: []repostate.RefUpdate{newBranchUpdate("orphan", object.ID{}, newID(2))}}}
}

func TestCombinerSkipsAnUploadThatMayPrecedeARepair(t *testing.T) {
	for uploadDelay, isAdopted := range map[time.Duration]bool{0: false, 20 * time.Minute: false, 2 * time.Hour: true} {
		synctest.Test(t, func(t *testing.T) {
			memory, _ := newHistory(t, 5)
			simulateRepair(t, memory, 2, 0)
			time.Sleep(uploadDelay)
			combiner, _ := openRecordedLog(t, memory)
			assert.Equal(t, isAdopted, isOrphanAdopted(t, memory, newOrphanPush(), combiner), uploadDelay)
		})
	}
}

func TestCombinerAdoptsAnUploadWhoseAnchorFollowsARepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 5)
		simulateRepair(t, memory, 2, 0)
		combiner, _ := openRecordedLog(t, memory)
		createBranches(t, combiner, 6, 6)
		time.Sleep(time.Second)
		assert.True(t, isOrphanAdopted(t, memory, newOrphanPush(), combiner))
	})
}
