package uploadpack

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

// A fetch of a few old branches finds its commits in the routing index: see journal/routing-index.md.

const (
	// maxRoutedHaveCount is the number of haves above which a walk from the wants costs less than a search of every run for each.
	maxRoutedHaveCount = 4
	// maxOldCommitCount and maxOldPackCount bound that walk, and so what a client may receive again.
	maxOldCommitCount, maxOldPackCount = 64, 16
)

// locateOldCommits searches the routing index first if wants may be a few old branches. That costs
// a recent push that the upload index lacks a round trip, and saves an old one the table of every newer pack.
func (f *fetch) locateOldCommits(ctx context.Context, wants []object.ID) error {
	packs := f.objects.GetReader().Packs
	if !packs.HasCoveredPacks() || !packs.PrefersRecentPacks() || !f.repo.MayBeOldBranches(f.state, wants) {
		return nil
	}
	var haves []object.ID
	if len(f.request.firstHaves) <= maxRoutedHaveCount {
		haves = f.request.firstHaves
	}
	isFound, err := f.objects.LocateOldCommits(ctx, wants, haves)
	f.hasOldWants = err == nil && !slices.Contains(isFound, false)
	return err
}

// selectOldBases returns the haves on which the wants build, if those are old branches of a few commits without a merge.
// Otherwise it returns haves. Git lists its commits newest first, so it has no later commit of such a branch.
func (f *fetch) selectOldBases(ctx context.Context, haves []object.ID) (bases []object.ID, _ error) {
	if f.hasOldWants && len(haves) <= maxRoutedHaveCount {
		f.expectOldCommits()
		return haves, nil
	}
	if !f.hasOldWants || len(f.query.Haves) > 0 || len(f.query.Wants.Commits) != len(f.request.wants) ||
		f.request.waitsForDone || f.request.limitsHistory() || len(f.request.shallow) > 0 {
		return haves, nil
	}
	isHave := make(map[object.ID]bool, len(haves))
	for _, have := range haves {
		isHave[have] = true
	}
	for _, want := range f.query.Wants.Commits {
		base, err := f.findOldBase(ctx, want, isHave)
		if err != nil || base.IsZero() {
			return haves, err
		}
		bases = append(bases, base)
	}
	f.expectOldCommits()
	return object.SortIDs(bases), nil
}

func (s *source) expectOldCommits() {
	s.expectsOldCommits = true
	s.objects.GetReader().Locator.ExpectOldCommits()
}

// findOldBase follows the only parents of id through covered packs, and returns the first have. It returns the zero ID if it finds none.
func (f *fetch) findOldBase(ctx context.Context, id object.ID, isHave map[object.ID]bool) (object.ID, error) {
	for commitCount, packCount := 0, 0; packCount < maxOldPackCount && commitCount < maxOldCommitCount; packCount++ {
		if isHave[id] {
			_, err := f.objects.LocateOldCommits(ctx, nil, []object.ID{id})
			return id, err
		}
		if isFound, err := f.objects.LocateOldCommits(ctx, []object.ID{id}, nil); err != nil || !isFound[0] {
			return object.ID{}, err
		}
		f.objects.GetReader().Locator.ExpectAncestors(id)
		chain, err := f.objects.ReadCommitsOfOnePack(ctx, id, maxOldCommitCount-commitCount)
		if err != nil {
			return object.ID{}, err
		}
		for _, commit := range chain {
			if len(commit.Parents) != 1 {
				return object.ID{}, nil
			}
			if id, commitCount = commit.Parents[0], commitCount+1; isHave[id] {
				break
			}
		}
	}
	return object.ID{}, nil
}
