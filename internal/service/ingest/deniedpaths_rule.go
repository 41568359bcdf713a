package ingest

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

// maxTrustedBranchCount bounds the protected branches with which one write is compared.
const maxTrustedBranchCount = 100

// pathCheck applies DeniedPaths, in the same way to pushed commits and to those that a merge creates:
//
//   - A new commit has the denied entries that git's merge of its parents gives. In a conflict it has those of either side.
//   - A ref keeps each denied entry, or receives one from a trusted branch that supersedes it.
//   - The history of a trusted branch gains no stored commit that breaks the first rule, since later writes would trust that.
//
// Its methods return a *deniedChangeError for a violation. See journal/token-limits.md.
type pathCheck struct {
	*deniedPathHistory
	repo  *repository.Repository
	state *repostate.State
	// validCommits holds the parents of each commit that has passed checkNewCommit.
	validCommits map[object.ID][]object.ID
	// getUncheckedParents returns those parents that have not. Its first call must follow the last of checkNewCommit.
	getUncheckedParents func() map[object.ID]bool
	// dependsOnSettings means that a ref was accepted which a later default branch, rewind or protection could reject.
	dependsOnSettings bool
	// trustedCommits holds the commits of the default branch whose history has allowed an update.
	trustedCommits []object.ID
	// usesProtectedBranches is that of repostate.TrustedBranches.
	usesProtectedBranches bool
}

func newPathCheck(
	differ *deniedPathDiffer, repo *repository.Repository, state *repostate.State, newCommits map[object.ID][]object.ID, openWalker func() *revwalk.Walker,
) *pathCheck {
	history := &deniedPathHistory{deniedPathDiffer: differ, newCommits: newCommits, openWalker: openWalker}
	check := &pathCheck{deniedPathHistory: history, repo: repo, state: state, validCommits: map[object.ID][]object.ID{}}
	check.getUncheckedParents = sync.OnceValue(check.collectUncheckedParents)
	return check
}

func (c *pathCheck) collectUncheckedParents() map[object.ID]bool {
	unchecked := map[object.ID]bool{}
	for _, parents := range c.validCommits {
		for _, parent := range parents {
			if _, isValid := c.validCommits[parent]; !isValid {
				unchecked[parent] = true
			}
		}
	}
	return unchecked
}

// mayAddUncheckedCommits is false for the usual update, which adds only validCommits to the history of oldID.
func (c *pathCheck) mayAddUncheckedCommits(oldID, newID object.ID) bool {
	_, isValid := c.validCommits[newID]
	unchecked := c.getUncheckedParents()
	return !isValid || len(unchecked) > 1 || len(unchecked) == 1 && !unchecked[oldID]
}

// checkNewCommit checks a key of newCommits.
func (c *pathCheck) checkNewCommit(ctx context.Context, commit object.ID) error {
	changes, err := c.listOwnChanges(ctx, commit, c.newCommits[commit])
	if err = cmp.Or(err, c.rejectChanges("", commit, changes)); err == nil {
		c.validCommits[commit] = c.newCommits[commit]
	}
	return err
}

// listOwnChanges returns the paths at which commit differs from a parent, other than by a change that it takes from another parent.
func (c *pathCheck) listOwnChanges(ctx context.Context, commit object.ID, parents []object.ID) (entryVersions, error) {
	if len(parents) <= 1 {
		return c.mergeVersions(ctx, commit, parents, 0)
	}
	ownChanges := entryVersions{}
	for _, parent := range parents {
		changes, err := c.listVersions(ctx, commit, parent)
		for index := 0; index < len(parents) && len(changes) > 0 && err == nil; index++ {
			if parents[index] != parent {
				err = c.removeSupersededVersions(ctx, changes, commit, []object.ID{parent}, parents[index:index+1], true)
			}
		}
		maps.Copy(ownChanges, changes)
		if err = cmp.Or(err, c.chargeVersions(ownChanges)); err != nil {
			return nil, err
		}
	}
	return ownChanges, nil
}

// removeSupersededVersions deletes from changes, which holds versions of ours, each path that commit has as in theirs, and
// that theirs has changed since the merge bases. Unless allowsConflict, ours must not have changed it too.
func (c *pathCheck) removeSupersededVersions(ctx context.Context, changes entryVersions, commit object.ID, ours, theirs []object.ID, allowsConflict bool) error {
	theirVersions, err := c.mergeVersions(ctx, commit, theirs, 0)
	isAsInTheirs := func(path string) bool { return !theirVersions[path].differs }
	if err = cmp.Or(err, c.chargeVersions(changes)); err != nil || !slices.ContainsFunc(slices.Collect(maps.Keys(changes)), isAsInTheirs) {
		return err
	}
	baseVersions, err := c.listBaseVersions(ctx, commit, ours, theirs, 0)
	maps.DeleteFunc(changes, func(path string, ourVersion entryVersion) bool {
		return isAsInTheirs(path) && baseVersions[path].differs && (allowsConflict || baseVersions[path] == ourVersion)
	})
	return err
}

