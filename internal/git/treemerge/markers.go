package treemerge

import (
	"strconv"

	"github.com/veltrane/packlog/internal/git/gitattributes"
	"github.com/veltrane/packlog/internal/git/linediff"
)

const (
	defaultMarkerLength  = 7
	markerLengthPerDepth = 2
)

// virtualBranchNames are git's names for the sides of a merge of merge bases.
var virtualBranchNames = [sideCount]string{"Temporary merge branch 1", "Temporary merge branch 2"}

// newMarkers returns git's conflict markers for a merge of merge bases. No result
// holds them, but their size affects the similarity of the file in the outer merge.
func (m *merger) newMarkers(entry *changedEntry, markerSize gitattributes.Value) linediff.Markers {
	// A length above 255 is ignored, because it would multiply the size of the file.
	length, err := strconv.ParseUint(markerSize.Text, 10, 8)
	if err != nil || length == 0 {
		length = defaultMarkerLength
	}
	if entry.isMergedAgain {
		length++
	}
	labels := virtualBranchNames
	for side, origin := range entry.origins {
		if origin != nil {
			labels[side] += ":" + origin.getPath()
		}
	}
	return linediff.NewMarkers(int(length)+markerLengthPerDepth*m.depth, labels)
}
