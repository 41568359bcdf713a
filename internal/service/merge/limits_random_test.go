package merge_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// unreviewedPrefix starts each version of a denied file that no trusted branch has received from its owner.
const unreviewedPrefix = "unreviewed"

var (
	// sharedDeniedFiles change on main. releaseFile changes only on release.
	sharedDeniedFiles = []string{deniedPrefix + "a", deniedPrefix + "b"}
	releaseFile       = deniedPrefix + "release"
	allDeniedFiles    = append([]string{releaseFile}, sharedDeniedFiles...)
	// validBranches receive only ordinary git work.
	validBranches = []string{"valid/0", "valid/1", "valid/2", "valid/3"}
	arbitraryRefs = []string{"main", "release", "arbitrary/0", "arbitrary/1", "tags/arbitrary"}
)

// randomHistory mixes the owner's changes with valid and arbitrary writes of a credential with denyingPolicy.
type randomHistory struct {
	*limitsFixture
	random *rand.Rand
	// storedCommits holds every commit that a ref has had.
	storedCommits []*modelCommit
	// reusesVersions lets the owner delete and revert files. Otherwise a later version has a greater text.
	reusesVersions                bool
	acceptedCount, rejectionCount int
}

func chooseElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func (h *randomHistory) generateText() string { return fmt.Sprintf("%05d", len(h.commits)) }

func (h *randomHistory) describeWork() files {
	return files{"file-" + h.generateText(): h.generateText()}
}

func (h *randomHistory) chooseFromHistory(name string) *modelCommit {
	if h.random.IntN(2) == 0 {
		return h.refs[name]
	}
	return chooseElement(h.random, h.refs[name].listHistory())
}

func (h *randomHistory) chooseRepeatedCommits(tip *modelCommit) []*modelCommit {
	return slices.DeleteFunc(tip.listHistory(), func(*modelCommit) bool { return h.random.IntN(3) > 0 })
}

func (h *randomHistory) changeTrustedBranch() {
	if h.random.IntN(4) == 0 {
		h.pushCommit(unlimitedPolicy, "release", files{releaseFile: h.generateText()}, h.refs["release"])
		return
	}
	name, text := chooseElement(h.random, sharedDeniedFiles), h.generateText()
	if h.reusesVersions && h.random.IntN(2) == 0 {
		text = h.chooseFromHistory("main").content[name]
	}
	h.pushCommit(unlimitedPolicy, "main", files{name: text}, h.refs["main"])
}

func (h *randomHistory) pushUnreviewedChange() {
	base, name := h.chooseFromHistory("main"), chooseElement(h.random, allDeniedFiles)
	edit := h.pushCommit(unlimitedPolicy, "other", files{name: unreviewedPrefix + h.generateText()}, base)
	if h.random.IntN(2) == 0 {
		h.pushCommit(unlimitedPolicy, "other", files{name: base.content[name], "file-" + h.generateText(): h.generateText()}, edit)
	}
}

// createGitMerge returns nil after a conflict.
func (h *randomHistory) createGitMerge(ours, theirs *modelCommit) *modelCommit {
	merged, conflicts := h.mergeWithGit(ours, theirs)
	if len(conflicts) > 0 || ours == theirs {
		return nil
	}
	for name := range ours.content {
		merged[name] += "" // An empty value deletes the file.
	}
	return h.createCommit(merged, ours, theirs)
}

func (h *randomHistory) pushValidWork() {
	branch := chooseElement(h.random, validBranches)
	base := h.chooseFromHistory(chooseElement(h.random, []string{"main", "main", chooseElement(h.random, validBranches)}))
	if h.random.IntN(8) == 0 {
		branch, base = "backport", h.chooseFromHistory("release")
	}
	tip := h.createCommit(h.describeWork(), base)
	if h.refs[branch] != nil && h.random.IntN(3) > 0 {
		if tip = h.createGitMerge(h.refs[branch], base); tip == nil {
			return
		}
	}
	h.runLimitedWrite(branch, true, func() string { return h.pushRef(denyingPolicy, branch, tip, h.chooseRepeatedCommits(tip)...) })
}

func (h *randomHistory) mergeValidWork() {
	target, source := "main", h.refs[chooseElement(h.random, validBranches)]
	method := chooseElement(h.random, append([]repostate.MergeMethod{repostate.ByMergeCommit}, allMergeMethods...))
	if h.random.IntN(3) == 0 {
		target, source, method = chooseElement(h.random, append([]string{"release"}, validBranches...)), h.chooseFromHistory("main"), repostate.ByMergeCommit
	}
	h.runLimitedWrite(target, true, func() string { return h.mergeCommits(denyingPolicy, method, target, source) })
}

