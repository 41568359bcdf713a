package pack_test

import (
	"bytes"
	"crypto/sha1"
	"encoding/binary"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/git/pack/packtest"
)

func buildChainPack() []byte {
	var builder packtest.Builder
	builder.AddObject(object.TypeTag, make([]byte, 100))
	addChain(&builder, generateVersions(4, 300))
	return builder.BuildPack()
}

func TestIndexRefusesEveryTruncationAndBitFlip(t *testing.T) {
	data := buildChainPack()
	for length := range data {
		_, _, err := indexBytes(data[:length], pack.IndexOptions{})
		require.ErrorIs(t, err, pack.ErrTruncated, "length %d", length)
	}
	for bit := range 8 * len(data) {
		data[bit/8] ^= 1 << (bit % 8)
		_, _, err := indexBytes(data, pack.IndexOptions{})
		require.Error(t, err, "bit %d", bit)
		data[bit/8] ^= 1 << (bit % 8)
	}
}

func TestIndexRefusesMalformedEntries(t *testing.T) {
	base := []byte("base")
	for name, addEntry := range map[string]func(*packtest.Builder){
		"unknown type":       func(b *packtest.Builder) { b.AddObject(5, base) },
		"size too small":     func(b *packtest.Builder) { b.AddEntry(pack.EntryHeader{Type: object.TypeBlob, Size: 3}, base) },
		"size too large":     func(b *packtest.Builder) { b.AddEntry(pack.EntryHeader{Type: object.TypeBlob, Size: 5}, base) },
		"base inside entry":  func(b *packtest.Builder) { b.AddOffsetDelta(pack.HeaderSize+1, packtest.CreateDelta(base, base)) },
		"base before pack":   func(b *packtest.Builder) { b.AddOffsetDelta(-5, packtest.CreateDelta(base, base)) },
		"base is the delta":  func(b *packtest.Builder) { b.AddOffsetDelta(b.GetOffset(), packtest.CreateDelta(base, base)) },
		"wrong base size":    func(b *packtest.Builder) { b.AddOffsetDelta(pack.HeaderSize, []byte{5, 1, 1, 'x'}) },
		"copy past the base": func(b *packtest.Builder) { b.AddOffsetDelta(pack.HeaderSize, []byte{4, 4, 0x91, 1, 4}) },
		"result too short":   func(b *packtest.Builder) { b.AddOffsetDelta(pack.HeaderSize, []byte{4, 2, 1, 'x'}) },
		"result too long":    func(b *packtest.Builder) { b.AddOffsetDelta(pack.HeaderSize, []byte{4, 1, 2, 'x', 'y'}) },
		"reserved opcode":    func(b *packtest.Builder) { b.AddOffsetDelta(pack.HeaderSize, []byte{4, 1, 0, 1, 'x'}) },
		"no instruction":     func(b *packtest.Builder) { b.AddOffsetDelta(pack.HeaderSize, []byte{4, 0}) },
		"empty delta":        func(b *packtest.Builder) { b.AddOffsetDelta(pack.HeaderSize, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			var builder packtest.Builder
			builder.AddObject(object.TypeBlob, base)
			addEntry(&builder)
			for _, memoryLimit := range []int64{0, 1} {
				_, _, err := indexBytes(builder.BuildPack(), pack.IndexOptions{MemoryLimit: memoryLimit})
				require.ErrorIs(t, err, pack.ErrCorrupt)
			}
		})
	}
}

func TestIndexRefusesAPaddedSizeUnlessThePackIsStored(t *testing.T) {
	data := pack.Deflate(append(pack.AppendHeader(nil, 1), 0xb1, 0x80, 0x80, 0x80, 0x80, 0), []byte("x"))
	checksum := sha1.Sum(data)
	data = append(data, checksum[:]...)
	_, _, err := indexBytes(data, pack.IndexOptions{})
	require.ErrorContains(t, err, "padded")
	_, _, err = indexBytes(data, pack.IndexOptions{Limits: pack.NoLimits})
	require.NoError(t, err)
}

func requireLimitError(t *testing.T, err error, expected pack.LimitName) {
	t.Helper()
	var limitError *pack.LimitError
	require.ErrorAs(t, err, &limitError)
	require.Equal(t, expected, limitError.Name)
	require.ErrorContains(t, err, string(expected))
}