// checkRefUpdate checks that the ref refName may move from the commit oldID, which may be zero, to the commit newID.
func (c *pathCheck) checkRefUpdate(ctx context.Context, refName string, oldID, newID object.ID) (err error) {
	var changes entryVersions
	if !oldID.IsZero() {
		if changes, err = c.listVersions(ctx, newID, oldID); err == nil {
			err = c.removeTrustedChanges(ctx, changes, refName, []object.ID{oldID}, newID)
		}
	}
	// Deleting an unprotected ref and creating it again would give the same result.
	if err == nil && (oldID.IsZero() || len(changes) > 0 && !c.isTrustedBranch(refName)) {
		oldChanges := changes
		changes, err = c.listUntrustedChangesOfNewRef(ctx, refName, newID)
		maps.DeleteFunc(changes, func(path string, _ entryVersion) bool { return !oldID.IsZero() && !oldChanges[path].differs })
	}
	if err = cmp.Or(err, c.rejectChanges(refName, newID, changes)); err != nil || !c.mayAddUncheckedCommits(oldID, newID) {
		return err
	}
	if c.dependsOnSettings = true; !c.isTrustedBranch(refName) {
		return nil
	}
	if refName != c.state.Head {
		c.trustedCommits = append(c.trustedCommits, c.state.GetHeadID())
	}
	return c.checkAddedHistory(ctx, refName, slices.DeleteFunc([]object.ID{oldID, c.state.GetHeadID()}, object.ID.IsZero), newID)
}

// listUntrustedChangesOfNewRef treats a new ref as an update from its merge bases with the default branch.
func (c *pathCheck) listUntrustedChangesOfNewRef(ctx context.Context, refName string, newID object.ID) (entryVersions, error) {
	var bases []object.ID
	var err error
	c.dependsOnSettings = true
	if headID := c.state.GetHeadID(); !headID.IsZero() {
		if bases, err = c.findMergeBases(ctx, []object.ID{headID}, []object.ID{newID}); err != nil {
			return nil, err
		}
		c.trustedCommits = append(c.trustedCommits, bases...)
	}
	changes, err := c.mergeVersions(ctx, newID, bases, 0)
	if err != nil {
		return nil, err
	}
	return changes, c.removeTrustedChanges(ctx, changes, refName, bases, newID)
}

// checkMergeSource checks the changes of denied paths that source has, and target lacks.
func (c *pathCheck) checkMergeSource(ctx context.Context, target repostate.Ref, source object.ID) error {
	changes, err := c.listVersions(ctx, source, target.ID)
	if err != nil || len(changes) == 0 {
		return err
	}
	baseVersions, err := c.listBaseVersions(ctx, source, []object.ID{target.ID}, []object.ID{source}, 0)
	if err != nil {
		return err
	}
	maps.DeleteFunc(changes, func(path string, _ entryVersion) bool { return !baseVersions[path].differs })
	if err := c.removeTrustedChanges(ctx, changes, target.Name, []object.ID{target.ID}, source); err != nil {
		return err
	}
	return c.rejectChanges(target.Name, source, changes)
}

// removeTrustedChanges deletes from changes, which holds versions of previous, the paths that the ref refName may take from newID.
// Those are as in a trusted branch, now or in the part of its history that newID has.
func (c *pathCheck) removeTrustedChanges(ctx context.Context, changes entryVersions, refName string, previous []object.ID, newID object.ID) error {
	if len(changes) == 0 {
		return nil
	}
	c.dependsOnSettings = true
	tips, err := c.listTrustedTips(ctx, refName)
	for index := 0; index < len(tips) && len(changes) > 0 && err == nil; index++ {
		var usedCommits []object.ID
		if usedCommits, err = c.removeChangesOfBranch(ctx, changes, refName, previous, newID, tips[index]); index == 0 {
			c.trustedCommits = append(c.trustedCommits, usedCommits...)
		} else if len(usedCommits) > 0 {
			c.usesProtectedBranches = true
		}
	}
	return err
}

