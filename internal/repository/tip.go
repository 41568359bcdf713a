package repository

import (
	"slices"
	"sync/atomic"

	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/readahead"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/tiphint"
)

// maxHintedBaseBytes is the largest base layer of which a hint holds most files.
const maxHintedBaseBytes = 32 << 20

// TipLoader selects the blocks of a repository's tip hint, and reads the hint once, while the repository is cold.
type TipLoader struct {
	name    reponame.Name
	log     *repolog.Log
	objects *odb.Cache
	// load is nil until the read starts.
	load atomic.Pointer[tipLoad]
	// isPrefetched is set once prefetchTip has started its reads.
	isPrefetched atomic.Bool
}

// FindTipBlocks returns what the hint of kind should hold for state, or nil if there should be none.
func (l *TipLoader) FindTipBlocks(state *repostate.State, kind keys.HintKind) []*odb.TipBlocks {
	packs := listHintedPacks(state, kind)
	if len(state.ListUsableLayerPacks()) > 0 && sumPackSizes(state.HeadHistory.Layers[0].Packs) > maxHintedBaseBytes {
		// A push needs a round for its entries anyway, in which it also reads the small packs.
		return l.objects.OpenTipBlocks(slices.DeleteFunc(slices.Clone(packs), func(pack *repostate.Pack) bool { return pack.Size <= readahead.MaxSmallLayerBytes }), 0)
	}
	return l.objects.OpenTipBlocks(packs, sumPackSizes(state.Packs))
}

func sumPackSizes(packs []*repostate.Pack) (size int64) {
	for _, pack := range packs {
		size += pack.Size
	}
	return size
}

// listHintedPacks returns the packs of the lowest layer, of the later layers or of the uploads above those, with the newest first.
// Until the default branch has moved enough for layers, the base is the output of the last repack or the first push.
func listHintedPacks(state *repostate.State, kind keys.HintKind) []*repostate.Pack {
	switch packs := state.ListUsableLayerPacks(); {
	case len(packs) == 0 && kind != keys.TipHint:
		return nil
	case kind == keys.UploadsHint:
		return state.ListHeadUploads()
	case kind == keys.LayersHint:
		return packs[:len(packs)-len(state.HeadHistory.Layers[0].Packs)]
	case len(packs) > 0:
		return state.HeadHistory.Layers[0].Packs
	}
	for index, pack := range state.Packs {
		if (index == 0 && pack.Slot == state.CreatedSlot || odb.IsOptimized(pack)) && !pack.Condemned && !pack.IsCohort() && !state.IsInherited(pack) {
			return []*repostate.Pack{pack}
		}
	}
	return nil
}

// IsTipHintUsable reports whether the repository still has all objects of the hint with header.
func (l *TipLoader) IsTipHintUsable(state *repostate.State, header tiphint.Header) bool {
	return header.Repository == l.name && header.Slot >= state.ValidationFloor
}

// ListTipPackKeys returns the keys of the packs of FindTipBlocks.
func (l *TipLoader) ListTipPackKeys(state *repostate.State, kind keys.HintKind) (packKeys []string) {
	for _, tip := range l.FindTipBlocks(state, kind) {
		packKeys = append(packKeys, tip.GetPackKey())
	}
	return packKeys
}
