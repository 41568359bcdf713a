package browse_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/revwalk"
	"github.com/veltrane/packlog/internal/service/browse"
)

func TestHistoryReservesMemoryOnlyForManyParents(t *testing.T) {
	for parentCount, expectedErr := range map[int]error{2: nil, 5000: admission.ErrTooLarge} {
		fixture := odbtest.NewFixture(t, object.SHA1, 1, 0)
		tip := fixture.AddRootCommit(1, 1)
		for range 10 {
			tip = fixture.AddCommit(nil, slices.Repeat([]object.ID{tip}, parentCount)...)
		}
		fixture.AddPack(fixture.ListReachable([]object.ID{tip}), nil)
		reader := browse.NewReader(nil, &repostate.State{}, fixture.OpenColdView())
		reader.ReserveMemory = func(int64) error { return admission.ErrTooLarge }

		for _, path := range []string{"", "file"} {
			_, _, err := reader.ListHistory(t.Context(), browse.HistoryQuery{Start: revwalk.HistoryPosition{Tip: tip}, Path: path, Limit: 100})
			require.ErrorIs(t, err, expectedErr)
		}
	}
}