// removeChangesOfBranch is removeTrustedChanges for the branch at tip. It returns the commits from which the ref takes a change.
// It tries the merge bases first, because fewer rewinds discard those.
func (c *pathCheck) removeChangesOfBranch(
	ctx context.Context, changes entryVersions, refName string, previous []object.ID, newID, tip object.ID,
) (usedCommits []object.ID, _ error) {
	removeVersions := func(commits []object.ID, allowsConflict bool) error {
		changeCount := len(changes)
		err := c.removeSupersededVersions(ctx, changes, newID, previous, commits, allowsConflict)
		if len(changes) < changeCount {
			usedCommits = append(usedCommits, commits...)
		}
		return err
	}
	bases, err := c.findMergeBases(ctx, []object.ID{tip}, []object.ID{newID})
	if err == nil {
		// An earlier version must not replace the own change of a protected branch, which may be the backport of a later one.
		err = removeVersions(bases, !c.isTrustedBranch(refName))
	}
	if err == nil && len(changes) > 0 {
		err = removeVersions([]object.ID{tip}, true)
	}
	return usedCommits, err
}

// checkAddedHistory checks the stored commits that newID reaches and trustedTips do not. They may make a change that one of trustedTips has too.
func (c *pathCheck) checkAddedHistory(ctx context.Context, refName string, trustedTips []object.ID, newID object.ID) error {
	boundary, err := c.listUncheckedBoundary(newID, trustedTips)
	if err != nil {
		return err
	}
	commits, err := c.listCommitsExcluding(ctx, boundary, trustedTips)
	if err != nil {
		return err
	}
	for _, commit := range commits {
		changes, err := c.listOwnChanges(ctx, commit.ID, commit.Parents)
		for index := 0; index < len(trustedTips) && len(changes) > 0 && err == nil; index++ {
			var tipVersions entryVersions
			tipVersions, err = c.listVersions(ctx, commit.ID, trustedTips[index])
			maps.DeleteFunc(changes, func(path string, _ entryVersion) bool { return !tipVersions[path].differs })
		}
		if err != nil {
			return err
		}
		if len(changes) == 0 {
			continue
		}
		if isTrusted, err := c.isAncestor(ctx, commit.ID, trustedTips); !isTrusted {
			return cmp.Or(err, c.rejectChanges(refName, commit.ID, changes))
		}
	}
	return nil
}

// listUncheckedBoundary returns the first commits in the history of tip that are neither in validCommits nor in trustedTips.
func (c *pathCheck) listUncheckedBoundary(tip object.ID, trustedTips []object.ID) ([]object.ID, error) {
	remainingVisits := math.MaxInt
	_, boundary := (&ancestryProver{parents: c.validCommits}).walkPushedCommits(object.ID{}, tip, &remainingVisits)
	boundary = slices.DeleteFunc(boundary, func(id object.ID) bool { return slices.Contains(trustedTips, id) })
	return boundary, c.chargeWork(int64(math.MaxInt-remainingVisits) * commitVisitCost)
}

// isTrustedBranch reports whether other refs may take changes from refName. Without a default branch, any branch may become that.
func (c *pathCheck) isTrustedBranch(refName string) bool {
	return strings.HasPrefix(refName, "refs/heads/") && (refName == c.state.Head || c.state.IsProtected(refName) || c.state.GetHeadID().IsZero())
}

// listTrustedTips returns no commit for the default branch, the default branch's for a protected ref, and
// for any other ref also those of the protected branches.
func (c *pathCheck) listTrustedTips(ctx context.Context, refName string) (tips []object.ID, _ error) {
	if refName == c.state.Head || c.state.GetHeadID().IsZero() {
		return nil, nil
	}
	if tips = []object.ID{c.state.GetHeadID()}; c.state.IsProtected(refName) {
		return tips, nil
	}
	err := c.repo.Log.ReadRefs(ctx, c.state, func(refs repostate.RefView) {
		tips = append(tips[:1], listProtectedTips(refs)...)
	})
	return tips, err
}

// listProtectedTips returns the commits of the first maxTrustedBranchCount protected branches, in the order of their patterns.
func listProtectedTips(refs repostate.RefView) (tips []object.ID) {
	isListed := map[string]bool{}
	for _, pattern := range refs.Protected {
		prefix, _, hasWildcard := strings.Cut(pattern, "*")
		names, branches := repostate.NewPrefixRange(prefix), repostate.NewPrefixRange("refs/heads/")
		if !hasWildcard {
			names.End = prefix + "\x00"
		}
		for run := range refs.IterateRuns(repostate.NameRange{First: max(names.First, branches.First), End: min(names.End, branches.End)}) {
			for ref := range run.All() {
				if isListed[ref.Name] || !refs.IsProtected(ref.Name) {
					continue
				}
				if isListed[ref.Name], tips = true, append(tips, ref.ID); len(tips) == maxTrustedBranchCount {
					return tips
				}
			}
		}
	}
	return tips
}
