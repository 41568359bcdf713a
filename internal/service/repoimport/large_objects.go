package repoimport

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/service/ingest"
)

func (i *Importer) addMissingLargeObjects(oids []string) {
	i.missingOIDs = append(i.missingOIDs, oids...)
}

// checkStoredBatch searches commits that an interrupted import has stored, and so has not reported, for Git LFS pointers.
func (i *Importer) checkStoredBatch(ctx context.Context, spool *pack.Spool) error {
	oids, err := i.Ingester.ListMissingLargeObjects(ctx, i.Repository, ingest.Request{Format: i.source.format, Pack: spool.NewReader()})
	i.addMissingLargeObjects(oids)
	return err
}

// reportMissingLargeObjects follows the push of result, since only its refs tell whether another server has the objects of the batches.
func (i *Importer) reportMissingLargeObjects(ctx context.Context, result repolog.Result) error {
	oids := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(i.missingOIDs))), func(oid string) bool {
		_, exists := result.State.LargeObjects.Get(oid)
		return exists
	})
	if len(oids) == 0 || i.OnMissingLargeObjects == nil {
		return nil
	}
	hasURL, err := i.Ingester.HasLFSServerURL(ctx, i.Repository, result.State, result.GetOperation().Push.Updates)
	if !hasURL { // Also after an error: a repeated import would find no new commit.
		i.OnMissingLargeObjects(oids)
	}
	return err
}
