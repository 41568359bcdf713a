package merge_test

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/merge"
	"github.com/veltrane/packlog/internal/service/writelimit"
)

// sendKeyedMerge merges sources into branch, always with the same idempotency key.
func (f *limitsFixture) sendKeyedMerge(policy writelimit.Policy, branch string, sources ...*modelCommit) []merge.Result {
	request := merge.Request{Actor: "agent", Ref: qualifyTestRef(branch), Method: repostate.BySquash, Policy: policy, ID: 1}
	for _, source := range sources {
		request.Sources = append(request.Sources, merge.Source{Repository: f.repo, Revision: source.id.String()})
	}
	results, err := f.instance.Merger.MergeSources(f.t.Context(), f.repo, request)
	require.NoError(f.t, err)
	return results
}

func (f *limitsFixture) registerLargeObject(content string) {
	added := repostate.LargeObject{OID: fmt.Sprintf("%x", sha256.Sum256([]byte(content))), Size: int64(len(content)), LFSPrefix: keys.GetLFSPrefix(testRepository, 1)}
	operation := repostate.Operation{ValidatedAt: f.repo.Log.NewCursor().State.Slot, AddLargeObjects: &repostate.AddLargeObjects{Objects: []repostate.LargeObject{added}}}
	result, err := f.repo.Committer.CommitUpload(f.t.Context(), commit.Upload{Operation: operation})
	require.NoError(f.t, err)
	require.Zero(f.t, result.Verdict)
}

func TestCopyOfAMergeKeepsItsConflictAfterTheUploadOfLargeObjects(t *testing.T) {
	for _, movesRef := range []bool{false, true} {
		f, root := newLimitsFixture(t, "main", files{"base": "base"})
		tip := f.pushCommit(unlimitedPolicy, "main", files{".gitattributes": lfsAttributes}, root)
		sources := []*modelCommit{f.pushCommit(unlimitedPolicy, "topic", files{"a.bin": formatPointer("a"), "b.bin": formatPointer("b")}, root)}
		if movesRef {
			sources = []*modelCommit{f.pushCommit(unlimitedPolicy, "other", files{"other": "other"}, tip), sources[0]}
		}
		first := f.sendKeyedMerge(unlimitedPolicy, "main", sources...)
		require.Equal(t, []string{"a.bin", "b.bin"}, first[len(first)-1].Paths)
		for _, content := range []string{"a", "b"} {
			f.registerLargeObject(content)
			assert.Equal(t, first, f.sendKeyedMerge(unlimitedPolicy, "main", sources...), content)
		}
	}
}

func TestCopyOfAMergeKeepsItsConflictAfterTheOversizedBlobIsStored(t *testing.T) {
	const middle = "1\n2\n3\n4\n5\n6\n7\n8\n"
	f, root := newLimitsFixture(t, "main", files{"file": middle})
	f.pushCommit(unlimitedPolicy, "main", files{"file": "first\n" + middle}, root)
	source := f.pushCommit(unlimitedPolicy, "topic", files{"file": middle + "last\n"}, root)
	policy := writelimit.Policy{Limits: writelimit.Limits{MaxBlobSize: 24}}
	first := f.sendKeyedMerge(policy, "main", source)
	require.Contains(t, first[0].Reason, "max-blob-size")
	f.pushCommit(unlimitedPolicy, "other", files{"file": "first\n" + middle + "last\n"}, root)
	assert.Equal(t, first, f.sendKeyedMerge(policy, "main", source))
}
