package repair_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/keys"
)

func TestRepairThatPreservesTheCheckpointsCausesNoReplay(t *testing.T) {
	runOnFixture(t, "slot 2", func(t *testing.T, f *fixture) {
		f.pushCommits(20)
		log := f.Open(project).Log
		expectedKeys := maintenancetest.ListKeys(t, f.store, keys.GetCheckpointsPrefix(project))
		f.loseSlots(2)
		f.requireRepaired(1)
		assert.Equal(t, expectedKeys, maintenancetest.ListKeys(t, f.store, keys.GetCheckpointsPrefix(project)))
		f.pushCommits(10)
		assert.False(t, log.IsRolledBack())
		maintenancetest.RequireIntact(t, f.store, project)
	})
}
