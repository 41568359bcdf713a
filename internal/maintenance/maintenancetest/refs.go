package maintenancetest

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ListIdleBranches returns branchCount full ref names.
func ListIdleBranches(branchCount int) (names []string) {
	for index := range branchCount {
		names = append(names, fmt.Sprintf("refs/heads/agent-%d/task-%d", index%500, index))
	}
	return names
}

// CreateRefs points refNames to commit, which the repository must have, in one push.
func (i *Instance) CreateRefs(name reponame.Name, commit Commit, refNames ...string) {
	push := &repostate.Push{Format: i.Sync(name).Format}
	for _, refName := range refNames {
		push.Updates = append(push.Updates, repostate.RefUpdate{Name: refName, New: commit.ID})
	}
	i.Submit(name, repostate.Operation{Actor: "tester", Push: push})
}

// StartForkingInstance is StartInstance for an instance that stores ref files, seals retained packs and drops inherited ones, however few.
func StartForkingInstance(t testing.TB, store objstore.Store) *Instance {
	maintenanceOptions := maintenance.Options{Forks: job.ForkPolicy{RetainedCohortSize: 1, MinDroppedBytes: 1}}
	return StartInstanceWithOptions(t, store, node.Options{Logs: repolog.Options{MinRefFileCount: 1}, Maintenance: maintenanceOptions})
}

// ListRefs returns all refs of the current state of a repository.
func (i *Instance) ListRefs(name reponame.Name) []repostate.Ref {
	refs, err := i.Open(name).Log.Refs.LoadAllRefs(i.t.Context(), i.Sync(name))
	require.NoError(i.t, err)
	return slices.Collect(refs.All())
}
