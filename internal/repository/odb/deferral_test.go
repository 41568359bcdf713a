// The race detector would only slow this test: TestRandomRepositoriesMatchTheModel runs the same goroutines.
//go:build !race

package odb_test

import (
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/pathindex"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/odb/trailer"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// callSiteSet collects the calls of RunBatch in which a read was deferred, as "file:line".
type callSiteSet struct{ sites, stacks sync.Map }

func (s *callSiteSet) addCaller() {
	var stack [32]uintptr
	depth := runtime.Callers(0, stack[:])
	if _, isKnown := s.stacks.LoadOrStore(stack, true); isKnown {
		return
	}
	frames := runtime.CallersFrames(stack[:depth])
	for frame, hasMore := frames.Next(); hasMore; frame, hasMore = frames.Next() {
		if strings.HasSuffix(frame.Function, ".RunBatch") {
			caller, _ := frames.Next()
			s.sites.Store(formatCallSite(caller.File, caller.Line), true)
			return
		}
	}
}

func formatCallSite(file string, line int) string {
	return fmt.Sprint(file[strings.LastIndex(file, "internal/"):], ":", line)
}

// listBatchCallSites returns every call of RunBatch in the source, outside tests.
func listBatchCallSites(t *testing.T) (sites []string) {
	err := filepath.WalkDir("../../../internal", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := os.ReadFile(path)
		for index, line := range strings.Split(string(source), "\n") {
			if strings.Contains(line, ".RunBatch(") {
				sites = append(sites, formatCallSite(filepath.ToSlash(path), index+1))
			}
		}
		return err
	})
	require.NoError(t, err)
	require.NotEmpty(t, sites)
	return sites
}

// A new caller of RunBatch fails this test until a check here reaches it.
func TestEveryBatchIsSafeToRepeat(t *testing.T) {
	t.Parallel()
	var deferred callSiteSet
	newDeferringFixture := func(seed uint64) *odbtest.Fixture {
		f := odbtest.NewFixture(t, object.Format(seed%2), seed, 0)
		f.OnForcedDeferral = deferred.addCaller
		return f
	}
	for seed := range uint64(8) {
		f := newDeferringFixture(seed)
		f.AddRandomPacks()
		checkCheckoutSet(f)
		checkRepository(f)
		checkPathIndex(newDeferringFixture(seed))
		if seed < 3 {
			coverRandomPacks(f)
			checkWithRetries(f, f.NewCache(odb.CacheOptions{}))
		}
	}
	checkJoinedLookup(newDeferringFixture(0))
	checkPointers(newDeferringFixture(0))
	for _, site := range listBatchCallSites(t) {
		_, wasDeferred := deferred.sites.Load(site)
		assert.True(t, wasDeferred, "no check repeated the batch at %s", site)
	}
}

func checkCheckoutSet(f *odbtest.Fixture) {
	tree := f.GetTree(f.Commits[len(f.Commits)-1])
	set, err := reach.NewCheckoutSet(f.Context, f.OpenColdView(), tree, false)
	require.NoError(f.T, err)
	require.Len(f.T, f.ListReachable([]object.ID{tree}), set.Len())
}

// checkPathIndex requires the same answers with and without forced deferrals.
func checkPathIndex(f *odbtest.Fixture) {
	root := f.AddRootCommit(30, 10)
	base, tip := f.AddCompactedPack(root), root
	for range trailer.MinPathIndexCommits {
		tip = f.AddEdit(tip, 2)
	}
	listStops := func() []packlist.Location {
		f.SetPacks(base)
		f.AddPack(f.ListReachable([]object.ID{tip}, root), &trailer.GraphInput{Objects: f.OpenColdView(), IsMerge: true})
		search, err := pathindex.SearchPath(f.Context, f.OpenColdView().GetReader(), "d1/d2")
		require.NoError(f.T, err)
		return search.ListLikelyStops(len(f.Commits))
	}
	actual := listStops()
	f.OnForcedDeferral = nil
	require.Greater(f.T, len(actual), 1)
	require.Equal(f.T, listStops(), actual)
}

// checkPointers requires that a merged pack with pointers yields the objects of its attachment.
func checkPointers(f *odbtest.Fixture) {
	store := func(stored *repostate.Pack, content *io.SectionReader) {
		stored.Key = keys.Upload{Base: uint64(stored.Size), HasPack: true}.GetKey("team/project")
		require.NoError(f.T, f.Bucket.Put(f.Context, stored.Key, content))
		f.SetPacks(stored)
	}
	tips := []object.ID{f.AddRootCommit(10, 100)}
	upload := f.AddPack(f.ListReachable(tips), nil)
	store(upload, objstore.NewBody(f.ReadStored(upload)))
	options := repack.Options{KeepsPointers: true, Detachment: repack.Detachment{MinBlobBytes: 1}}
	merged, err := repack.MergePacks(f.Context, f.OpenColdView(), []*repostate.Pack{upload}, options)
	require.NoError(f.T, err)
	defer merged.Close()
	require.True(f.T, attachment.IsOwner(merged.Pack))
	store(merged.Pack, merged.NewReader())
	f.RequirePack(f.ListReachable(tips), f.WritePack(f.SelectHistory(f.OpenColdView(), tips, nil), packgen.Options{OffsetDeltas: true}))
}

// checkJoinedLookup needs lookup tables that are large enough to be joined.
func checkJoinedLookup(f *odbtest.Fixture) {
	const packCount, blobCount = 3, 70_000
	var ids []object.ID
	var expected []odb.Info
	for packIndex := range packCount {
		blobs := make([]object.ID, blobCount)
		for index := range blobs {
			content := fmt.Append(nil, packIndex, index)
			blobs[index] = f.AddObject(object.TypeBlob, string(content), content)
			if index%500 == 0 {
				ids, expected = append(ids, blobs[index]), append(expected, odb.Info{Type: object.TypeBlob, Size: int64(len(content))})
			}
		}
		f.AddPack(blobs, nil)
	}
	infos, err := f.OpenColdView().Lookup(f.Context, ids)
	require.NoError(f.T, err)
	require.Equal(f.T, expected, infos)
}
