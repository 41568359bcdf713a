package maintenance_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A backup copied the holder's log before the slots on which the fork was validated.
func TestPinWhoseHolderSlotIsPastTheHoldersLogIsReleased(t *testing.T) {
	runOnCluster(t, func(t *testing.T, c *cluster) {
		const holderSlot = 7
		c.Submit(project, repostate.Operation{AddPin: &repostate.AddPin{Holder: fork, HolderSlot: holderSlot}})
		c.runSweeps(6 * time.Hour)
		assert.Empty(t, c.Sync(project).Pins)
		assert.Greater(t, c.Sync(fork).ValidationFloor, uint64(holderSlot))
	})
}
