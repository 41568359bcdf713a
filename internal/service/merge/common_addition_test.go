package merge_test

import "testing"

// In this history the merge bases rename different files to one path with equal content, and one of those files has another name on the other side.
func TestRenameOntoACommonAdditionOfTheMergeBasesAgreesWithGit(t *testing.T) {
	requireReferenceGit(t)
	var history historyWriter
	history.addRandomHistory(19536)
	newMergeComparison(t, history.createRepository(t)).compareBranches(t, "19536")
}
