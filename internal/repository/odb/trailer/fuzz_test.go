package trailer_test

import (
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// FuzzTrailer changes a trailer and gives it matching checksums, so that the
// change reaches the decoders. Every operation must end without a panic.
func FuzzTrailer(fuzz *testing.F) {
	f := odbtest.NewFixture(fuzz, object.SHA1, 1, 0)
	tip := f.AddEdit(f.AddEdit(f.AddRootCommit(8, 100), 2), 2)
	stored := f.AddCompactedPack(tip)
	summary, err := storedpack.ParseSummary(stored.Summary)
	require.NoError(fuzz, err)
	intact, ids := f.ReadStored(stored), f.ListReachable(f.Commits)
	trailerSize := summary.Checksums.TableOffset - summary.PackSize
	for offset := int64(0); offset < trailerSize; offset += 7 {
		fuzz.Add(uint16(offset), []byte{byte(offset)}, uint16(trailerSize-offset), []byte{0xff})
	}
	fuzz.Fuzz(func(t *testing.T, firstOffset uint16, firstPatch []byte, secondOffset uint16, secondPatch []byte) {
		f.T = t
		data := slices.Clone(intact[:summary.Checksums.TableOffset])
		copy(data[summary.PackSize+int64(firstOffset)%trailerSize:], firstPatch)
		copy(data[summary.PackSize+int64(secondOffset)%trailerSize:], secondPatch)
		var checksums blockcache.ChecksumWriter
		_, _ = checksums.Write(data)
		_, summary.Checksums = checksums.FinishTable()
		stored.Summary = summary.Encode()
		f.OverwriteStored(stored, append(data, storedpack.EncodeFooter(stored.Summary)...))

		snapshot := f.OpenColdView()
		for _, id := range ids {
			_, _, _ = snapshot.ReadObject(f.Context, id)
		}
		set := reach.NewSet(snapshot)
		_ = set.AddTrees(f.Context, []object.ID{f.GetTree(f.Commits[0])}, nil)
		_ = set.AddChanges(f.Context, f.Commits)
		if plan, err := packgen.PlanPack(f.Context, set, packgen.Options{OffsetDeltas: true}); err == nil {
			_ = plan.Write(f.Context, io.Discard)
		}
		cloneErr := odbtest.CloneAll(f, snapshot, io.Discard)
		if odbtest.VerifyPack(f.Context, snapshot, f.Bucket, stored) == nil {
			require.NoError(t, cloneErr)
			f.RequirePack(ids, f.WritePack(f.SelectHistory(snapshot, f.Commits, nil), packgen.Options{OffsetDeltas: true}))
		}
	})
}
