package maintenancetest

import (
	"context"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// SmallCohorts seals all covered packs but the newest two or three, in cohorts of three.
var SmallCohorts = job.CohortPolicy{UnsealedPackCount: 1, PackCount: 3}

// TrySealPacks covers the packs of a repository as if no merge took them, and seals them with SmallCohorts.
func (i *Instance) TrySealPacks(ctx context.Context, name reponame.Name) error {
	const segmentObjectCount = 12
	maintainer := maintenance.New(maintenance.Options{
		Store: i.Recorder, OpenRepository: i.Open, ThreadCount: 1, MemoryLimit: buildqueue.GetMemoryLimit(segmentObjectCount), Cohorts: SmallCohorts,
	})
	defer maintainer.Close()
	return maintainer.UpdateRoutingIndex(ctx, name)
}

// SealPacks requires TrySealPacks to leave a cohort.
func (i *Instance) SealPacks(name reponame.Name) {
	require.NoError(i.t, i.TrySealPacks(i.t.Context(), name))
	require.NotEmpty(i.t, i.Sync(name).ListCollapsedCohorts())
}
