package uploadpack

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestOnlyClonesOfALargeHistoryAreBulkBeforePlanning(t *testing.T) {
	repo := &repository.Repository{Log: &repolog.Log{}}
	for name, test := range map[string]struct {
		packSize        int64
		depth           int
		haves           []object.ID
		isMerge, isBulk bool
	}{
		"large history":     {packSize: minLargePackSize, isBulk: true},
		"small history":     {packSize: minLargePackSize - 1},
		"large merged pack": {packSize: minLargePackSize, isMerge: true},
		"depth 1":           {packSize: minLargePackSize, depth: 1},
		"incremental fetch": {packSize: minLargePackSize, haves: make([]object.ID, 1)},
	} {
		summary := storedpack.Summary{Graph: &storedpack.GraphSummary{IsMerge: test.isMerge}}
		state := &repostate.State{}
		state.Packs = []*repostate.Pack{{Size: test.packSize, Summary: summary.Encode()}}
		tested := &fetch{source: &source{repo: repo, state: state}, request: &fetchRequest{}}
		tested.request.limit.Depth, tested.query.Haves = test.depth, test.haves
		assert.Equal(t, test.isBulk, tested.markBulkIfClone(t.Context()) != t.Context(), name)
	}
}
