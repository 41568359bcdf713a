package admission_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/admission/admissiontest"
)

func TestResizeWithinShareLeavesRoomForOtherNamespaces(t *testing.T) {
	ctx, pool := admissiontest.NewContext(t, admission.Refs, 1600)
	openLease := func(repository string) *admission.Lease {
		return admission.OpenEmptyLease(admission.WithRepository(ctx, repository), admission.Refs)
	}
	var leases []*admission.Lease
	for _, repository := range []string{"acme/a", "acme/b", "acme/c", "acme/d", "acme/e"} {
		leases = append(leases, openLease(repository))
	}
	for _, expectedHeld := range []int64{1500, 1400} { // The first pass forces the last minAmount beyond the share.
		for _, lease := range leases {
			lease.ResizeWithinShare(100, 400)
		}
		assert.Equal(t, expectedHeld, pool.GetUsage().Held)
	}
	assert.False(t, openLease("acme/f").TryResize(25))
	assert.True(t, openLease("other/a").TryResize(25))
}

func TestShareUsageOmitsTheOptionalAmounts(t *testing.T) {
	budget := admission.NewBudget(admission.BudgetOptions{Pools: map[admission.Resource]admission.PoolOptions{admission.Refs: {Capacity: 1000}}})
	own := admission.OpenEmptyLease(budget.NewContext(t.Context(), "acme/app", admission.High), admission.Refs)
	own.ForceResize(5)
	for name, endOptionalAmount := range map[string]func(*admission.Lease){"release": (*admission.Lease).Release, "resize": func(lease *admission.Lease) { lease.ForceResize(0) }} {
		other := admission.OpenEmptyLease(budget.NewContext(t.Context(), "other/app", admission.High), admission.Refs)
		other.ResizeWithinShare(10, 200)
		other.ResizeWithinShare(10, 100)
		namespaceAmount, requiredAmount := own.GetShareUsage()
		assert.Equal(t, []int64{5, 15, 105}, []int64{namespaceAmount, requiredAmount, budget.GetPools()[admission.Refs].GetUsage().Held}, name)
		endOptionalAmount(other)
		_, requiredAmount = own.GetShareUsage()
		assert.EqualValues(t, 5, requiredAmount, name)
	}
}
