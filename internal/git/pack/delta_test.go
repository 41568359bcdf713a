package pack_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/git/pack/packtest"
)

// requireRoundTrip also checks that the size limit is exact.
func requireRoundTrip(t require.TestingT, base, target []byte) []byte {
	delta := packtest.CreateDelta(base, target)
	actual, err := pack.ApplyDelta([]byte("prefix"), base, delta)
	require.NoError(t, err)
	require.True(t, bytes.Equal(slices.Concat([]byte("prefix"), target), actual))
	require.Nil(t, pack.CreateDelta(nil, base, target, len(delta)-1))
	return delta
}

func TestDeltaSizeFollowsEdits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		base := packtest.GenerateText(random, rapid.IntRange(1, 200_000).Draw(t, "size"))
		target, editCount := base, rapid.IntRange(0, 20).Draw(t, "editCount")
		for range editCount {
			target = packtest.EditText(random, target)
		}
		require.LessOrEqual(t, len(requireRoundTrip(t, base, target)), 40+90*editCount)
	})
}

func TestDeltaSplitsLongCopies(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1 << 16, 1 << 24, 1<<24 + 1<<16} {
		base := make([]byte, size)
		require.Less(t, len(requireRoundTrip(t, base, slices.Concat(base, []byte("end"), base))), 50)
	}
}

func TestApplyDeltaReadsZeroLengthAs64KiB(t *testing.T) {
	actual, err := pack.ApplyDelta(nil, make([]byte, 1<<16), newRepeatDelta(3))
	require.NoError(t, err)
	require.Len(t, actual, 3<<16)
}

func TestCreateDeltaRefusesEmptyTarget(t *testing.T) {
	require.Nil(t, pack.CreateDelta(nil, []byte("base"), nil, 100))
}

func FuzzDelta(f *testing.F) {
	versions := generateVersions(2, 200)
	f.Add(versions[0], versions[1])
	f.Add(versions[0], packtest.CreateDelta(versions[0], versions[1]))
	f.Fuzz(func(t *testing.T, base, data []byte) {
		if len(data) > 0 {
			requireRoundTrip(t, base, data)
		}
		if result, err := pack.ApplyDelta(nil, base, data); err == nil {
			_, resultSize, _, _ := pack.ParseDeltaSizes(data)
			require.Len(t, result, int(resultSize))
		} else {
			require.ErrorIs(t, err, pack.ErrCorrupt)
		}
	})
}

func TestSamplingFindsOnlyRelatedContent(t *testing.T) {
	content := make([]byte, 128<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	var index pack.DeltaIndex
	index.Reset(content[:64<<10])
	for shift := range 32 {
		require.True(t, index.HasSampledMatch(content[32<<10+shift:96<<10]))
		require.False(t, index.HasSampledMatch(content[64<<10+shift:]))
	}
}
