package receivepack

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestRefusalOfAStalledPushNamesItsCause(t *testing.T) {
	for requestID, expectedOutcome := range []string{"nothing was changed", "outcome of this push is unknown"} {
		var output strings.Builder
		pushErr := fmt.Errorf("push: %w", repolog.MarkUnknownIfKeyed(repolog.ErrUnorderedChange, repostate.RequestID(requestID)))
		require.NoError(t, newReporter(&output, &request{}).writeOutcome(repostate.Verdict{}, pushErr))
		require.Contains(t, output.String(), "could undo a change")
		require.Contains(t, output.String(), expectedOutcome)
	}
}
