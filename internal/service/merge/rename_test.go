package merge_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestMergeDuringARenameReportsTheRename(t *testing.T) {
	t.Parallel()
	interruptMergeAtEveryStep(t, func(other *maintenancetest.Instance) {
		_, err := other.Node.Admin.Rename(context.Background(), "admin", testRepository, "acme/renamed")
		assert.NoError(t, err)
	}, repostate.Renamed)
}
