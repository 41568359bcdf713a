package bench

import "context"

// Wake measures the first request to an idle repository on a cold instance, on one connection.
type Wake struct {
	Samples int `help:"Number of repositories. Each operation on each of them gets its own instance." default:"15" positive:""`
}

// Run runs the workload.
func (w *Wake) Run(ctx context.Context, h *Harness) error {
	const operationCount = 3
	h.options.Peer = false // The peer has no cold state.
	if _, err := h.setUp(ctx, operationCount*w.Samples, "small"); err != nil {
		return err
	}
	fixtures, agents, err := w.importRepositories(ctx, h)
	if err != nil {
		return err
	}
	if err := h.resetInstances(ctx, fixtures[0], "", false); err != nil {
		return err
	}
	run, err := h.measureRun(ctx, h.cluster, "idle repositories on cold instances", func(results *recorder) {
		// Instance 0 imported the repositories, so on a running cluster it is not cold.
		for offset, kind := range []cloneKind{shallowClone, fullClone} {
			h.measureCold(ctx, results, kind.operation, fixtures, func(index int) error {
				f := fixtures[index]
				return f.cloneAndSample(ctx, f.getInstanceClient(operationCount*index+offset+1), kind, true)
			})
		}
		h.measureCold(ctx, results, pushOperation, fixtures, func(index int) error {
			return agents[index].push(ctx, fixtures[index].getInstanceClient(operationCount*(index+1)))
		})
	})
	if err != nil {
		return err
	}
	h.logf("verifying")
	for _, f := range fixtures {
		f.verify(ctx, run)
	}
	return nil
}

// importRepositories returns different settled repositories, and an agent with a prepared push for each.
func (w *Wake) importRepositories(ctx context.Context, h *Harness) (fixtures []*fixture, agents []*agent, err error) {
	for index := range w.Samples {
		repository, err := h.createRepository(ctx, "small", h.options.Seed+uint64(index))
		if err != nil {
			return nil, nil, err
		}
		f := h.newFixture(h.cluster, repository)
		added, err := f.addAgents(ctx, 1)
		if err != nil {
			return nil, nil, err
		}
		fixtures, agents = append(fixtures, f), append(agents, added...)
	}
	return fixtures, agents, h.importFixtures(ctx, fixtures...)
}
