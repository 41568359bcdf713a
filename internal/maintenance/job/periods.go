package job

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// periodsSentinelKey exists if any period is recorded. Unlike a listing, a read of it cannot fail silently.
var periodsSentinelKey = keys.GetPeriodsKey(0, 0)

// RecordPeriods stores the periods of a server's policy if the grace is longer than its default, or the
// retention differs from it. From then on, a longer period is the default of every process on the bucket.
func (e *Environment) RecordPeriods(ctx context.Context, policy Policy) error {
	if policy.Grace <= DefaultGrace && cmp.Or(policy.Retention, DefaultRetention) == DefaultRetention {
		return nil
	}
	for _, key := range []string{periodsSentinelKey, keys.GetPeriodsKey(policy.Grace, policy.Retention)} {
		if err := objstore.PutShared(ctx, e.Store, key, objstore.NewBody(nil)); err != nil {
			return fmt.Errorf("store %s: %w", key, err)
		}
	}
	return nil
}

// serverPolicies holds the periods that servers have recorded. A period of 0 stands for the default.
type serverPolicies []Policy

func (e *Environment) LoadServerPolicies(ctx context.Context) (policies serverPolicies, _ error) {
	for page, err := range objstore.ListPages(ctx, e.Store, objstore.ListQuery{Prefix: keys.PeriodsRoot}) {
		if err != nil {
			return nil, fmt.Errorf("list the servers' periods: %w", err)
		}
		for _, info := range page.Objects {
			if grace, retention, ok := keys.ParsePeriodsKey(info.Key); ok {
				policies = append(policies, Policy{Grace: grace, Retention: retention})
			}
		}
	}
	if e.Store.GetProfile().MayOmitKeys && len(policies) == 0 {
		if _, err := e.Store.Get(ctx, periodsSentinelKey, objstore.Range{}); !errors.Is(err, objstore.ErrNotFound) {
			return nil, fmt.Errorf("confirm the empty listing of %s: %w", keys.PeriodsRoot, cmp.Or(err, objstore.ErrUnavailable))
		}
	}
	return policies, nil
}

// GetDefaultPolicy returns the longest periods among the defaults and s.
func (s serverPolicies) GetDefaultPolicy() Policy {
	longest := Policy{Grace: DefaultGrace, Retention: DefaultRetention}
	for _, server := range s {
		longest.Grace, longest.Retention = max(longest.Grace, server.Grace), max(longest.Retention, server.Retention)
	}
	return longest
}

// CompleteCommandPolicy fills in the periods and exceedsServerRetention for a collection outside a sweep.
func (s serverPolicies) CompleteCommandPolicy(policy Policy) Policy {
	policy = policy.withDefaults(s.GetDefaultPolicy())
	isShorter := func(server Policy) bool { return server.Retention != 0 && server.Retention < policy.Retention }
	policy.ExceedsServerRetention = isShorter(s.GetDefaultPolicy()) || slices.ContainsFunc(s, isShorter)
	return policy
}

func (e *Environment) ResolveCommandPolicy(ctx context.Context, policy Policy) (Policy, error) {
	servers, err := e.LoadServerPolicies(ctx)
	return servers.CompleteCommandPolicy(policy), err
}

// ResolvePolicy fills in the periods that policy leaves to the bucket's defaults.
func (e *Environment) ResolvePolicy(ctx context.Context, policy Policy) (Policy, error) {
	if !policy.UsesDefaultGrace && !policy.UsesDefaultRetention {
		return policy, nil
	}
	servers, err := e.LoadServerPolicies(ctx)
	return policy.withDefaults(servers.GetDefaultPolicy()), err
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
