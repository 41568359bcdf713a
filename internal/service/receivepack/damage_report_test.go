package receivepack

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestFailureForDamagedDataNamesTheRemedyButNoKey(t *testing.T) {
	var output strings.Builder
	pushErr := fmt.Errorf("read log/acme/app: %w", repostate.ErrDamaged)
	require.NoError(t, newReporter(&output, &request{}).writeOutcome(repostate.Verdict{}, pushErr))
	require.Contains(t, output.String(), "packlog verify")
	require.NotContains(t, output.String(), "log/acme/app")
}
