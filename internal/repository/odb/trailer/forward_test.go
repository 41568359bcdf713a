package trailer_test

import (
	"fmt"
	"maps"
	"testing"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/repository/odb/trailer"
)

// A blob above 8 MiB is read as a stream.
func TestForwardDeltaOfStreamedBlob(t *testing.T) {
	for _, size := range []int{8 << 20, 8<<20 + 1} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			f := odbtest.NewFixture(t, object.SHA1, 1, 0)
			tip, content := f.AddRootCommit(20, 100), f.GenerateBytes(size)
			for _, version := range [][]byte{content[:size-10], content} {
				files := maps.Clone(f.Files[tip])
				files["large"] = f.AddObject(object.TypeBlob, "large", version)
				tip = f.AddCommit(files, tip)
			}

			f.AddPack(f.ListInCompactedOrder(tip), &trailer.GraphInput{Tips: []object.ID{tip}, MaxForwardBytes: 1 << 20})

			snapshot, haves := f.OpenColdView(), f.Commits[1:2]
			clientObjects := f.SelectHistory(snapshot, haves, nil)
			response := f.WritePack(f.SelectHistory(snapshot, []object.ID{tip}, clientObjects), packgen.Options{ClientObjects: clientObjects})
			f.RequirePack(f.ListReachable([]object.ID{tip}, haves...), response, f.ListReachable(haves)...)
		})
	}
}
