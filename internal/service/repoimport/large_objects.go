package repoimport

import (
	"context"
	"maps"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/service/ingest"
)

func (i *Importer) addMissingPointers(pointers ingest.MissingPointers) {
	maps.Copy(i.missingPointers, pointers)
}

// checkStoredBatch searches commits that an interrupted import has stored, and so has not reported, for Git LFS pointers.
func (i *Importer) checkStoredBatch(ctx context.Context, spool *pack.Spool) error {
	return i.Ingester.ReportMissingPointers(ctx, i.Repository, ingest.Request{Format: i.source.format, Pack: spool.NewReader(), OnMissingPointers: i.addMissingPointers})
}

// reportMissingLargeObjects follows the push of result, since only its refs tell whether another server has the objects of the batches.
func (i *Importer) reportMissingLargeObjects(ctx context.Context, result repolog.Result) error {
	if len(i.missingPointers) == 0 || i.OnMissingLargeObjects == nil {
		return nil
	}
	oids, err := i.Ingester.ListMissingLargeObjects(ctx, i.Repository, result.State, result.GetOperation().Push.Updates, i.missingPointers)
	if len(oids) > 0 { // Also after an error: a repeated import would find no new commit.
		i.OnMissingLargeObjects(oids)
	}
	return err
}
