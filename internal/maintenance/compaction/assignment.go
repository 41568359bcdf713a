package compaction

import (
	"sync"
	"weak"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// noOwner stands for the writer of the slot in an assignment.
const noOwner = ""

// assignment maps the key of a pack to the groups that its slot completed and that its submitter merges.
type assignment map[string][]mergeGroup

// assignmentCache holds the assignment of one state. Computing it takes time in proportion to the
// live packs and the slot's size, and every push of that slot needs it before it answers its client.
type assignmentCache struct {
	mutex         sync.Mutex
	state         weak.Pointer[repostate.State]
	getAssignment func() assignment
}

// getAssignment returns the assignment of record, which led to state.
func (c *Compactor) getAssignment(record *repostate.SlotRecord, state *repostate.State) assignment {
	cache := &c.lastAssignment
	cache.mutex.Lock()
	if cache.state.Value() != state {
		cache.state = weak.Make(state)
		cache.getAssignment = sync.OnceValue(func() assignment { return assignGroups(c.planCompaction(state).groups, record, state) })
	}
	getAssignment := cache.getAssignment
	cache.mutex.Unlock()
	return getAssignment()
}

func assignGroups(groups []mergeGroup, record *repostate.SlotRecord, state *repostate.State) assignment {
	assigned, substituteKeys := assignment{}, findSubstituteOwners(record)
	for _, group := range groups {
		if owner := group.findOwnerPack(state); owner != nil {
			ownerKey, isDeclined := substituteKeys[owner.Key]
			if !isDeclined {
				ownerKey = owner.Key
			}
			assigned[ownerKey] = append(assigned[ownerKey], group)
		}
	}
	return assigned
}
