package repair_test

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestRepairRebuildsEachStepOfAnLFSRemoval(t *testing.T) {
	for _, lostSlots := range [][]uint64{{2}, {3}, {4}, {5}, {3, 4}, {2, 3, 4, 5}} {
		runOnFixture(t, fmt.Sprint(lostSlots), func(t *testing.T, f *fixture) {
			f.pushCommits(1)
			removed := f.Sync(project).NewLFSObject(project, fmt.Sprintf("%x", sha256.Sum256([]byte("data"))), 4)
			require.NoError(t, f.store.Put(t.Context(), removed.GetStoreKey(), objstore.NewBody([]byte("data"))))
			f.Submit(project, repostate.Operation{AddLFSObjects: &repostate.AddLFSObjects{Objects: []repostate.LFSObject{removed}}})
			f.Submit(project, repostate.Operation{CondemnLFSObjects: &repostate.CondemnLFSObjects{OIDs: []string{removed.OID}}})
			f.Submit(project, repostate.Operation{RetireLFSObjects: &repostate.RetireLFSObjects{OIDs: []string{removed.OID}}})
			f.Submit(project, repostate.Operation{ReleaseLFSKeys: &repostate.ReleaseLFSKeys{Keys: []string{removed.GetStoreKey()}}})
			require.NoError(t, f.store.Delete(t.Context(), removed.GetStoreKey()))
			f.pushCommits(1)
			f.loseSlots(lostSlots...)

			state := f.requireRepaired(len(lostSlots))

			assert.Zero(t, state.LFSObjects.Len())
			assert.EqualValues(t, 4, state.LFSFloor)
		})
	}
}
