package pruning

import (
	"context"
	"errors"
	"math"

	"github.com/fxamacker/cbor/v2"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/frame"
)

const storedListVersion = 1

// The options are constants, so the constructor cannot fail.
var listDecoder, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32, ExtraReturnErrors: cbor.ExtraDecErrorUnknownField}.DecMode()

// loadList returns nil if key is absent, damaged or of another version. The caller must then rebuild the list.
func loadList[List any](ctx context.Context, run *job.Run, magic, key string) (*List, error) {
	data, err := objstore.CorruptionCheck{Store: run.Store}.TryGet(ctx, key, objstore.Range{})
	if errors.Is(err, objstore.ErrNotFound) || errors.Is(err, objstore.ErrCorrupt) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	list := new(List)
	if _, body, err := frame.Decode(magic, storedListVersion, storedListVersion, data); err != nil || listDecoder.Unmarshal(body, list) != nil {
		run.Logger.WarnContext(ctx, "rebuilding an unreadable list of a pruning", "key", key)
		return nil, nil
	}
	return list, nil
}

// storeList has no effect in a dry run, or in a purge, which deletes every list.
func storeList(ctx context.Context, run *job.Run, magic, key string, list any) error {
	if run.Policy.DryRun || run.Policy.IsPurge() || run.Policy.IsPartOfPurge() {
		return nil
	}
	body, err := cbor.Marshal(list)
	if err != nil {
		return err
	}
	return objstore.PutShared(ctx, run.Store, key, objstore.NewBody(frame.Encode(magic, storedListVersion, body)))
}
