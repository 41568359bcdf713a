package doctor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// checkedPrefixes holds the top-level prefixes that no other check uses.
var checkedPrefixes = []string{
	keys.CohortsRoot, keys.DerivedRoot, keys.DueRoot, keys.RelatedLogsRoot, keys.HeadsRoot, keys.HintsRoot, keys.LFSRoot, keys.LinksRoot, keys.LocationRoot, keys.LogRoot, keys.LostRoot,
	keys.PacksRoot, keys.PeriodsRoot, keys.PurgesRoot, keys.RatesRoot, keys.RestoreRoot, keys.RevocationsRoot, path.Dir(keys.WebhookSubscriptionKey) + "/",
	keys.SettingsRoot, keys.SweepsRoot, keys.UploadsRoot, keys.UsageRoot, keys.WebhooksRoot,
}

// checkPrefixes finds a policy that allows only some prefixes. It writes nothing, since running instances read those keys.
func (e *examination) checkPrefixes(ctx context.Context) (string, error) {
	var failedPrefixes []string
	var firstErr error
	for _, prefix := range checkedPrefixes {
		absentKey := prefix + path.Base(e.keyPrefix)
		_, err := e.store.List(ctx, objstore.ListQuery{Prefix: absentKey})
		if err == nil {
			_, err = e.store.Get(ctx, absentKey, objstore.Range{})
		}
		if err != nil && !errors.Is(err, objstore.ErrNotFound) {
			failedPrefixes, firstErr = append(failedPrefixes, prefix), cmp.Or(firstErr, err)
		}
		if errors.Is(err, objstore.ErrUnavailable) { // Each further request would take its whole retry period.
			break
		}
	}
	if firstErr != nil {
		return "", fmt.Errorf("cannot list or read under %v: %w", failedPrefixes, firstErr)
	}
	return fmt.Sprintf("LIST and GET under each of %d", len(checkedPrefixes)), nil
}
