package merge

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/treemerge"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/browse"
)

const notLandedReason = "the branch does not contain the commit; after a squash or a rebase, name the commit that the branch got"

// revertSource adds a commit that undoes source, as "git revert" does. For a merge commit, it keeps the side of the first parent.
func (b *batch) revertSource(ctx context.Context, request *repostate.MergeRequest, source repostate.MergeSource) (mergedTree, error) {
	bases, err := b.walker.FindMergeBases(ctx, b.head.chain, source.Commit)
	if err = cmp.Or(err, b.chargeCommitGraph()); err != nil {
		return mergedTree{}, err
	} else if len(bases) == 0 || bases[0] != source.Commit { // The inverse of any other commit could be any change.
		return newConflict(notLandedReason), nil
	}
	input, message, err := b.readRevertedCommit(ctx, source.Commit)
	if err != nil {
		return mergedTree{}, err
	}
	input.Ours, input.Checkout = b.head.tree, b.head.tree
	merged, err := b.finishMerge(b.mergeInput(ctx, input))
	if err != nil || merged.status == repostate.Conflict {
		return merged, err
	} else if merged.tree == b.head.tree {
		return mergedTree{status: repostate.UpToDate}, nil
	}
	source.Message = cmp.Or(source.Message, request.Message, message)
	commit, err := describeCommit(request, b.target.refName, source)
	if commit.Tree = merged.tree; err == nil {
		b.appendCommit(commit, object.ID{})
	}
	return merged, err
}

// readRevertedCommit returns the trees Base and Theirs of the merge that undoes id, and the default message.
func (b *batch) readRevertedCommit(ctx context.Context, id object.ID) (input treemerge.Input, message string, _ error) {
	var parentID object.ID
	err := b.objects.VisitObjects(ctx, []object.ID{id}, object.TypeCommit, func(_ int, content []byte) error {
		commit, err := object.ParseCommit(b.objects.GetFormat(), content)
		browse.ConvertCommitToUTF8(&commit)
		input.Base, parentID, message = commit.Tree, cmp.Or(commit.Parents...), formatRevertMessage(id, commit)
		return err
	})
	if err != nil {
		return input, "", err
	}
	if parentID.IsZero() {
		input.Theirs = b.stage.AddObject(object.TypeTree, nil)
		return input, message, nil
	}
	parent, err := b.readHead(ctx, parentID)
	input.Theirs = parent.tree
	return input, message, err
}

// formatRevertMessage returns git's message for the revert of commit, whose ID is id. It quotes at most 1,000 characters of the subject.
func formatRevertMessage(id object.ID, commit object.Commit) string {
	line := bytes.TrimLeft(commit.Message, "\n")
	if end := bytes.IndexAny(line, "\n\x00"); end >= 0 {
		line = line[:end]
	}
	subject := strings.ToValidUTF8(fmt.Sprintf("%.1000s", line), "\uFFFD")
	title := `Revert "` + subject + `"`
	if quoted, isRevert := strings.CutPrefix(subject, `Revert "`); isRevert && !strings.HasPrefix(quoted, `Revert "`) {
		title = `Reapply "` + quoted
	}
	if len(commit.Parents) > 1 {
		return fmt.Sprintf("%s\n\nThis reverts commit %s, reversing\nchanges made to %s.", title, id, commit.Parents[0])
	}
	return fmt.Sprintf("%s\n\nThis reverts commit %s.", title, id)
}
