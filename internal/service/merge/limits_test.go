package merge_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/writelimit"
)

const (
	workflowFile  = deniedPrefix + "workflow"
	denyLimitName = "deny-path"
)

func describeWorkflow(version string) files { return files{workflowFile: version} }

func TestSeveralMergeBasesDoNotHideADiscardedChange(t *testing.T) {
	f, root := newLimitsFixture(t, "main", files{"base": "base"})
	oldWorkflow := f.pushCommit(unlimitedPolicy, "main", describeWorkflow("1"), root)
	f.pushCommit(unlimitedPolicy, "main", describeWorkflow("2"), oldWorkflow)
	first := f.pushCommit(denyingPolicy, "first", files{"first": "first"}, root)
	require.Empty(t, f.mergeCommits(denyingPolicy, repostate.ByMergeCommit, "main", first))
	third := f.pushCommit(denyingPolicy, "third", files{"first": "first"}, oldWorkflow, first)
	assert.Contains(t, f.pushRef(denyingPolicy, "third", f.createCommit(nil, third, f.refs["main"])), denyLimitName)
}

func TestStackedBranchMergesAfterTakingADeniedChange(t *testing.T) {
	for _, method := range allMergeMethods[:3] {
		f, root := newLimitsFixture(t, "main", describeWorkflow("1"))
		newWorkflow := f.pushCommit(unlimitedPolicy, "main", describeWorkflow("2"), root)
		first := f.pushCommit(denyingPolicy, "first", files{"first": "first"}, root)
		f.pushCommit(denyingPolicy, "second", files{"second": "second"}, first)
		require.Empty(t, f.mergeCommits(denyingPolicy, repostate.ByMergeCommit, "second", newWorkflow))
		require.Empty(t, f.mergeCommits(denyingPolicy, repostate.ByMergeCommit, "main", first))
		assert.Empty(t, f.mergeCommits(denyingPolicy, method, "main", f.refs["second"]), method)
	}
}

func TestRepeatedCommitsDoNotChangeAVerdict(t *testing.T) {
	f, root := newLimitsFixture(t, "main", files{"base": "base"})
	oldWorkflow := f.pushCommit(unlimitedPolicy, "main", describeWorkflow("1"), root)
	release := f.pushCommit(unlimitedPolicy, "release", describeWorkflow("2"), oldWorkflow)
	assert.Empty(t, f.pushRef(denyingPolicy, "fix", f.createCommit(files{"fix": "fix"}, release), release))
	assert.Contains(t, f.pushRef(denyingPolicy, "release", f.createCommit(describeWorkflow("1"), release, oldWorkflow), oldWorkflow), denyLimitName)
}

func TestRevertedChangeDoesNotEnterATrustedHistory(t *testing.T) {
	for _, branch := range []string{"main", "release"} {
		f, root := newLimitsFixture(t, "main", describeWorkflow("1"))
		require.Empty(t, f.pushRef(unlimitedPolicy, "release", root))
		edit := f.pushCommit(unlimitedPolicy, "other", describeWorkflow("unreviewed"), root)
		revert := f.pushCommit(unlimitedPolicy, "other", files{workflowFile: "1", "feature": "feature"}, edit)
		assert.Contains(t, f.pushRef(denyingPolicy, branch, revert), denyLimitName)
		assert.Contains(t, f.mergeCommits(denyingPolicy, repostate.ByFastForward, branch, revert), denyLimitName)
		f.pushCommit(unlimitedPolicy, branch, files{"later": "later"}, root)
		assert.Contains(t, f.mergeCommits(denyingPolicy, repostate.ByMergeCommit, branch, revert), denyLimitName)
		assert.Contains(t, f.mergeCommits(denyingPolicy, repostate.ByRebase, branch, revert), denyLimitName)
		assert.Empty(t, f.mergeCommits(denyingPolicy, repostate.BySquash, branch, revert))
		assert.Contains(t, f.pushRef(denyingPolicy, "tags/v1", edit), denyLimitName)
	}
}

func TestOnlyAMergeCommitUpdatesABranchWithADeniedChange(t *testing.T) {
	f, root := newLimitsFixture(t, "main", describeWorkflow("1"))
	newWorkflow := f.pushCommit(unlimitedPolicy, "main", describeWorkflow("2"), root)
	f.pushCommit(denyingPolicy, "task", files{"feature": "feature"}, root)
	assert.Contains(t, f.mergeCommits(denyingPolicy, repostate.BySquash, "task", newWorkflow), denyLimitName)
	assert.Contains(t, f.mergeCommits(denyingPolicy, repostate.ByRebase, "task", newWorkflow), denyLimitName)
	assert.Empty(t, f.mergeCommits(denyingPolicy, repostate.ByMergeCommit, "task", newWorkflow))
	assert.Empty(t, f.mergeCommits(denyingPolicy, repostate.ByMergeCommit, "main", f.refs["task"]))
}

