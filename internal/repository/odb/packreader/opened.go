package packreader

import (
	"sync/atomic"

	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

const ordinalsPerPage = 128

// openedPacks maps ordinals to packs. A request opens few of the 100,000 that a list may have, so it allocates pages on demand.
type openedPacks []atomic.Pointer[openedPage]

type openedPage [ordinalsPerPage]atomic.Pointer[storedpack.Pack]

func newOpenedPacks(packCount int) openedPacks { return make(openedPacks, packCount/ordinalsPerPage+1) }

// getPack returns nil unless the pack at ordinal is open. ordinal may be the pack count.
func (o openedPacks) getPack(ordinal int) *storedpack.Pack {
	if page := o[ordinal/ordinalsPerPage].Load(); page != nil {
		return page[ordinal%ordinalsPerPage].Load()
	}
	return nil
}

// addPack returns stored, or the pack that another goroutine has added at ordinal.
func (o openedPacks) addPack(ordinal int, stored *storedpack.Pack) *storedpack.Pack {
	page := &o[ordinal/ordinalsPerPage]
	if page.Load() == nil {
		page.CompareAndSwap(nil, new(openedPage))
	}
	page.Load()[ordinal%ordinalsPerPage].CompareAndSwap(nil, stored)
	return o.getPack(ordinal)
}

// ListOpenedUploads returns the ascending ordinals of the indexed uploads that have been opened.
func (x *Index) ListOpenedUploads() (ordinals []int) {
	for pageIndex := range x.opened {
		page := x.opened[pageIndex].Load()
		for index := 0; page != nil && index < len(page); index++ {
			if ordinal := pageIndex*ordinalsPerPage + index; page[index].Load() != nil && x.Packs.IsIndexedUpload(ordinal) {
				ordinals = append(ordinals, ordinal)
			}
		}
	}
	return ordinals
}
