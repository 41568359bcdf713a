package repoimport

import (
	"context"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/service/ingest"
)

// checkStoredBatch searches commits that an interrupted import has stored, and so has not reported, for Git LFS pointers.
func (i *Importer) checkStoredBatch(ctx context.Context, spool *pack.Spool) error {
	return i.Ingester.CollectMissingPointers(ctx, i.Repository, ingest.Request{Format: i.source.format, Pack: spool.NewReader(), ImportedPointers: i.missingPointers})
}

// reportMissingLFSObjects ignores the repetitions of a validation.
func (i *Importer) reportMissingLFSObjects(oids []string) {
	if len(oids) > 0 && !i.hasReportedOIDs && i.OnMissingLFSObjects != nil {
		i.hasReportedOIDs = true
		i.OnMissingLFSObjects(oids)
	}
}
