package packgen

import "github.com/veltrane/packlog/internal/repository/odb/packlist"

const (
	// maxDeltaDepth bounds the delta chains of a plan. Git writes at most 4,095 links, and go-git refuses more. The
	// margin covers the short chains that extendRunByBatch does not record, and the plans of planRemainder.
	maxDeltaDepth = 1000
	depthsPerPage = 64
)

// depthTable holds the delta depth of each planned object. An absent object has depth 0.
type depthTable map[packlist.Location]*[depthsPerPage]uint16

func (t depthTable) getDepth(at packlist.Location) uint16 {
	if page := t[at/depthsPerPage]; page != nil {
		return page[at%depthsPerPage]
	}
	return 0
}

// tryAddDelta records that the object at a location may be a delta against base, unless that exceeds maxDeltaDepth.
func (t depthTable) tryAddDelta(at, base packlist.Location) bool {
	depth := t.getDepth(base) + 1
	if depth > maxDeltaDepth {
		return false
	}
	page := t[at/depthsPerPage]
	if page == nil {
		page = new([depthsPerPage]uint16)
		t[at/depthsPerPage] = page
	}
	page[at%depthsPerPage] = max(page[at%depthsPerPage], depth)
	return true
}
