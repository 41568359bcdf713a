package receivepack

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestRefusalOfAStalledPushNamesItsCause(t *testing.T) {
	for expectedOutcome, cause := range map[string]error{
		"nothing was changed":             commit.ErrUnorderedChange,
		"outcome of this push is unknown": errors.Join(repolog.ErrOutcomeUnknown, commit.ErrUnorderedChange),
	} {
		var output strings.Builder
		pushErr := fmt.Errorf("push: %w", cause)
		require.NoError(t, newReporter(&output, &request{}).writeOutcome(repostate.Verdict{}, pushErr))
		require.Contains(t, output.String(), "could undo a change")
		require.Contains(t, output.String(), expectedOutcome)
	}
}
