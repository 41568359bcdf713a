package remotesync

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/revwalk"
	"github.com/veltrane/packlog/internal/transport/gitremote"
)

const (
	// A round of the negotiation offers samplesPerTip commits of each tip, from a history that is samplesPerTip times as long as in the round before.
	samplesPerTip         = 32
	maxNegotiationDepth   = samplesPerTip * samplesPerTip * samplesPerTip
	maxNegotiatedTipCount = 16
)

// history reads the objects of one state. It holds memory only during a call, and none while it waits for the remote.
type history struct {
	repo  *repository.Repository
	state *repostate.State
}

// runWalk calls walk within the memory budget, and again if that needs more memory or other packs.
func (h history) runWalk(ctx context.Context, walk func(context.Context, *odb.View, *revwalk.Walker) error) error {
	var memory admission.Reservation
	defer memory.Release()
	reserve := func(byteCount int64) error {
		return memory.Reserve(ctx, admission.ClampMemory(ctx, h.repo.EstimateReadMemory()+byteCount), admission.None)
	}
	if err := reserve(0); err != nil {
		return err
	}
	_, err := revwalk.RunWithinBudget(ctx, reserve, func(ctx context.Context) (struct{}, error) {
		objects := h.repo.OpenObjects(h.state)
		return struct{}{}, objects.Retry(ctx, func() error { return walk(ctx, objects, revwalk.NewWalker(objects)) })
	})
	return err
}

// lookUpTypes returns the type of each of ids that the repository has, and will keep.
func (h history) lookUpTypes(ctx context.Context, ids []object.ID) (map[object.ID]object.Type, error) {
	ids, types := object.SortIDs(slices.DeleteFunc(slices.Clone(ids), object.ID.IsZero)), map[object.ID]object.Type{}
	if len(ids) == 0 || len(h.state.Packs) == 0 {
		return types, nil
	}
	return types, h.runWalk(ctx, func(ctx context.Context, objects *odb.View, _ *revwalk.Walker) error {
		infos, err := objects.Lookup(ctx, ids)
		for index, info := range infos {
			if !info.IsAbsent() && !info.Condemned {
				types[ids[index]] = info.Type
			}
		}
		return err
	})
}

// listAdvertisedIDs returns the objects that advertisement names.
func listAdvertisedIDs(advertisement *gitremote.Advertisement) []object.ID {
	ids := slices.Clone(advertisement.OtherIDs)
	for _, ref := range advertisement.Refs {
		if ids = append(ids, ref.ID); !ref.Peeled.IsZero() {
			ids = append(ids, ref.Peeled)
		}
	}
	return ids
}

// findCommonCommits asks the remote for its newest ancestors of the first commits among tips. advertisement is that of gitremote.UploadPack.
func (h history) findCommonCommits(ctx context.Context, remote *gitremote.Remote, advertisement *gitremote.Advertisement, tips []object.ID) (common []object.ID, _ error) {
	tips = tips[:min(len(tips), maxNegotiatedTipCount)]
	types, err := h.lookUpTypes(ctx, tips)
	if err != nil {
		return nil, err
	}
	tips = object.SortIDs(slices.DeleteFunc(slices.Clone(tips), func(tip object.ID) bool { return types[tip] != object.TypeCommit }))
	for depth := samplesPerTip; len(tips) > 0 && depth <= maxNegotiationDepth; depth *= samplesPerTip {
		samples, isExhausted, err := h.sampleHistories(ctx, tips, depth)
		if err != nil {
			return nil, err
		}
		found, err := remote.SelectCommonCommits(ctx, advertisement, slices.Concat(samples...))
		if err != nil {
			return nil, err
		}
		common = append(common, found...)
		var remaining []object.ID
		for index, tip := range tips {
			if shared, _ := object.SplitSortedIDs(object.SortIDs(samples[index]), found); len(shared) == 0 && !isExhausted[index] {
				remaining = append(remaining, tip)
			}
		}
		tips = remaining
	}
	return common, nil
}

// sampleHistories returns, for each of tips, evenly spaced commits among the newest depth of its history, and whether that has no more.
func (h history) sampleHistories(ctx context.Context, tips []object.ID, depth int) (samples [][]object.ID, isExhausted []bool, _ error) {
	err := h.runWalk(ctx, func(ctx context.Context, _ *odb.View, walker *revwalk.Walker) error {
		samples, isExhausted = make([][]object.ID, len(tips)), make([]bool, len(tips))
		for index, tip := range tips {
			commits, _, err := walker.ListHistory(ctx, revwalk.HistoryPosition{Tip: tip}, depth)
			if err != nil {
				return err
			}
			for group := range slices.Chunk(commits, (len(commits)+samplesPerTip-1)/samplesPerTip) {
				samples[index] = append(samples[index], group[len(group)-1])
			}
			isExhausted[index] = len(commits) < depth
		}
		return nil
	})
	return samples, isExhausted, err
}

// rejectNonFastForwards decides those of updates that require a fast-forward and are none. types is a result of lookUpTypes, and has each new value.
func (h history) rejectNonFastForwards(ctx context.Context, updates plan, types map[object.ID]object.Type) error {
	if updates = slices.DeleteFunc(slices.Clone(updates), func(current *update) bool { return !current.requiresFastForward() }); len(updates) == 0 {
		return nil
	}
	return h.runWalk(ctx, func(ctx context.Context, _ *odb.View, walker *revwalk.Walker) (err error) {
		for _, current := range updates {
			isFastForward := types[current.oldID] == object.TypeCommit && types[current.target.ID] == object.TypeCommit
			if isFastForward {
				if isFastForward, err = walker.IsAncestor(ctx, current.oldID, current.target.ID); err != nil {
					return err
				}
			}
			if !isFastForward {
				current.setNonFastForward()
			}
		}
		return nil
	})
}
