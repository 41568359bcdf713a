package maintenance_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

var lifecycleNames = []reponame.Name{project, fork, "team/third"}

// Whatever happened to some names, their repositories are intact, and once all are deleted the sweeps free all their data.
func TestRandomLifecyclesLeakNothing(t *testing.T) {
	t.Parallel()
	const seedCount, stepCount = 24, 25
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runOnCluster(t, func(t *testing.T, c *cluster) {
				random := rand.New(rand.NewPCG(seed, 0))
				for range stepCount {
					runLifecycleStep(c, random)
				}
				for _, name := range lifecycleNames {
					if c.Sync(name).Exists() {
						c.requireIntact(name)
						deleteRepository(c, name)
					}
				}
				c.runSweeps(maintenance.DefaultRetention + 24*time.Hour)
				for _, root := range []string{keys.UploadsRoot, keys.PacksRoot, keys.LFSRoot} {
					assert.Empty(t, c.listKeys(root))
				}
			})
		})
	}
}

func runLifecycleStep(c *cluster, random *rand.Rand) {
	name, target := lifecycleNames[random.IntN(len(lifecycleNames))], lifecycleNames[random.IntN(len(lifecycleNames))]
	state := c.Sync(name)
	canCopy := state.Exists() && !c.Sync(target).Exists()
	switch action := random.IntN(12); {
	case action < 3 && state.Status != repostate.Redirected:
		pushRandomCommit(c, random, name)
	case action == 3 && canCopy:
		c.Fork(name, target)
	case (action == 4 || action == 5) && canCopy:
		renameRepository(c, name, target)
	case action == 6 && state.Exists():
		deleteRepository(c, name)
	case action == 7 && !state.Exists():
		restoreRepository(c, name)
	case action == 8 && state.Exists():
		addLFSObject(c, name)
	case action == 9 && state.Slot > 0:
		c.RequireCollect(name, purgePolicy)
	case action == 10:
		c.runSweeps(3 * time.Hour)
	case action == 11:
		c.runSweeps(8 * 24 * time.Hour)
	}
}

// pushRandomCommit creates, fast-forwards or overwrites one of two branches.
func pushRandomCommit(c *cluster, random *rand.Rand, name reponame.Name) {
	branch := []string{"main", "topic"}[random.IntN(2)]
	ref, exists := c.Sync(name).MustViewRefs().Get("refs/heads/" + branch)
	old := maintenancetest.Commit{ID: ref.ID}
	var parents []maintenancetest.Commit
	if exists && random.IntN(2) == 0 {
		parents = append(parents, old)
	}
	c.Push(name, branch, old, maintenancetest.NewCommit(fmt.Sprint(random.Uint64()), parents...))
}

// restoreRepository undoes the latest deletion of name, if that is still possible.
func restoreRepository(c *cluster, name reponame.Name) {
	state := c.Sync(name)
	for _, pin := range slices.Backward(state.Pins) {
		if pin.Holder == "" {
			deleted, err := c.Open(name).Log.History.LoadStateAt(c.t.Context(), pin.Slot-1)
			require.NoError(c.t, err)
			c.Submit(name, repostate.Operation{ValidatedAt: state.Slot, Create: &repostate.Create{
				RestoredPinID: pin.ID, Refs: slices.Collect(deleted.MustViewRefs().All()), LFSObjects: slices.Collect(deleted.LFSObjects.All()),
			}})
			return
		}
	}
}
