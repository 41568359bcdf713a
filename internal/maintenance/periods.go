package maintenance

import (
	"context"
	"fmt"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// RecordPeriods stores the periods of a server's policy if one is longer than its
// default. From then on, that period is the default of every process on the bucket.
func (m *Maintainer) RecordPeriods(ctx context.Context, policy Policy) error {
	if policy.Grace <= DefaultGrace && policy.Retention <= DefaultRetention {
		return nil
	}
	key := keys.GetPeriodsKey(policy.Grace, policy.Retention)
	if err := m.options.Store.Put(ctx, key, objstore.NewBody(nil)); err != nil {
		return fmt.Errorf("store %s: %w", key, err)
	}
	return nil
}

// loadDefaultPolicy returns the longest periods among the defaults and those that servers have recorded.
func (m *Maintainer) loadDefaultPolicy(ctx context.Context) (Policy, error) {
	longest := Policy{Grace: DefaultGrace, Retention: DefaultRetention}
	for info, err := range objstore.ListAll(ctx, m.options.Store, objstore.ListQuery{Prefix: keys.PeriodsRoot}) {
		if err != nil {
			return Policy{}, fmt.Errorf("list the servers' periods: %w", err)
		}
		if grace, retention, ok := keys.ParsePeriodsKey(info.Key); ok {
			longest.Grace, longest.Retention = max(longest.Grace, grace), max(longest.Retention, retention)
		}
	}
	return longest, nil
}

// resolvePolicy fills in the periods that policy leaves to the bucket's defaults.
func (m *Maintainer) resolvePolicy(ctx context.Context, policy Policy) (Policy, error) {
	if !policy.UsesDefaultGrace && !policy.UsesDefaultRetention {
		return policy, nil
	}
	defaults, err := m.loadDefaultPolicy(ctx)
	return policy.withDefaults(defaults), err
}

func (p Policy) withDefaults(defaults Policy) Policy {
	if p.UsesDefaultGrace {
		p.Grace, p.UsesDefaultGrace = defaults.Grace, false
	}
	if p.UsesDefaultRetention {
		p.Retention, p.UsesDefaultRetention = defaults.Retention, false
	}
	return p
}
