package repository

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ErrNoStoredPack is the error of DescribePack for a truncated or foreign object.
var ErrNoStoredPack = errors.New("the object does not end with the footer of a stored pack")

// DescribePack returns, without its base, a stored pack that no state names. It reads the footer, which in an upload precedes the manifest.
func DescribePack(ctx context.Context, store objstore.Store, info objstore.ObjectInfo, isUpload bool) (*repostate.Pack, error) {
	const manifestLengthSize = 4
	size := info.Size
	if isUpload && size > manifestLengthSize {
		length, err := store.Get(ctx, info.Key, objstore.Range{Offset: -manifestLengthSize})
		if err != nil {
			return nil, err
		}
		size -= manifestLengthSize + int64(binary.BigEndian.Uint32(length))
	}
	encoded, err := storedpack.ReadFooter(size, func(offset, length int64) ([]byte, error) {
		return store.Get(ctx, info.Key, objstore.Range{Offset: offset, Length: length})
	})
	if err != nil {
		return nil, err
	}
	summary, err := storedpack.ParseSummary(encoded)
	if err != nil {
		return nil, ErrNoStoredPack
	}
	return &repostate.Pack{Key: info.Key, Size: size, ObjectCount: summary.ObjectCount, Summary: slices.Clone(encoded)}, nil
}
