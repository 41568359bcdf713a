package pack_test

import (
	"bytes"
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
)

// repository holds the blobs that a thin pack may omit.
type repository map[object.ID][]byte

func (r repository) addBlob(format object.Format, content []byte) object.ID {
	id := format.HashObject(object.TypeBlob, content)
	r[id] = content
	return id
}

func (r repository) readBases(_ context.Context, ids []object.ID, yield func(object.ID, object.Type, []byte) error) error {
	for _, id := range ids {
		if content, found := r[id]; found {
			if err := yield(id, object.TypeBlob, content); err != nil {
				return err
			}
		}
	}
	return nil
}

func hashBlob(content []byte) object.ID { return object.SHA1.HashObject(object.TypeBlob, content) }

// indexBytes returns the completed pack and its entries.
func indexBytes(data []byte, options pack.IndexOptions) ([]byte, []pack.Entry, error) {
	indexed, err := pack.Index(context.Background(), bytes.NewReader(data), options)
	if err != nil {
		return nil, nil, err
	}
	defer indexed.Spool.Close()
	completed, err := io.ReadAll(indexed.Spool.NewReader())
	return completed, indexed.Entries, err
}

// requireConsistent checks that entries tile data, a self-contained pack without
// duplicates, and that following their bases rebuilds objects with their IDs.
func requireConsistent(t require.TestingT, format object.Format, data []byte, entries []pack.Entry) map[object.ID][]byte {
	objectCount, err := pack.ParseHeader(data)
	require.NoError(t, err)
	require.Len(t, entries, int(objectCount))
	contents := make(map[object.ID][]byte)
	offset := int64(pack.HeaderSize)
	for i, entry := range entries {
		require.Equal(t, offset, entry.Offset)
		offset += entry.Length
		content := rebuildObject(t, format, data, entries, i, contents)
		require.EqualValues(t, len(content), entry.Size)
		require.Equal(t, format.HashObject(entry.Type, content), entry.ID)
	}
	require.Len(t, contents, len(entries))
	hash := format.NewHash()
	hash.Write(data[:offset])
	require.Equal(t, hash.Sum(nil), data[offset:])
	return contents
}

func rebuildObject(t require.TestingT, format object.Format, data []byte, entries []pack.Entry, index int, contents map[object.ID][]byte) []byte {
	entry := &entries[index]
	if content, found := contents[entry.ID]; found {
		return content
	}
	header, compressed, err := pack.ReadEntry(format, bytes.NewReader(data), entry, nil)
	require.NoError(t, err)
	content, _, err := pack.Inflate(nil, compressed, header.Size)
	require.NoError(t, err)
	baseIndex, hasBase := pack.FindEntry(entries, entry.BaseOffset)
	require.Equal(t, header.IsDelta(), hasBase)
	if hasBase {
		content, err = pack.ApplyDelta(nil, rebuildObject(t, format, data, entries, baseIndex, contents), content)
		require.NoError(t, err)
	}
	contents[entry.ID] = content
	return content
}

// requireBlobs indexes data and checks that the result holds exactly the expected blobs.
func requireBlobs(t *testing.T, data []byte, options pack.IndexOptions, expected ...[]byte) {
	t.Helper()
	completed, entries, err := indexBytes(data, options)
	require.NoError(t, err)
	contents := requireConsistent(t, object.SHA1, completed, entries)
	require.Len(t, contents, len(expected))
	for _, content := range expected {
		require.Contains(t, contents, hashBlob(content))
	}
}
