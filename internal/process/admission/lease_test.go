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
