package browse_test

import (
	"fmt"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/service/browse"
)

func TestPatchYieldsBetweenItsFilesWhileTheCPUIsSaturated(t *testing.T) {
	const name, fileCount = "acme/app", 200
	var patch strings.Builder
	for index := range fileCount {
		fmt.Fprintf(&patch, "diff --git a/%d b/%[1]d\nnew file mode 100644\n", index)
	}
	synctest.Test(t, func(t *testing.T) {
		instance := maintenancetest.StartInstance(t, objstore.NewMemory())
		instance.Push(name, "main", maintenancetest.Commit{}, maintenancetest.NewCommit("base"))
		repo, state := instance.Open(name), instance.Sync(name)
		var pollCount atomic.Int32
		budget := admission.NewBudget(admission.BudgetOptions{IsCPUSaturated: func() bool { return pollCount.Add(1)%2 == 1 }})
		var requests sync.WaitGroup
		for range runtime.GOMAXPROCS(0) { // Work on a small share of the cores does not wait.
			requests.Go(func() {
				ctx := slowContext{budget.NewContext(t.Context(), name, admission.Low), 2 * time.Millisecond}
				changes, err := browse.NewReader(repo.Log, state, repo.OpenObjects(state)).ApplyPatch(ctx, object.ID{}, patch.String())
				assert.NoError(t, err)
				assert.Len(t, changes, fileCount)
			})
		}
		requests.Wait()
		assert.GreaterOrEqual(t, int(pollCount.Load()), fileCount)
	})
}
