package odb_test

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"weak"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/gittest"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/admission/admissiontest"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/repotest"
)

// storeCompressibleTrees stores about 8 MiB of trees in a small pack.
func storeCompressibleTrees(t *testing.T) (*repository.Repository, []object.ID) {
	git := gittest.InitGit(t, object.SHA1)
	var stream strings.Builder
	stream.WriteString("blob\nmark :1\ndata 0\n")
	for index := range 440 {
		if index == 0 || index >= 360 {
			fmt.Fprintf(&stream, "commit refs/heads/main\ncommitter C <c@example.com> %d +0000\ndata 0\n", 100+index)
		}
		fmt.Fprintf(&stream, "M 644 :1 %0230d\n", index)
	}
	git.Run(t, stream.String(), "fast-import", "--quiet")
	repo := repotest.OpenRepository(t, objstore.NewMemory())
	repotest.CreateRefs(t, repo, git, map[string]object.ID{"refs/heads/main": git.ListIDs(t, "", "rev-parse", "main")[0]})
	return repo, git.ListIDs(t, "", "log", "--format=%T", "main")
}

// readAndTrackContents reads ids, and returns a function that measures how much of their content is still referenced.
func readAndTrackContents(ctx context.Context, t *testing.T, objects *odb.View, ids []object.ID) (measureRetainedBytes func() int64) {
	sizes := map[weak.Pointer[byte]]int{}
	for _, id := range ids {
		_, content, err := objects.ReadObject(ctx, id)
		require.NoError(t, err)
		sizes[weak.Make(&content[0])] = len(content)
	}
	return func() (byteCount int64) {
		runtime.GC()
		for content, size := range sizes {
			if content.Value() != nil {
				byteCount += int64(size)
			}
		}
		return byteCount
	}
}

func TestLimitOfUnchargedCacheOutlastsTheReplacementOfTheReader(t *testing.T) {
	const maxCacheBytes = 128 << 10
	repo, trees := storeCompressibleTrees(t)
	ctx, _ := admissiontest.NewContext(t, admission.Memory, maxCacheBytes)
	state := repo.Log.NewCursor().State
	objects := repo.OpenObjects(state)
	objects.LimitUnchargedCache(maxCacheBytes)

	require.NoError(t, objects.ReplaceReader(ctx, objects.GetReader(), &blockcache.DamageError{Key: state.Packs[0].Key}))

	assert.LessOrEqual(t, readAndTrackContents(ctx, t, objects, trees)(), int64(maxCacheBytes))
	runtime.KeepAlive(objects)
}

func TestReaderRetainsNoMoreInflatedBytesThanItsRequestIsCharged(t *testing.T) {
	repo, trees := storeCompressibleTrees(t)
	for _, test := range []struct{ capacity, minRetainedBytes int64 }{{4 << 20, 0}, {1 << 30, 7 << 20}} {
		ctx, memory := admissiontest.NewContext(t, admission.Memory, test.capacity)
		var reservation admission.Reservation
		require.NoError(t, reservation.Reserve(ctx, repo.EstimateReadMemory(), admission.None))
		objects := repo.OpenObjects(repo.Log.NewCursor().State)
		measureRetainedBytes := readAndTrackContents(ctx, t, objects, trees)
		assert.LessOrEqual(t, measureRetainedBytes(), memory.GetUsage().Held, "%+v", test)
		assert.GreaterOrEqual(t, measureRetainedBytes(), test.minRetainedBytes, "%+v", test)

		reservation.Release()
		assert.Equal(t, admission.Usage{Capacity: test.capacity}, memory.GetUsage())
		assert.Less(t, measureRetainedBytes(), repo.EstimateReadMemory(), "after the release, %+v", test)
		runtime.KeepAlive(objects)
	}
}
