package receivepack_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/receivepack"
)

func TestStalledCopyOfAPushToAnOldNameGetsItsVerdict(t *testing.T) {
	runWithCachedOldName(t, func(t *testing.T, cached, other *maintenancetest.Instance) {
		renameOldName(t, other)
		require.Contains(t, pushToOldName(t, other, "key"), "ok refs/heads/main")
		time.AfterFunc(6*time.Second, cached.PauseAfterRequests(0).Resume)
		require.Contains(t, pushToOldName(t, cached, "key"), "ok refs/heads/main")
	})
}

func TestCopyOfAPushThatWasRejectedDuringARenameIsRejected(t *testing.T) {
	runWithCachedOldName(t, func(t *testing.T, cached, other *maintenancetest.Instance) {
		other.Submit(oldName, repostate.Operation{Freeze: &repostate.Freeze{Target: newName}})
		rejection := pushToOldName(t, cached, "key")
		require.Contains(t, rejection, "ng refs/heads/main")
		renameOldName(t, other)
		require.Equal(t, rejection, pushToOldName(t, other, "key"))
		require.Equal(t, initialCommit.ID, other.Sync(newName).GetHeadID())
	})
}

const thirdName reponame.Name = "team/third"

func renameRepository(t *testing.T, instance *maintenancetest.Instance, source, target reponame.Name) {
	_, err := instance.Node.Admin.Rename(t.Context(), "admin", source, target)
	require.NoError(t, err)
}

func deleteRepository(t *testing.T, instance *maintenancetest.Instance, name reponame.Name) {
	_, err := instance.Node.Admin.Delete(t.Context(), "admin", name)
	require.NoError(t, err)
}

func TestKeyOfAPushOutlivesRenames(t *testing.T) {
	for name, testCase := range map[string]struct {
		laterNames     []reponame.Name
		laterSlotCount int
	}{
		"one rename":  {laterNames: []reponame.Name{newName}},
		"two renames": {laterNames: []reponame.Name{newName, thirdName}},
		"busy log":    {laterNames: []reponame.Name{newName, thirdName}, laterSlotCount: 100},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCachedOldName(t, func(t *testing.T, cached, other *maintenancetest.Instance) {
				require.Contains(t, pushToOldName(t, cached, "key"), "ok refs/heads/main")
				other.Push(oldName, "main", pushedCommit, initialCommit)
				currentName := oldName
				for _, laterName := range testCase.laterNames {
					for range testCase.laterSlotCount {
						other.Submit(currentName, repostate.Operation{Fence: &repostate.Fence{}})
					}
					renameRepository(t, other, currentName, laterName)
					currentName = laterName
				}
				require.Contains(t, sendPush(t, cached, currentName, "key", pushedCommit.Pack), "unknown")
				require.Equal(t, initialCommit.ID, other.Sync(currentName).GetHeadID())
				time.Sleep(commit.RequestLifetime)
				require.Contains(t, sendPush(t, cached, currentName, "key", pushedCommit.Pack), "ok refs/heads/main")
			})
		})
	}
}

func TestRejectionOfAKeyedPushOutlivesARename(t *testing.T) {
	runWithCachedOldName(t, func(t *testing.T, cached, other *maintenancetest.Instance) {
		other.Push(oldName, "main", initialCommit, pushedCommit)
		cached.Sync(oldName)
		rejection := pushToOldName(t, cached, "key")
		require.Contains(t, rejection, "ng refs/heads/main")
		other.Push(oldName, "main", pushedCommit, initialCommit)
		renameOldName(t, other)
		require.Equal(t, rejection, sendPush(t, cached, newName, "key", pushedCommit.Pack))
		require.Contains(t, sendPush(t, cached, newName, "other key", pushedCommit.Pack), "ok refs/heads/main")
	})
}

func TestKeyOfAnotherRepositoryUnderTheOldNameDoesNotCount(t *testing.T) {
	runWithCachedOldName(t, func(t *testing.T, cached, _ *maintenancetest.Instance) {
		require.Contains(t, pushToOldName(t, cached, "earlier"), "ok refs/heads/main")
		deleteRepository(t, cached, oldName)
		cached.Push(oldName, "main", maintenancetest.Commit{}, initialCommit)
		renameOldName(t, cached)
		require.Contains(t, sendPush(t, cached, newName, "earlier", pushedCommit.Pack), "ok refs/heads/main")
	})
}

func TestKeyedPushOfANewCommitDoesNotReadTheWholeLogOfTheOldName(t *testing.T) {
	const slotCount = 300
	runWithCachedOldName(t, func(t *testing.T, cached, other *maintenancetest.Instance) {
		for range slotCount {
			cached.Submit(oldName, repostate.Operation{Fence: &repostate.Fence{}})
		}
		renameOldName(t, cached)
		require.Contains(t, sendPush(t, other, newName, "key", pushedCommit.Pack), "ok refs/heads/main")
		require.Less(t, other.Recorder.GetStats().Counts[objstore.KindGet], slotCount/3)
	})
}

