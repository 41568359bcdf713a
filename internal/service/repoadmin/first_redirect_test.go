package repoadmin_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/objstore"
)

// See journal/bugs/old-url-repeats-rename-search.md.
func TestFirstRedirectDoesNotSearchTheLogForEachRename(t *testing.T) {
	countRequests := func(renameCount int) (requestCount int) {
		runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
			sendRequests(t, other, renameSource)
			renameBackAndForth(t, other, renameCount/2)
			cold := startInstance(t, store)
			require.Equal(t, targetName, resolveName(t, cold, sourceName))
			requestCount = len(cold.Recorder.GetStats().Requests)
		})
		return requestCount
	}
	const addedRenameCount, maxRequestsPerRename = 18, 10
	var violation error
	if addedCount := countRequests(2+addedRenameCount) - countRequests(2); addedCount > addedRenameCount*maxRequestsPerRename {
		violation = fmt.Errorf("%d renames added %d store requests to the first redirect", addedRenameCount, addedCount)
	}
	knownbug.ExpectFailure(t, violation, `added \d+ store requests`)
}
