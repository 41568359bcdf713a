package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

const busyZipfExponent = 1.1

// Busy measures pushes to many active repositories at once, each push by a new agent to a new branch.
type Busy struct {
	Repositories     int           `help:"Number of repositories, with Zipf popularity." default:"30" positive:""`
	Rates            []float64     `help:"Pushes per second in consecutive phases of one run, such as 200,600,200 for an overload." default:"200" positive:""`
	Duration         time.Duration `help:"Length of each phase." default:"15s" positive:""`
	Windows          int           `help:"Number of intervals of each phase to report separately." default:"3"`
	RefLimitedTokens bool          `help:"Give each agent a token that may write only its own branches."`
	KillShare        float64       `help:"With --affinity, fraction of the instances that are killed at random times."`
}

// Run runs the workload.
func (w *Busy) Run(ctx context.Context, h *Harness) error {
	h.options.Peer = false // The peer has no store whose quota the repositories could share.
	if w.KillShare > 0 && !h.options.Cluster.Affinity {
		return errors.New("--kill-share requires --affinity, whose balancer retries the pushes of a killed instance")
	}
	repository, err := h.setUp(ctx, defaultInstanceCount, "default")
	if err != nil {
		return err
	}
	fixtures := make([]*fixture, w.Repositories)
	for index := range fixtures {
		fixtures[index] = h.newFixture(h.cluster, repository)
	}
	if err := h.importFixtures(ctx, fixtures...); err != nil {
		return err
	}
	arrivals := w.drawPhases(h.newRandom(pushStream))
	agents := addZipfAgents(h.newRandom(popularityStream), fixtures, len(arrivals))
	if err := preparePushes(ctx, agents); err != nil {
		return err
	}
	if w.RefLimitedTokens {
		if err := limitTokens(agents); err != nil {
			return err
		}
	}
	if err := h.resetInstances(ctx, fixtures[0], "", false); err != nil {
		return err
	}
	label := fmt.Sprintf("%g pushes/s, each for %s, on %d repositories", w.Rates, w.Duration, w.Repositories)
	run, err := h.measureRun(ctx, h.cluster, label, func(results *recorder) {
		duration := w.Duration * time.Duration(len(w.Rates))
		results.divideIntoWindows(w.Windows*len(w.Rates), duration)
		results.countByArrival()
		runLoads(results, func(results *recorder) { pushOnce(ctx, results, agents, arrivals) }, h.prepareKills(ctx, w.KillShare, duration))
		results.addWindows()
		results.addArrivalWindows()
	})
	if err != nil {
		return err
	}
	run.OfferedRate = slices.Max(w.Rates)
	addCostPerPush(run)
	h.logf("verifying")
	verifyFixtures(ctx, run, fixtures...)
	return nil
}

// drawPhases returns the sorted arrivals of all phases.
func (w *Busy) drawPhases(random *rand.Rand) (arrivals []time.Duration) {
	for index, rate := range w.Rates {
		for _, offset := range drawArrivals(random, getArrivalCount(rate, w.Duration), w.Duration) {
			arrivals = append(arrivals, time.Duration(index)*w.Duration+offset)
		}
	}
	return arrivals
}

func addZipfAgents(random *rand.Rand, fixtures []*fixture, agentCount int) (agents []*agent) {
	popularity := rand.NewZipf(random, busyZipfExponent, 1, uint64(len(fixtures)-1))
	for range agentCount {
		agents = append(agents, fixtures[popularity.Uint64()].addUnpreparedAgents(1)...)
	}
	return agents
}