func TestIndexEnforcesLimitsExactly(t *testing.T) {
	data := buildChainPack()
	_, entries, err := indexBytes(data, pack.IndexOptions{})
	require.NoError(t, err)
	var largestSize int64
	for _, entry := range entries {
		largestSize = max(largestSize, entry.Size)
	}
	for name, newLimits := range map[pack.LimitName]func(shortfall int64) pack.Limits{
		pack.LimitPackSize:         func(n int64) pack.Limits { return pack.Limits{MaxPackSize: int64(len(data)) - n} },
		pack.LimitObjectSize:       func(n int64) pack.Limits { return pack.Limits{MaxObjectSize: largestSize - n} },
		pack.LimitParsedObjectSize: func(n int64) pack.Limits { return pack.Limits{MaxParsedObjectSize: 100 - n} },
		pack.LimitObjectCount:      func(n int64) pack.Limits { return pack.Limits{MaxObjectCount: 5 - n} },
		pack.LimitDeltaDepth:       func(n int64) pack.Limits { return pack.Limits{MaxDeltaDepth: 3 - n} },
	} {
		_, _, err = indexBytes(data, pack.IndexOptions{Limits: newLimits(0)})
		require.NoError(t, err, name)
		_, _, err = indexBytes(data, pack.IndexOptions{Limits: newLimits(1)})
		requireLimitError(t, err, name)
	}
}

// newRepeatDelta returns a delta whose result is repeatCount copies of a base of 64 KiB.
func newRepeatDelta(repeatCount int) []byte {
	delta := binary.AppendUvarint(binary.AppendUvarint(nil, 1<<16), uint64(repeatCount)<<16)
	return append(delta, bytes.Repeat([]byte{0x80}, repeatCount)...)
}

func TestIndexRefusesBombsWithLittleMemory(t *testing.T) {
	newDeltaBomb := func(baseType object.Type, deltaCount, repeatCount int) []byte {
		var builder packtest.Builder
		baseOffset := builder.AddObject(baseType, make([]byte, 1<<16))
		for range deltaCount {
			builder.AddOffsetDelta(baseOffset, newRepeatDelta(repeatCount))
		}
		return builder.BuildPack()
	}
	newDeclaredSize := func(objectType object.Type, size int64) []byte {
		var builder packtest.Builder
		builder.AddEntry(pack.EntryHeader{Type: objectType, Size: size}, nil)
		return builder.BuildPack()
	}
	for name, test := range map[string]struct {
		data     []byte
		expected string
	}{
		"object count":       {pack.AppendHeader(nil, 1<<32-1), string(pack.LimitObjectCount)},
		"absent objects":     {pack.AppendHeader(nil, 9_000_000), "unexpected end"},
		"blob size":          {newDeclaredSize(object.TypeBlob, 1<<50), string(pack.LimitObjectSize)},
		"absent blob":        {newDeclaredSize(object.TypeBlob, 1<<30), "declared size"},
		"tree size":          {newDeclaredSize(object.TypeTree, 1<<29), string(pack.LimitParsedObjectSize)},
		"delta result":       {newDeltaBomb(object.TypeBlob, 1, 1<<15), string(pack.LimitObjectSize)},
		"tree delta result":  {newDeltaBomb(object.TypeTree, 1, 1<<13), string(pack.LimitParsedObjectSize)},
		"many delta results": {newDeltaBomb(object.TypeBlob, 200, 1<<14), string(pack.LimitInflatedSize)},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, _, err := indexBytes(test.data, pack.IndexOptions{})
		runtime.ReadMemStats(&after)
		require.ErrorContains(t, err, test.expected, name)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(8<<20), name)
	}
}

// FuzzIndex appends the checksum, so that mutations reach delta resolution.
func FuzzIndex(f *testing.F) {
	versions := generateVersions(3, 80)
	stored := repository{}
	stored.addBlob(object.SHA1, versions[0])
	var thin packtest.Builder
	addRefDelta(&thin, versions[1], versions[2])
	thin.AddOffsetDelta(addRefDelta(&thin, versions[0], versions[1]), packtest.CreateDelta(versions[1], versions[0]))
	for _, data := range [][]byte{buildChainPack(), thin.BuildPack()} {
		f.Add(data[:len(data)-object.SHA1.Size()], false)
		f.Add(data[:len(data)-object.SHA1.Size()], true)
	}
	f.Fuzz(func(t *testing.T, data []byte, isMemoryLimited bool) {
		hash := object.SHA1.NewHash()
		hash.Write(data)
		options := pack.IndexOptions{ReadBases: stored.readBases, Limits: pack.Limits{MaxInflatedSize: 16 << 20}}
		if isMemoryLimited {
			options.MemoryLimit = 64
		}
		if completed, entries, err := indexBytes(hash.Sum(bytes.Clone(data)), options); err == nil {
			requireConsistent(t, object.SHA1, completed, entries)
		}
	})
}
