package merge_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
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

func (f *limitsFixture) registerLFSObject(content string) {
	added := repostate.LFSObject{OID: fmt.Sprintf("%x", sha256.Sum256([]byte(content))), Size: int64(len(content)), LFSPrefix: keys.GetLFSPrefix(testRepository, 1)}
	operation := repostate.Operation{ValidatedAt: f.repo.Log.NewCursor().State.Slot, AddLFSObjects: &repostate.AddLFSObjects{Objects: []repostate.LFSObject{added}}}
	result, err := f.repo.Committer.CommitUpload(f.t.Context(), commit.Upload{Operation: operation})
	require.NoError(f.t, err)
	require.Zero(f.t, result.Verdict)
}

func TestCopyOfAMergeKeepsItsConflictAfterTheUploadOfLFSObjects(t *testing.T) {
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
			f.registerLFSObject(content)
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

// appendSlots writes slotCount slots that create and delete an unrelated ref at id.
func appendSlots(t *testing.T, instance *node.Node, id object.ID, slotCount int) {
	update := repostate.RefUpdate{Name: "refs/tags/unrelated", New: id}
	for range slotCount {
		pushUpdates(t, instance, ingest.Request{Updates: []repostate.RefUpdate{update}})
		update.Old, update.New = update.New, update.Old
		synctest.Wait() // Checkpoints are written and deleted in the background.
	}
}

func TestCopyOfAMergeKeepsItsConflictWithoutAReplayOfTheLog(t *testing.T) {
	t.Parallel()
	const slotCount = 600
	synctest.Test(t, func(t *testing.T) {
		store := storetest.NewRecorder(objstore.NewMemory(), 0)
		f, root := newLimitsFixtureOn(t, store, "main", files{"base": "base"})
		appendSlots(t, f.instance, root.id, slotCount)
		f.pushCommit(unlimitedPolicy, "main", files{".gitattributes": lfsAttributes}, root)
		source := f.pushCommit(unlimitedPolicy, "topic", files{"a.bin": formatPointer("a"), "b.bin": formatPointer("b"), "c.bin": formatPointer("c")}, root)
		f.registerLFSObject("c")
		first := f.sendKeyedMerge(unlimitedPolicy, "main", source)
		require.Equal(t, []string{"a.bin", "b.bin"}, first[0].Paths)
		f.registerLFSObject("a")
		appendSlots(t, f.instance, root.id, slotCount)
		store.Reset()
		assert.Equal(t, first, f.sendKeyedMerge(unlimitedPolicy, "main", source))
		assert.Less(t, len(store.GetStats().Requests), slotCount/4)
	})
}
