package capture

import (
	"context"
	"crypto/sha256"
	"errors"

	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// captureSharedKeys captures what belongs to no repository. It runs last, so these keys are newer than every log.
func (a *attempt) captureSharedKeys(ctx context.Context) error {
	a.index.EmptyKeys = nil
	for _, root := range []string{keys.PeriodsRoot, keys.LinksRoot, keys.RelatedLogsRoot} {
		for info, err := range objstore.ListAll(ctx, a.source, objstore.ListQuery{Prefix: root}) {
			if err != nil {
				return err
			}
			_, _, isPeriods := keys.ParsePeriodsKey(info.Key)
			_, isRelatedSlot := keys.ParseRelatedSlotKey(info.Key)
			// An unchecked link is omitted, because a restore compares every fork with its sources.
			if _, isLink := keys.ParseLinkKey(info.Key); isPeriods || isLink || isRelatedSlot {
				a.index.EmptyKeys = append(a.index.EmptyKeys, info.Key)
			}
		}
	}
	return a.captureRevocations(ctx)
}

// captureRevocations keeps the last captured list if that of the source is damaged. Damaged settings of namespaces are only omitted.
func (a *attempt) captureRevocations(ctx context.Context) error {
	a.index.RevocationsProblem = ""
	revocations, err := a.options.ExportRevocations(ctx, a.source)
	if _, isReadError := errors.AsType[readError](err); err != nil && ctx.Err() == nil && (!isReadError || transfer.IsLost(err)) {
		if len(revocations) == 0 {
			a.index.RevocationsProblem = "the snapshot lacks the newest revocations: " + err.Error()
			return nil
		}
		a.index.RevocationsProblem = "the snapshot lacks the settings of some namespaces: " + err.Error()
	} else if err != nil || len(revocations) == 0 {
		return err
	}
	if sha256.Sum256(revocations) == a.index.Revocations.Hash {
		if _, err := a.backup.OpenIndex().ReadBlob(ctx, a.index.Revocations); !transfer.IsLost(err) {
			return err
		}
	}
	a.index.Revocations, err = a.newIndexWriter().WriteBlob(ctx, revocations)
	return err
}
