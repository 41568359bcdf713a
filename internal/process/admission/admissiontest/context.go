// Package admissiontest gives tests a Budget that limits one resource.
package admissiontest

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/process/admission"
)

// NewContext returns the context of a request, in a Budget that has only the returned pool.
func NewContext(t testing.TB, resource admission.Resource, capacity int64) (context.Context, *admission.Pool) {
	budget := admission.NewBudget(admission.BudgetOptions{Pools: map[admission.Resource]admission.PoolOptions{resource: {Capacity: capacity}}})
	return budget.NewContext(t.Context(), "acme/app", admission.High), budget.GetPools()[resource]
}

// NewBusyContext is NewContext with a capacity of 1, which other work holds for busyTime.
func NewBusyContext(t testing.TB, resource admission.Resource, busyTime time.Duration) (context.Context, *admission.Pool) {
	ctx, pool := NewContext(t, resource, 1)
	lease, err := pool.Acquire(t.Context(), 1)
	require.NoError(t, err)
	time.AfterFunc(busyTime, lease.Release)
	return ctx, pool
}
