package odb_test

import (
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// FuzzTrailer changes a trailer and gives it matching checksums, so that the
// change reaches the decoders. Every operation must end without a panic.
func FuzzTrailer(fuzz *testing.F) {
	f := newFixture(fuzz, object.SHA1, 1, 0)
	tip := f.addEdit(f.addEdit(f.addRootCommit(8, 100), 2), 2)
	stored := f.addCompactedPack(tip)
	summary, err := storedpack.ParseSummary(stored.Summary)
	require.NoError(fuzz, err)
	intact, ids := f.readStored(stored), f.listReachable(f.commits)
	trailerSize := summary.Checksums.TableOffset - summary.PackSize
	for offset := int64(0); offset < trailerSize; offset += 7 {
		fuzz.Add(uint16(offset), []byte{byte(offset)}, uint16(trailerSize-offset), []byte{0xff})
	}
	fuzz.Fuzz(func(t *testing.T, firstOffset uint16, firstPatch []byte, secondOffset uint16, secondPatch []byte) {
		f.t = t
		data := slices.Clone(intact[:summary.Checksums.TableOffset])
		copy(data[summary.PackSize+int64(firstOffset)%trailerSize:], firstPatch)
		copy(data[summary.PackSize+int64(secondOffset)%trailerSize:], secondPatch)
		var checksums blockcache.ChecksumWriter
		_, _ = checksums.Write(data)
		_, summary.Checksums = checksums.FinishTable()
		stored.Summary = summary.Encode()
		f.overwriteStored(stored, append(data, storedpack.EncodeFooter(stored.Summary)...))

		snapshot := f.openColdSnapshot()
		for _, id := range ids {
			_, _, _ = snapshot.ReadObject(f.ctx, id)
		}
		set := reach.NewSet(snapshot)
		_ = set.AddTrees(f.ctx, []object.ID{f.getTree(f.commits[0])}, nil)
		_ = set.AddChanges(f.ctx, f.commits)
		if plan, err := packgen.PlanPack(f.ctx, set, packgen.Options{OffsetDeltas: true}); err == nil {
			_ = plan.Write(f.ctx, io.Discard)
		}
		cloneErr := cloneAll(f, snapshot, io.Discard)
		if verifyPack(f.ctx, snapshot, f.bucket, stored) == nil {
			require.NoError(t, cloneErr)
			f.requirePack(ids, f.writePack(f.selectHistory(snapshot, f.commits, nil), packgen.Options{OffsetDeltas: true}))
		}
	})
}
