package compaction

import (
	"hash/crc32"
	"slices"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// findSubstituteOwners maps each pack that a slow instance submitted in record to the key of another
// pack of record. Without one, it maps it to noOwner, and its merge falls to the writer of record.
func findSubstituteOwners(record *repostate.SlotRecord) map[string]string {
	var candidateKeys []string
	substituteKeys := make(map[string]string)
	for _, decision := range record.Decisions {
		switch operation := decision.Operation; {
		case !decision.Verdict.IsAccepted() || operation == nil || operation.Pack == nil:
		case operation.IsFromSlowInstance:
			substituteKeys[operation.Pack.Key] = noOwner
		default:
			candidateKeys = append(candidateKeys, operation.Pack.Key)
		}
	}
	if len(candidateKeys) > 0 {
		for key := range substituteKeys {
			substituteKeys[key] = candidateKeys[crc32.ChecksumIEEE([]byte(key))%uint32(len(candidateKeys))]
		}
	}
	return substituteKeys
}

// AdoptDeclinedMerges takes a slot that this instance wrote, and the state after it. It starts the merges that have no owner.
func (c *Compactor) AdoptDeclinedMerges(name reponame.Name, record *repostate.SlotRecord, state *repostate.State) {
	isSlow := func(decision repostate.Decision) bool {
		return decision.Operation != nil && decision.Operation.IsFromSlowInstance
	}
	if !slices.ContainsFunc(record.Decisions, isSlow) {
		return
	}
	for _, group := range c.getAssignment(record, state)[noOwner] {
		c.scheduleMerge(name, group)
	}
}

// leavesJobsToOthers reports whether the watcher of a slow instance should claim no job. The writer of the last slot always has a
// watcher, so that one does not decline: all instances that serve the repository may be slow, as in a distant region.
func leavesJobsToOthers(repo *repository.Repository) bool {
	return repo.Log.Runtime.Speed.IsSlow() && !repo.Log.Writer.IsOwnSlot(repo.Log.NewCursor().State.Stamp)
}