func TestSourceMayRepeatAChangeOfTheDefaultBranch(t *testing.T) {
	for _, method := range allMergeMethods[:3] {
		f, root := newLimitsFixture(t, "main", describeWorkflow("1"))
		f.pushCommit(unlimitedPolicy, "main", describeWorkflow("2"), root)
		f.pushCommit(denyingPolicy, "task", files{"feature": "feature"}, f.pushCommit(unlimitedPolicy, "task", describeWorkflow("2"), root))
		assert.Empty(t, f.mergeCommits(denyingPolicy, method, "main", f.refs["task"]), method)
	}
}

func TestEarlierVersionDoesNotReplaceABackport(t *testing.T) {
	f, root := newLimitsFixture(t, "main", describeWorkflow("1"))
	second := f.pushCommit(unlimitedPolicy, "main", describeWorkflow("2"), root)
	third := f.pushCommit(unlimitedPolicy, "main", describeWorkflow("3"), second)
	release := f.pushCommit(unlimitedPolicy, "release", describeWorkflow("3"), root)
	assert.Contains(t, f.pushRef(denyingPolicy, "release", f.createCommit(describeWorkflow("2"), release, second)), denyLimitName)
	f.pushCommit(denyingPolicy, "release", describeWorkflow("4"), release, f.pushCommit(unlimitedPolicy, "main", describeWorkflow("4"), third))
}

func TestDefaultBranchIsNotDeletedWithDeniedPaths(t *testing.T) {
	f, root := newLimitsFixture(t, "trunk", describeWorkflow("1"))
	f.pushCommit(unlimitedPolicy, "trunk", describeWorkflow("2"), root)
	require.Empty(t, f.pushRef(denyingPolicy, "main", root))
	require.Empty(t, f.pushRef(denyingPolicy, "other", root))
	assert.Contains(t, f.pushRef(denyingPolicy, "trunk", nil), denyLimitName)
	assert.Empty(t, f.pushRef(denyingPolicy, "other", nil))
}

func TestMergeCreatesNoBlobAboveTheLimit(t *testing.T) {
	const maxBlobSize = 150
	policy := writelimit.Policy{Limits: writelimit.Limits{MaxBlobSize: maxBlobSize}}
	describeData := func(first, last string) files { return files{"data": first + "\n2\n3\n4\n" + last + "\n"} }
	longLine := strings.Repeat("x", maxBlobSize*2/3)
	for _, method := range allMergeMethods[:3] {
		f, root := newLimitsFixture(t, "main", describeData("1", "5"))
		first := f.pushCommit(policy, "first", describeData(longLine, "5"), root)
		second := f.pushCommit(policy, "second", describeData("1", longLine), root)
		unrelated := f.pushCommit(policy, "unrelated", files{"other": longLine}, root)
		assert.Regexp(t, fmt.Sprintf(`max-blob-size: blob \w+ at "data" has %d bytes`, 2*len(longLine)+8), f.mergeCommits(policy, method, "main", first, second, unrelated))
		assert.Equal(t, files{"data": first.content["data"], "other": longLine}, f.refs["main"].content)

		f.pushCommit(unlimitedPolicy, "stored", describeData(longLine, longLine), root)
		assert.Empty(t, f.mergeCommits(policy, method, "main", second), "the repository has the blob")
	}
}

func TestUnprotectedBranchesHideNoTrustedBranch(t *testing.T) {
	f, root := newLimitsFixture(t, "main", describeWorkflow("1"))
	stable := f.pushCommit(unlimitedPolicy, "v1-stable", describeWorkflow("2"), root)
	var updates []repostate.RefUpdate
	for index := range 150 {
		updates = append(updates, repostate.RefUpdate{Name: "refs/heads/agent/" + strconv.Itoa(index), New: root.id})
	}
	pushUpdates(t, f.instance, ingest.Request{Updates: updates})
	f.configureRepository(&repostate.Configure{Protect: []string{"refs/heads/*-stable"}})
	assert.Empty(t, f.pushRef(denyingPolicy, "backport", f.createCommit(files{"fix": "fix"}, stable)))
}