// pushArbitraryCommit combines any parents, and gives each denied file the version of a parent, of any commit or of its own.
func (h *randomHistory) pushArbitraryCommit() {
	name := chooseElement(h.random, arbitraryRefs)
	tip := chooseElement(h.random, []*modelCommit{h.refs[name], chooseElement(h.random, h.storedCommits)})
	for range h.random.IntN(3) {
		parents := []*modelCommit{tip}
		if other := chooseElement(h.random, h.storedCommits); other != tip && h.random.IntN(4) > 0 {
			parents = append(parents, other)
		}
		changes := h.describeWork()
		for _, path := range allDeniedFiles {
			switch changes[path] = chooseElement(h.random, parents).content[path]; h.random.IntN(20) {
			case 0:
				changes[path] = unreviewedPrefix
			case 1:
				changes[path] = chooseElement(h.random, h.storedCommits).content[path]
			}
		}
		tip = h.createCommit(changes, parents...)
	}
	h.runLimitedWrite(name, false, func() string { return h.pushRef(denyingPolicy, name, tip, h.chooseRepeatedCommits(tip)...) })
}

func (h *randomHistory) mergeArbitraryCommits() {
	target, method := chooseElement(h.random, arbitraryRefs[:4]), chooseElement(h.random, allMergeMethods)
	sources := []*modelCommit{chooseElement(h.random, h.storedCommits), h.refs[chooseElement(h.random, append([]string{"other"}, arbitraryRefs...))]}
	sources = sources[h.random.IntN(2):]
	h.runLimitedWrite(target, false, func() string { return h.mergeCommits(denyingPolicy, method, target, sources...) })
}

// runLimitedWrite checks the state after write, which updates the ref name. If isValid, the limit must allow it.
func (h *randomHistory) runLimitedWrite(name string, isValid bool, write func() (rejection string)) {
	old := h.refs[name]
	rejection := write()
	if strings.Contains(rejection, denyLimitName) {
		h.rejectionCount++
		require.False(h.t, isValid, "valid work on %s: %s", name, rejection)
	}
	tip := h.refs[name]
	if tip == old {
		return
	}
	h.acceptedCount++
	for _, commit := range tip.listHistory() {
		if !slices.Contains(h.storedCommits, commit) {
			h.requireNoOwnChange(commit)
		}
		if commit == tip || name == "main" || name == "release" {
			require.NotContains(h.t, fmt.Sprint(commit.getDeniedFiles()), unreviewedPrefix, "commit %s of %s", commit.id, name)
		}
	}
	if name == "main" {
		require.Equal(h.t, old.getDeniedFiles(), tip.getDeniedFiles())
	}
	if name == "release" {
		require.Equal(h.t, old.content[releaseFile], tip.content[releaseFile])
		for _, path := range sharedDeniedFiles {
			require.True(h.t, h.reusesVersions || tip.content[path] >= old.content[path], "release has an earlier version of %s", path)
		}
	}
}

// requireNoOwnChange compares the denied files of commit with its parent, or with git's merge of its parents.
func (h *randomHistory) requireNoOwnChange(commit *modelCommit) {
	expected, conflicts := maps.Clone(commit.parents[0].content), []string(nil)
	if len(commit.parents) > 1 {
		expected, conflicts = h.mergeWithGit(commit.parents[0], commit.parents[1])
	}
	for _, path := range allDeniedFiles {
		allowed := []string{expected[path]}
		if slices.Contains(conflicts, path) {
			allowed = []string{commit.parents[0].content[path], commit.parents[1].content[path]}
		}
		require.Contains(h.t, allowed, commit.content[path], "%s in commit %s", path, commit.id)
	}
}

func (h *randomHistory) recordStoredCommits() {
	for _, name := range slices.Sorted(maps.Keys(h.refs)) {
		for _, commit := range h.refs[name].listHistory() {
			if !slices.Contains(h.storedCommits, commit) {
				h.storedCommits = append(h.storedCommits, commit)
			}
		}
	}
}

func TestDeniedPathsOnRandomHistories(t *testing.T) {
	seedCount, stepCount := uint64(2), 80
	if os.Getenv("TEST_LONG") != "" {
		seedCount, stepCount = 12, 150
	}
	for seed := range seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			fixture, root := newLimitsFixture(t, "main", files{"base": "base"})
			fixture.configureRepository(&repostate.Configure{Protect: []string{mainRef}}) // A rewind would end the trust in commits of validBranches.
			h := &randomHistory{limitsFixture: fixture, random: rand.New(rand.NewPCG(seed, 0)), reusesVersions: seed%2 == 1}
			for _, name := range slices.Concat(validBranches, arbitraryRefs[1:], []string{"other"}) {
				require.Empty(t, h.pushRef(unlimitedPolicy, name, root))
			}
			steps := []func(){
				h.changeTrustedBranch, h.changeTrustedBranch, h.pushUnreviewedChange, h.pushValidWork, h.pushValidWork, h.pushValidWork,
				h.mergeValidWork, h.mergeValidWork, h.pushArbitraryCommit, h.pushArbitraryCommit, h.pushArbitraryCommit, h.mergeArbitraryCommits,
			}
			for range stepCount {
				h.recordStoredCommits()
				h.commitTime += h.random.IntN(12) - 4 // No verdict may depend on commit times.
				chooseElement(h.random, steps)()
			}
			require.Positive(t, h.acceptedCount)
			require.Positive(t, h.rejectionCount)
		})
	}
}
