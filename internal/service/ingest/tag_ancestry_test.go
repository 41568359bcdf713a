package ingest_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

func TestEveryTagOfALargePushIsForcedUnlessItIsAFastForward(t *testing.T) {
	const commitCount, storedCount, tagCount = 40, 20, 300
	random := rand.New(rand.NewPCG(1, 2))
	snapshots, ancestors := [][]testObject{newSnapshot("root")}, []map[int]bool{{0: true}}
	for index := 1; index < commitCount; index++ {
		var parents []testObject
		ancestors = append(ancestors, map[int]bool{index: true})
		for _, parent := range slices.Compact([]int{random.IntN(index), random.IntN(index)}) {
			parents = append(parents, snapshots[parent][0])
			maps.Copy(ancestors[index], ancestors[parent])
		}
		snapshots = append(snapshots, newSnapshot(fmt.Sprint(index), parents...))
	}
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		creation := newRequest(t, mainBranch, object.ID{}, snapshots[0][0].id, slices.Concat(snapshots[:storedCount]...)...)
		move := newRequest(t, topicBranch, object.ID{}, snapshots[0][0].id, slices.Concat(snapshots[storedCount:]...)...)
		expected := map[string]repostate.Ancestry{}
		for index := range tagCount {
			name, oldIndex, newIndex := fmt.Sprint("refs/tags/", index), random.IntN(storedCount), random.IntN(commitCount)
			creation.Updates = append(creation.Updates, repostate.RefUpdate{Name: name, New: snapshots[oldIndex][0].id})
			move.Updates = append(move.Updates, repostate.RefUpdate{Name: name, Old: snapshots[oldIndex][0].id, New: snapshots[newIndex][0].id})
			if !ancestors[newIndex][oldIndex] {
				expected[name] = repostate.Forced
			}
		}
		server := startInstance(t, store, ingest.Options{})
		require.Zero(t, server.push(creation).Verdict)
		result := server.push(move)
		require.Zero(t, result.Verdict)
		data, err := store.Get(t.Context(), keys.GetSlotKey(server.repo.Name, result.Slot), objstore.Range{})
		require.NoError(t, err)
		record, err := repostate.DecodeRecord(data, result.Slot)
		require.NoError(t, err)
		updates := record.Decisions[0].Operation.Push.Updates
		require.Len(t, updates, tagCount+1)
		for _, update := range updates {
			require.Equal(t, expected[update.Name], update.Ancestry, update.Name)
		}
	})
}
