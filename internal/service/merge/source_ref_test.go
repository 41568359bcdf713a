package merge_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestAmbiguousSourceIsComparedWithTheRefThatItResolvesTo(t *testing.T) {
	newStore := exportWithdrawalHistory(t)
	for revision, refNames := range map[string][2]string{"ci/v1": {"refs/tags/ci/v1", "refs/ci/v1"}, "refs/ci/v1": {"refs/heads/refs/ci/v1", "refs/tags/refs/ci/v1"}} {
		synctest.Test(t, func(t *testing.T) {
			instance := maintenancetest.StartInstance(t, newStore(t))
			updateRef(t, instance, repostate.RefUpdate{Name: refNames[0], New: readBranch(t, instance, "0").ID})
			updateRef(t, instance, repostate.RefUpdate{Name: refNames[1], New: readBranch(t, instance, "1").ID})
			assert.Equal(t, repostate.Merged, requireResults(t, instance, newRequest(instance, repostate.BySquash, revision))[0].Status)
		})
	}
}
