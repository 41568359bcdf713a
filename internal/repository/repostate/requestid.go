package repostate

import "cmp"

const (
	// Ref.RequestIDs holds up to maxRefRequestCount IDs of refRequestIDSize bytes, newest first.
	refRequestIDSize   = 4
	maxRefRequestCount = 16
	// anonymousMarker precedes them if the last update of the ref had no ID.
	anonymousMarker = "\x00"
)

// joinRequestIDs returns the RequestIDs of a ref after the updates of older and then those of newer. It is associative.
func joinRequestIDs(newer, older string) string {
	if older == "" {
		return newer
	}
	joined := cmp.Or(newer, anonymousMarker) + older[len(older)%refRequestIDSize:]
	return joined[:min(len(joined), len(joined)%refRequestIDSize+maxRefRequestCount*refRequestIDSize)]
}