func TestCopyOfAPushThatFollowedARenameIsNeverRejected(t *testing.T) {
	for name, change := range map[string]func(*testing.T, *maintenancetest.Instance){
		"reuse": func(_ *testing.T, i *maintenancetest.Instance) {
			i.Submit(oldName, repostate.Operation{Create: &repostate.Create{}})
		},
		"remove redirect": func(t *testing.T, i *maintenancetest.Instance) { deleteRepository(t, i, oldName) },
		"rename back":     func(t *testing.T, i *maintenancetest.Instance) { renameRepository(t, i, newName, oldName) },
		"rename again":    func(t *testing.T, i *maintenancetest.Instance) { renameRepository(t, i, newName, thirdName) },
		"delete":          func(t *testing.T, i *maintenancetest.Instance) { deleteRepository(t, i, newName) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithCachedOldName(t, func(t *testing.T, cached, other *maintenancetest.Instance) {
				renameOldName(t, cached)
				require.Contains(t, pushToOldName(t, cached, "key"), "ok refs/heads/main")
				change(t, cached)
				require.Contains(t, pushToOldName(t, other, "key"), "unknown")
			})
		})
	}
}

// A thin pack is incomplete under the old name, and may still be applied under the new one.
func TestOldNameRecordsAKeyedPushWhosePackItCannotIndex(t *testing.T) {
	runWithCachedOldName(t, func(t *testing.T, cached, _ *maintenancetest.Instance) {
		renameOldName(t, cached)
		truncatedPack := pushedCommit.Pack[:len(pushedCommit.Pack)/2]
		require.Contains(t, sendPush(t, cached, oldName, "key", truncatedPack), "ng refs/heads/main")
		deleteRepository(t, cached, oldName)
		require.Contains(t, sendPush(t, cached, oldName, "key", truncatedPack), "unknown")
	})
}

func TestRejectionHoldsUnderEveryLaterName(t *testing.T) {
	for _, isFrozen := range []bool{false, true} {
		runWithCachedOldName(t, func(t *testing.T, cached, other *maintenancetest.Instance) {
			if isFrozen {
				other.Submit(oldName, repostate.Operation{Freeze: &repostate.Freeze{Target: newName}})
			} else {
				other.Push(oldName, "main", initialCommit, maintenancetest.NewCommit("competing", initialCommit))
			}
			rejection := pushToOldName(t, cached, "key")
			require.Contains(t, rejection, "ng refs/heads/main")
			if !isFrozen {
				other.Push(oldName, "main", maintenancetest.NewCommit("competing", initialCommit), initialCommit)
			}
			for _, names := range [][2]reponame.Name{{oldName, newName}, {newName, thirdName}} {
				for range 100 {
					other.Submit(names[0], repostate.Operation{Fence: &repostate.Fence{}})
				}
				renameRepository(t, other, names[0], names[1])
				require.Equal(t, rejection, sendPush(t, cached, names[1], "key", pushedCommit.Pack))
			}
			time.Sleep(commit.RequestLifetime)
			require.Contains(t, sendPush(t, cached, thirdName, "key", pushedCommit.Pack), "ok refs/heads/main")
		})
	}
}

func TestFrozenSourceDoesNotRejectTheCopyOfAPushToItsTarget(t *testing.T) {
	runWithCachedOldName(t, func(t *testing.T, cached, other *maintenancetest.Instance) {
		frozenSlot := other.Submit(oldName, repostate.Operation{Freeze: &repostate.Freeze{Target: newName}}).Slot
		creation := other.StartFork(oldName, newName)
		creation.Create.Settings = repostate.Settings{RenamedFrom: oldName, OriginSlot: frozenSlot}
		other.Submit(newName, creation)
		require.Contains(t, sendPush(t, other, newName, "key", pushedCommit.Pack), "ok refs/heads/main")
		require.Contains(t, pushToOldName(t, cached, "key"), "ok refs/heads/main")
	})
}

func TestRejectionByALaterRepositoryOfTheOldNameDoesNotCount(t *testing.T) {
	runWithCachedOldName(t, func(t *testing.T, cached, _ *maintenancetest.Instance) {
		renameOldName(t, cached)
		cached.Submit(oldName, repostate.Operation{Create: &repostate.Create{}})
		require.Contains(t, pushToOldName(t, cached, "key"), "ng refs/heads/main")
		require.Contains(t, sendPush(t, cached, newName, "key", pushedCommit.Pack), "ok refs/heads/main")
	})
}

func TestCopyOfAPushIsNotRejectedByARenameOfItsSuccessor(t *testing.T) {
	runWithCachedOldName(t, func(t *testing.T, cached, other *maintenancetest.Instance) {
		renameOldName(t, other)
		require.Contains(t, pushToOldName(t, other, "key"), "ok refs/heads/main")
		renameRepository(t, other, newName, thirdName)
		pusher := receivepack.Pusher{IdempotencyKey: "key", OpenRenameTarget: func(name reponame.Name) *repository.Repository {
			renameRepository(t, other, thirdName, "team/fourth")
			cached.Sync(name)
			return cached.Open(name)
		}}
		require.Contains(t, sendPushAs(t, cached, oldName, pusher, pushedCommit.Pack), "unknown")
	})
}
