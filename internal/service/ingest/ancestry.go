package ingest

import (
	"context"
	"math"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

// visitsPerInput bounds the optional searches of one push, per commit and per update.
const visitsPerInput = 4

// maxOptionalSearchCount bounds the searches of the repository that proveFastForward runs for one push.
const maxOptionalSearchCount = 100

// ancestryProver decides whether updates are fast-forwards.
type ancestryProver struct {
	// parents describes the pushed commits.
	parents         map[object.ID][]object.ID
	getObjects      func() *odb.View
	remainingVisits int
	// optionalSearchCount counts toward maxOptionalSearchCount.
	optionalSearchCount int
	// reservation is that of the push.
	reservation *admission.Reservation
	// movedTags holds the updates that move an unprotected tag to a commit, which are searched together.
	movedTags []*repostate.RefUpdate
}

func newAncestryProver(parents map[object.ID][]object.ID, getObjects func() *odb.View, reservation *admission.Reservation, updateCount int) *ancestryProver {
	return &ancestryProver{parents: parents, getObjects: getObjects, reservation: reservation, remainingVisits: visitsPerInput * (len(parents) + updateCount)}
}

// searchPush looks for a path from newID to oldID through the pushed commits
// only. It reads nothing, and proves the usual fast-forward.
func (p *ancestryProver) searchPush(oldID, newID object.ID) repostate.Ancestry {
	if isFound, _ := p.walkPushedCommits(oldID, newID, &p.remainingVisits); isFound {
		return repostate.FastForward
	}
	return repostate.AncestryUnknown
}

// proveFastForward is searchPush, followed by an optional searchHistory. It returns FastForward or AncestryUnknown.
func (p *ancestryProver) proveFastForward(ctx context.Context, oldID, newID object.ID) (repostate.Ancestry, error) {
	if ancestry := p.searchPush(oldID, newID); ancestry == repostate.FastForward || p.optionalSearchCount == maxOptionalSearchCount {
		return ancestry, nil
	}
	p.optionalSearchCount++
	if ancestry, err := p.searchHistory(ctx, oldID, newID); err == nil && ancestry == repostate.FastForward {
		return ancestry, nil
	}
	return repostate.AncestryUnknown, ctx.Err() // The push is valid without the proof.
}

// searchHistory continues into the repository, and so never returns AncestryUnknown.
func (p *ancestryProver) searchHistory(ctx context.Context, oldID, newID object.ID) (repostate.Ancestry, error) {
	isFound, boundary := p.walkPushedCommits(oldID, newID, new(math.MaxInt))
	if isFound {
		return repostate.FastForward, nil
	}
	infos, err := p.getObjects().Lookup(ctx, []object.ID{oldID})
	if err != nil || infos[0].Type != object.TypeCommit {
		return repostate.Forced, err
	}
	reserve := func(byteCount int64) error { return p.reserveMemory(ctx, byteCount) }
	isFound, err = revwalk.RunWithinBudget(ctx, reserve, func(ctx context.Context) (bool, error) {
		return revwalk.NewWalker(p.getObjects()).IsAncestor(ctx, oldID, boundary...)
	})
	if isFound {
		return repostate.FastForward, nil
	}
	return repostate.Forced, err
}

func (p *ancestryProver) reserveMemory(ctx context.Context, byteCount int64) error {
	if p.reservation.TryGrow(byteCount) {
		return nil
	}
	return p.reservation.Reserve(admission.Demote(ctx), byteCount, admission.None)
}

// walkPushedCommits searches breadth first from newID for oldID, while
// remainingVisits lasts. boundary holds the commits at which it left the push.
func (p *ancestryProver) walkPushedCommits(oldID, newID object.ID, remainingVisits *int) (isFound bool, boundary []object.ID) {
	isSeen := map[object.ID]bool{newID: true}
	for queue := []object.ID{newID}; len(queue) > 0 && *remainingVisits > 0; queue = queue[1:] {
		*remainingVisits--
		parents, isPushed := p.parents[queue[0]]
		if !isPushed {
			boundary = append(boundary, queue[0])
		}
		for _, parent := range parents {
			if parent == oldID {
				return true, nil
			}
			if !isSeen[parent] {
				isSeen[parent], queue = true, append(queue, parent)
			}
		}
	}
	return false, boundary
}
