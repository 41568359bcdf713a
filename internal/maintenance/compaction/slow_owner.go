package compaction

import (
	"hash/crc32"
	"slices"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// replaceSlowOwner returns the key of owner, unless a slow instance submitted that pack in record. It then returns the
// key of another pack of record. Without one, it returns "", and the merge falls to the writer of record.
func replaceSlowOwner(owner *repostate.Pack, record *repostate.SlotRecord) (ownerKey string) {
	var candidateKeys []string
	isDeclined := false
	for _, decision := range record.Decisions {
		switch operation := decision.Operation; {
		case !decision.Verdict.IsAccepted() || operation == nil || operation.Pack == nil:
		case !operation.IsFromSlowInstance:
			candidateKeys = append(candidateKeys, operation.Pack.Key)
		case operation.Pack.Key == owner.Key:
			isDeclined = true
		}
	}
	switch {
	case !isDeclined:
		return owner.Key
	case len(candidateKeys) == 0:
		return ""
	}
	return candidateKeys[crc32.ChecksumIEEE([]byte(owner.Key))%uint32(len(candidateKeys))]
}

// AdoptDeclinedMerges takes a slot that this instance wrote, and the state after it. It starts the merges for which replaceSlowOwner finds no owner.
func (c *Compactor) AdoptDeclinedMerges(name reponame.Name, record *repostate.SlotRecord, state *repostate.State) {
	isSlow := func(decision repostate.Decision) bool {
		return decision.Operation != nil && decision.Operation.IsFromSlowInstance
	}
	if !slices.ContainsFunc(record.Decisions, isSlow) {
		return
	}
	for _, group := range c.planCompaction(state).groups {
		if owner := group.findOwnerPack(state); owner != nil && replaceSlowOwner(owner, record) == "" {
			c.scheduleMerge(name, group)
		}
	}
}

// leavesJobsToOthers reports whether the watcher of a slow instance should claim no job. The writer of the last slot always has a
// watcher, so that one does not decline: all instances that serve the repository may be slow, as in a distant region.
func leavesJobsToOthers(repo *repository.Repository) bool {
	return repo.Log.Runtime.Speed.IsSlow() && !repo.Log.Writer.IsOwnSlot(repo.Log.NewCursor().State.Stamp)
}
