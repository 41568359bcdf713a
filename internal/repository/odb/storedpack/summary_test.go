package storedpack_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// newBuilder returns a builder for a pack with one byte for each of ids.
func newBuilder(t testing.TB, ids []object.ID) *storedpack.Builder {
	entries := make([]pack.Entry, len(ids))
	for index, id := range ids {
		entries[index] = pack.Entry{ID: id, Type: object.TypeBlob, Offset: int64(pack.HeaderSize + index)}
	}
	source := objstore.NewBody(make([]byte, pack.HeaderSize+len(ids)+object.SHA1.Size()))
	builder, err := storedpack.NewBuilder(object.SHA1, source, entries)
	require.NoError(t, err)
	return builder
}

func generateIDs(count int, prefix ...byte) (ids []object.ID) {
	for index := range count {
		raw := object.SHA1.HashObject(object.TypeBlob, []byte{byte(index), byte(index >> 8)}).Bytes()
		copy(raw, prefix)
		ids = append(ids, object.NewID(raw))
	}
	return ids
}

func TestFindObjectAmongSkewedIDs(t *testing.T) {
	for _, prefix := range [][]byte{nil, {0, 0}, {0xff, 0xff, 0xff}, {7, 7, 7, 7}} {
		ids := generateIDs(1001, prefix...)
		stored := newBuilder(t, ids[:1000]).OpenPack()
		for index := range ids {
			var row storedpack.Row
			position, isFound, err := stored.FindObject(&blockcache.Access{}, &ids[index], &row)
			require.NoError(t, err)
			require.Equal(t, index < 1000, isFound)
			require.EqualValues(t, index%1000, position)
		}
	}
}

func TestSummaryOfASmallPushIsSmall(t *testing.T) {
	var trailer bytes.Buffer
	summary, _, err := newBuilder(t, generateIDs(10)).WriteTrailer(&trailer, nil)
	require.NoError(t, err)
	require.Len(t, summary, 48)
	require.True(t, bytes.HasSuffix(trailer.Bytes(), storedpack.EncodeFooter(summary)))
}

func FuzzParseSummary(f *testing.F) {
	for _, count := range []int{0, 3, 2000} {
		for _, graph := range []*storedpack.Graph{nil, {}} {
			summary, _, err := newBuilder(f, generateIDs(count)).WriteTrailer(&bytes.Buffer{}, graph)
			require.NoError(f, err)
			f.Add(summary)
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		summary, err := storedpack.ParseSummary(encoded)
		if err != nil {
			return
		}
		filter, _ := storedpack.GetFilter(encoded, summary.ObjectCount)
		require.Equal(t, summary.Filter, filter)
		reparsed, err := storedpack.ParseSummary(summary.Encode())
		require.NoError(t, err)
		require.Equal(t, summary, reparsed)
	})
}
