package readahead_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

func TestNewObjectsAreReadWithoutSearchingTheSegments(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		oldTip := f.AddRootCommit(5000, 10)
		segmentKeys := []string{f.AddCompactedPack(oldTip).Key, f.AddCompactedPack(f.AddRootCommit(4000, 11)).Key}
		for _, fileCount := range []int{3, 2 * storedpack.MaxFilteredObjects} {
			tip := f.AddRootCommit(fileCount, 12)
			f.AddPack(f.ListReachable([]object.ID{tip}), nil)
			snapshot := f.OpenColdView()

			_, err := snapshot.ReadCommits(f.Context, []object.ID{tip}, 0)
			require.NoError(t, err)
			require.NoError(t, snapshot.Prefetch(f.Context, f.ListReachable([]object.ID{tip})))

			for _, request := range f.Recorder.GetStats().Requests {
				assert.NotContains(t, segmentKeys, request.Key)
			}
			infos, err := snapshot.Lookup(f.Context, []object.ID{oldTip, tip, object.SHA1.HashObject(object.TypeBlob, []byte("absent"))})
			require.NoError(t, err)
			assert.Equal(t, []object.Type{object.TypeCommit, object.TypeCommit, 0}, []object.Type{infos[0].Type, infos[1].Type, infos[2].Type})
		}
	})
}

func TestObjectsThatMatchManyUploadsAreReadFromTheSegments(t *testing.T) {
	const maxMatchedUploadCount = 16
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		tip := f.AddRootCommit(500, 10)
		segmentKeys := []string{f.AddCompactedPack(tip).Key, f.AddCompactedPack(f.AddRootCommit(400, 11)).Key}
		ids := f.ListReachable([]object.ID{f.GetTree(tip)})[:maxMatchedUploadCount+1]
		for _, id := range ids {
			f.AddPack([]object.ID{id}, nil)
		}
		countUploadReads := func(ids []object.ID) (count int) {
			snapshot := f.OpenColdView()
			// While the table of a segment loads, the matching uploads are read ahead.
			_, err := snapshot.Lookup(f.Context, []object.ID{tip})
			require.NoError(t, err)
			_, err = snapshot.Lookup(f.Context, ids)
			require.NoError(t, err)
			for _, request := range f.Recorder.GetStats().Requests {
				if !slices.Contains(segmentKeys, request.Key) {
					count++
				}
			}
			return count
		}
		assert.Equal(t, maxMatchedUploadCount, countUploadReads(append([]object.ID{tip}, ids[1:]...)))
		assert.Zero(t, countUploadReads(ids))
	})
}
