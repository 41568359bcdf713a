package trailer_test

import (
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/gittest"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
)

func TestStockGitRecoversAStoredPack(t *testing.T) {
	f, git := odbtest.NewFixture(t, object.SHA1, 1, 0), gittest.InitGit(t, object.SHA1)
	tip := f.AddEdit(f.AddRootCommit(20, 100), 5)
	git.Run(t, string(f.ReadStored(f.AddCompactedPack(tip))), "index-pack", "--stdin")
	git.Run(t, "", "rev-list", "--objects", tip.String())
}

func TestDamageIsAnError(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		stored := f.AddCompactedPack(f.AddEdit(f.AddRootCommit(300, 300), 5))
		intact := f.ReadStored(stored)
		for offset := 0; offset < int(stored.Size)-100; offset += 9973 {
			damaged := slices.Clone(intact)
			damaged[offset] ^= 1
			for _, data := range [][]byte{damaged, intact[:offset+1]} {
				f.OverwriteStored(stored, data)
				require.ErrorIs(t, odbtest.CloneAll(f, f.OpenColdView(), io.Discard), odb.ErrDamaged, "offset %d", offset)
				require.Error(t, odbtest.VerifyPack(f.Context, f.OpenColdView(), f.Bucket, stored), "offset %d", offset)
			}
		}
		intact[stored.Size-1] ^= 1
		f.OverwriteStored(stored, intact)
		require.ErrorContains(t, odbtest.VerifyPack(f.Context, f.OpenColdView(), f.Bucket, stored), "footer")
	})
}

func TestUnknownVersionIsAnError(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		f.AddCompactedPack(f.AddRootCommit(1, 1)).Summary[0] = 4
		_, err := f.OpenColdView().Lookup(f.Context, f.Commits)
		require.ErrorContains(t, err, "unsupported stored pack version")
	})
}
