package offboard

import (
	"cmp"
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/service/tenant"
)

// ResetSettings removes the settings and the cached usage of the namespace, which a later tenant must not inherit.
// It keeps the settings while one of remainders, the result of PurgeNames, may be a repository.
func (p Purger) ResetSettings(ctx context.Context, remainders []*Remainder) error {
	err := tenant.DeleteMeasurements(ctx, p.Store, p.Namespace)
	if slices.ContainsFunc(remainders, func(remainder *Remainder) bool { return remainder.Error != "" }) {
		return err
	}
	_, updateErr := p.Settings.UpdateSettings(ctx, p.Namespace, func(settings *tenant.Settings) error {
		*settings = tenant.Settings{}
		return nil
	})
	return cmp.Or(err, updateErr)
}
