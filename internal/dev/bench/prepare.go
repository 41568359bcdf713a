package bench

import (
	"context"
	"errors"
	"fmt"
)

// preparedRepositoryName is the repository that Prepare stores and Options.Prepared selects.
const preparedRepositoryName = "bench/prepared"

// Prepare imports, settles and ages a repository once, for later runs on copies of the store.
type Prepare struct{}

// Run fills the store.
func (*Prepare) Run(ctx context.Context, h *Harness) error {
	if h.options.Cluster.Data == "" && !h.options.Cluster.IsRunning() || h.options.Prepared {
		return errors.New("prepare requires --data or a running cluster, and excludes --prepared")
	}
	repository, err := h.setUp(ctx, 1, "default")
	if err != nil {
		return err
	}
	return h.importFixtures(ctx, h.newNamedFixture(h.cluster, repository, preparedRepositoryName))
}

// adoptPreparedRepository checks that the stored repository has the refs that the options describe.
func (h *Harness) adoptPreparedRepository(ctx context.Context, f *fixture) error {
	if _, err := f.planAging(h.options.Age); err != nil {
		return err
	}
	if _, err := f.listRefs(ctx, f.getInstanceClient(0)); err != nil {
		return fmt.Errorf("--prepared requires an unused copy of the store, and the repository options, --seed and --age of prepare: %w", err)
	}
	return nil
}
