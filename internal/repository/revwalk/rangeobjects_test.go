package revwalk_test

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/repotest"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

// countCommitPacks fetches the last of commits, which each add 3 objects, for a client with the first.
// It returns the number of packs that are searched first.
func countCommitPacks(t *testing.T, openObjects func() *odb.View, commits []object.ID) (packCount int) {
	query := revwalk.Query{Wants: revwalk.Roots{Commits: commits[len(commits)-1:]}, Haves: commits[:1]}
	query.OpenCommitPacks = func(packs []*repostate.Pack) *odb.View {
		packCount = len(packs)
		return openObjects()
	}
	selection, err := revwalk.NewWalker(openObjects()).SelectObjects(t.Context(), query)
	require.NoError(t, err)
	require.Equal(t, 3*(len(commits)-1), selection.Objects.Len())
	return packCount
}

func TestOnlyShortRangesOfAnOldSegmentAreSelectedFromIt(t *testing.T) {
	var objects repotest.Objects
	var commits []object.ID
	for index := range revwalk.MaxSegmentCommitCount + 2 {
		file := object.TreeEntry{Name: []byte("file"), Mode: object.ModeFile, ID: objects.AddObject(object.TypeBlob, fmt.Append(nil, index))}
		commits = append(commits, objects.AddCommit(index, objects.AddTree(file), commits[max(index-1, 0):]...))
	}
	openObjects := func() *odb.View { return objects.OpenView(t, commits[len(commits)-1]) }

	assert.Equal(t, 1, countCommitPacks(t, openObjects, commits[1:]))
	assert.Zero(t, countCommitPacks(t, openObjects, commits))
}

func TestOnlyRangesOfFewPacksAreSelectedFromThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const name, maxPackCount = "acme/app", 64
		instance, tip := maintenancetest.StartInstance(t, objstore.NewMemory()), maintenancetest.NewCommit("root")
		instance.Push(name, "main", maintenancetest.Commit{}, tip)
		commits := []object.ID{tip.ID}
		for index := range maxPackCount {
			next := maintenancetest.NewCommit(fmt.Sprint(index), tip)
			instance.Push(name, "main", tip, next)
			tip, commits = next, append(commits, next.ID)
		}
		openObjects := func() *odb.View { return instance.Open(name).OpenObjects(instance.Sync(name)) }

		assert.Equal(t, maxPackCount, countCommitPacks(t, openObjects, commits[1:]))
		assert.Zero(t, countCommitPacks(t, openObjects, commits))
	})
}
