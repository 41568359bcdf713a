package admission

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyARequiredFileRevokesOthers(t *testing.T) {
	ctx := NewBudget(BudgetOptions{Pools: map[Resource]PoolOptions{Disk: {Capacity: 100}, Requests: {Capacity: 1}}}).NewContext(t.Context(), "acme/app", Low)
	var revokedIndexes []int
	var unregisterLast func()
	for index := range 3 {
		meter := NewDiskMeter(WithOptionalDisk(ctx))
		require.NoError(t, meter.SetSize(25))
		unregisterLast = RegisterRevocableFile(ctx, func() {
			revokedIndexes = append(revokedIndexes, index)
			meter.Close()
		})
	}

	require.ErrorIs(t, NewDiskMeter(WithOptionalDisk(ctx)).SetSize(20), ErrOverloaded)
	require.False(t, UseSpareDisk(ctx, 20, func() error { return nil }))
	require.ErrorIs(t, NewRequestMeter(ctx).SetSize(20), ErrOverloaded)
	require.Empty(t, revokedIndexes)

	required := NewDiskMeter(ctx)
	require.NoError(t, required.SetSize(20))
	require.Equal(t, []int{0}, revokedIndexes)

	unregisterLast()
	require.ErrorIs(t, required.SetSize(70), ErrOverloaded)
	require.Equal(t, []int{0, 1}, revokedIndexes)
}
