package merge

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The stored answer of a sourceDeletion has one of these bytes per source.
const keptSourceFlag, deletedSourceFlag = '0', '1'

// deleteSourcesOnce is deleteSources for the keyed request that the log decided as requestID. The first call that
// finishes stores its values of IsSourceDeleted, and every other returns those, whatever has happened to the branches since.
func (d *sourceDeletion) deleteSourcesOnce(ctx context.Context, requestID repostate.MergeRequestID, isCopy bool) error {
	key := keys.GetDerivedKey(d.target.repo.Name, keys.FirstMergeRequest, fmt.Sprintf("deletions/%x", requestID))
	if isCopy {
		if err := d.adoptStoredAnswer(ctx, key); !errors.Is(err, objstore.ErrNotFound) {
			return err
		}
	}
	if err := d.deleteSources(ctx); err != nil {
		return err
	}
	flags := bytes.Repeat([]byte{keptSourceFlag}, len(d.results))
	for index, result := range d.results {
		if result.IsSourceDeleted {
			flags[index] = deletedSourceFlag
		}
	}
	if err := d.target.store.Create(ctx, key, flags); !errors.Is(err, objstore.ErrExists) {
		return err
	}
	return d.adoptStoredAnswer(ctx, key)
}

func (d *sourceDeletion) adoptStoredAnswer(ctx context.Context, key string) error {
	flags, err := d.target.store.Get(ctx, key, objstore.Range{})
	if err != nil {
		return err
	}
	if len(flags) != len(d.results) || len(bytes.Trim(flags, string([]byte{keptSourceFlag, deletedSourceFlag}))) > 0 {
		return fmt.Errorf("%s is damaged: expected a flag for each of %d sources", key, len(d.results))
	}
	for index, flag := range flags {
		result := &d.results[index]
		if d.hasPushed && result.IsSourceDeleted && flag == keptSourceFlag {
			return fmt.Errorf("source %s was deleted after a concurrent copy had reported it as kept", d.request.Sources[index].Label)
		}
		result.IsSourceDeleted = flag == deletedSourceFlag
	}
	return nil
}
