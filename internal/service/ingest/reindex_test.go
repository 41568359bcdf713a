package ingest_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/repotest"
	"github.com/veltrane/packlog/internal/service/ingest"
)

func TestThinPackMayHoldItsOwnPrunedDeltaBase(t *testing.T) {
	root := newSnapshot("first")
	middle := newSnapshot("second", root[0])
	tip := newSnapshot("third", middle[0])
	for variant := range 8 {
		isRetired, isReversed, isOutdated := variant&1 != 0, variant&2 != 0, variant&4 != 0
		objects := []testObject{
			middle[0], middle[1].withDeltaBase(root[1]), middle[2].withDeltaBase(root[2]),
			tip[0], tip[1].withDeltaBase(middle[1]), tip[2].withDeltaBase(middle[2]),
		}
		if isReversed {
			slices.Reverse(objects)
		}
		t.Run(fmt.Sprintf("retired=%t reversed=%t outdated=%t", isRetired, isReversed, isOutdated), func(t *testing.T) {
			runWithStore(t, func(t *testing.T, store objstore.Store) {
				server, collector := startInstance(t, store, ingest.Options{}), startInstance(t, store, ingest.Options{})
				server.updateRef(mainBranch, zeroID, root[0].id, root...)
				prunedKeys := []string{server.updateRef(topicBranch, zeroID, tip[0].id, objects...).Pack.Key}
				server.updateRef(topicBranch, tip[0].id, zeroID)
				time.Sleep(time.Second)
				collector.submitOperation(repostate.Operation{Condemn: &repostate.Condemn{Inputs: prunedKeys}})
				retirement := repostate.Operation{Retire: &repostate.Retire{Inputs: prunedKeys}}
				if isRetired {
					collector.submitOperation(retirement)
				}
				if !isOutdated {
					server = collector
				}

				server.updateRef(topicBranch, zeroID, tip[0].id, objects...)

				if !isRetired {
					collector.submitOperation(retirement)
				}
				requireObjects(t, store, objects...)
			})
		})
	}
}

func TestLargeBaseIsReadFromThePacksInWhichItWasFound(t *testing.T) {
	t.Parallel()
	large, small := newBlob(strings.Repeat("0123456789\n", 400_000)), newBlob("small")
	edits := []testObject{newBlob(string(large.content) + "edit").withDeltaBase(large), newBlob("edit").withDeltaBase(small)}
	tree := newTree(edits...)
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		server := startInstance(t, store, ingest.Options{})
		oldKey := server.updateRef("refs/tags/small", zeroID, small.id, small).Pack.Key
		outdated := startInstance(t, store, ingest.Options{})
		state, err := outdated.repo.Log.ReadState(t.Context(), repolog.Fresh)
		require.NoError(t, err)
		outdated.repo.DiscardCachedPacks(state.Packs)
		server.updateRef("refs/tags/large", zeroID, large.id, large)
		repotest.CompactPacks(t, server.repo, zeroID)
		require.NoError(t, store.Delete(t.Context(), oldKey))

		outdated.updateRef("refs/tags/tree", zeroID, tree.id, append(edits, tree)...)

		requireObjects(t, store, edits...)
	})
}
