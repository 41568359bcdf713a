package backup_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/lfspointer"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestBackupKeepsAPurgedLFSObjectOnlyWhileAForkHasIt(t *testing.T) {
	const secret = "password=4f1c9a"
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.pushBranch(project, "main")
		f.addLFSObject(project, secret)
		f.forkRepository(project, fork)
		f.renameRepository(project, other)
		f.createSnapshot()

		for _, name := range []reponame.Name{other, fork} {
			_, err := f.Purge(t.Context(), name, nil, maintenance.Observer{})
			require.NoError(t, err)
			f.createSnapshot()
			f.pruneBackup(1)

			f.requireCurrentSnapshot()
			hasSecret := slices.ContainsFunc(maintenancetest.ListKeys(t, f.backup, ""), func(key string) bool {
				return bytes.Contains(readObject(t, f.backup, key), []byte(secret))
			})
			assert.Equal(t, name != fork, hasSecret, "after the purge of %s", name)
		}

		f.addLFSObject(other, secret)
		f.createSnapshot()
		assert.Equal(t, 1, maintenancetest.RequireIntact(t, f.restoreSnapshot(0), other).LFSObjectCount)
	})
}

func TestRepeatedRestoreOfARepositoryDoesNotUndoThePurgeOfAnLFSObject(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.pushBranch(project, "main")
		f.addLFSObject(project, "password=4f1c9a")
		f.createSnapshot()
		_, err := f.restoreRepository(t.Context(), project, other)
		require.NoError(t, err)
		_, err = f.Purge(t.Context(), other, nil, maintenance.Observer{})
		require.NoError(t, err)

		result, err := f.restoreRepository(t.Context(), project, other)

		require.NoError(t, err)
		assert.Empty(t, result.Problems)
		assert.Zero(t, result.LFSObjectCount)
		assert.Empty(t, maintenancetest.ListKeys(t, f.source, keys.LFSRoot+string(other)+"/"))
	})
}

func TestRestoreOfARepositoryThatIsPausedDuringItsPurgeHasTheLFSObjectsOfItsRefs(t *testing.T) {
	const content = "asset"
	pointer := lfspointer.ListSpellings(fmt.Sprintf("%x", sha256.Sum256([]byte(content))), int64(len(content)))[0]
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.Push(project, "main", maintenancetest.Commit{}, maintenancetest.NewCommit(pointer))
		f.addLFSObject(project, content)
		f.createSnapshot()
		pause := f.PauseBefore(func(request objstore.Request) bool {
			return strings.Contains(request.Key, "/"+string(keys.LFSWrite)+"/")
		})
		var restoration sync.WaitGroup
		restoration.Go(func() {
			_, err := f.restoreRepository(t.Context(), project, other)
			assert.NoError(t, err)
		})
		<-pause.Reached

		purger := maintenancetest.StartInstance(t, f.source)
		purger.Submit(other, repostate.Operation{ValidatedAt: purger.Sync(other).Slot, CondemnLFSObjects: &repostate.CondemnLFSObjects{}})
		pause.Resume()
		restoration.Wait()

		assert.Equal(t, 1, maintenancetest.RequireIntact(t, f.source, other).LFSObjectCount)
	})
}

// Three contents make uploads meet the removal of the same object.
func TestSnapshotsThatOverlapLFSRemovalsRestoreWhole(t *testing.T) {
	requireRestorableSnapshots(t, func(f *fixture, ctx context.Context, random *lockedRandom) {
		name := randomNames[random.drawInt(len(randomNames))]
		switch state, choice := replayLog(f.t, f.source, name), random.drawInt(4); {
		case choice == 0 && state.Exists():
			content := fmt.Sprint(random.drawInt(3))
			if state.HasUsableLFSObject(fmt.Sprintf("%x", sha256.Sum256([]byte(content)))) { // An upload would register nothing.
				return
			}
			if operation, err := storeLFSObject(ctx, f.source, name, state, content); err == nil {
				_, _ = f.Open(name).Log.Submit(ctx, operation, nil)
			}
		case choice == 1 && state.Exists():
			_, _ = f.Purge(ctx, name, nil, maintenance.Observer{})
		default:
			f.applyRandomOperation(ctx, random)
		}
	})
}
