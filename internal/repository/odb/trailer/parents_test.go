package trailer_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

func TestGraphRecordsABoundedNumberOfParents(t *testing.T) {
	const mergeCount, parentCount = 15, 20_000
	f := odbtest.NewFixture(t, object.SHA1, 1, 0)
	root, signature := f.AddRootCommit(20, 10), []byte("Test <test@example.com> 1700000000 +0000")
	tip := root
	for range mergeCount {
		side := f.AddEdit(root, 1)
		tree := f.GetTree(f.AddEdit(root, 1))
		tip = f.AddObject(object.TypeCommit, "", object.EncodeCommit(object.Commit{
			Tree: tree, Parents: append(slices.Repeat([]object.ID{tip}, parentCount-1), side), Author: signature, Committer: signature,
		}), tree, tip, side)
	}
	f.AddCompactedPack(tip)

	reader, recordedCount := f.OpenColdView().GetReader(), 0
	stored, _, err := reader.OpenLocation(0)
	require.NoError(t, err)
	for position := range stored.ObjectCount {
		var record storedpack.Commit
		_, err := stored.ReadCommit(reader.Blocks.NewAccess(f.Context), position, &record)
		require.NoError(t, err)
		recordedCount += len(record.Parents)
	}
	require.Equal(t, 13*parentCount+mergeCount, recordedCount, "two merges have no record, and each side commit has one")
	f.RequireMembers(f.ListReachable([]object.ID{tip}), f.SelectHistory(f.OpenColdView(), []object.ID{tip}, nil))
}
