package maintenancetest

import (
	"fmt"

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
