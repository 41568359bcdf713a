package odb_test

import (
	"slices"
	"testing"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
)

// The requests share one cache, so each may find the closure that an earlier one computed.
func TestHistoryOfALargeImportIsExact(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		tip := f.addRootCommit(3, 30)
		var tips []object.ID
		for range 1100 {
			tip = f.addEdit(tip, 1)
			tips = append(tips, tip)
		}
		sideTip := f.addEdit(tips[1050], 2)
		imported := f.listReachable([]object.ID{tip, sideTip})
		externalID := f.getTree(sideTip)
		f.addPack(slices.DeleteFunc(imported, func(id object.ID) bool { return id == externalID }), nil)
		f.addPack([]object.ID{externalID}, nil)
		pushedTip := f.addPush(tip)

		cache := f.newCache(odb.CacheOptions{})
		for _, wants := range [][]object.ID{{tip}, {tips[1060]}, {pushedTip}, {sideTip}, {tips[1060], sideTip}, {tips[10]}} {
			f.requireMembers(f.listReachable(wants), f.selectHistory(f.openSnapshot(cache), wants, nil))
		}
	})
}
