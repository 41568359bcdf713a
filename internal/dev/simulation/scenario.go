package simulation

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/repository/logwriter"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

const (
	day           = 24 * time.Hour
	burstDuration = 800 * time.Millisecond
	// pacedBurstPushCount is enough uploads in open windows for a combiner to pace its slots.
	pacedBurstPushCount = 640
)

var (
	repositoryNames = []reponame.Name{"team/first", "team/second", "team/third"}
	strategies      = []logwriter.Strategy{logwriter.Cooperative, logwriter.Group, logwriter.Backoff}
)

// scenario holds the parameters of one seed. Each seed omits some operations and
// faults and favors others, which reaches rare states sooner than one fixed mix.
type scenario struct {
	instanceCount, operationCount int
	// burstPushCount is the number of pushes to own branches that arrive within burstDuration.
	burstPushCount int
	// strategy is empty if each instance draws its own.
	strategy      logwriter.Strategy
	manifestInKey bool
	grace         time.Duration
	retention     time.Duration
	meanGap       time.Duration
	maxClockSkew  time.Duration
	// operationWeights is indexed like workload, and faultWeights by fault.
	operationWeights, repositoryWeights, faultWeights []int
	faultProbability                                  float64
	// writeFaultFactor multiplies faultProbability for writes, which are few but decide the most.
	writeFaultFactor float64
	branchCount      int
	// hasManyRefs leads to delta checkpoints, and hasLargeBlobs to ranged reads and full repacks.
	hasManyRefs, hasLargeBlobs bool
	// segmentObjectCount is the object limit of a segment, or 0 for the default.
	segmentObjectCount int64
	// attachments is the zero value for the default, which no scenario reaches.
	attachments job.AttachmentPolicy
	// hasMergeQueue is Options.HasMergeQueue.
	hasMergeQueue bool
}

func newScenario(random *rand.Rand) scenario {
	s := scenario{
		instanceCount:     2 + random.IntN(7),
		operationCount:    30 + random.IntN(60),
		strategy:          drawElement(random, logwriter.Cooperative, logwriter.Cooperative, logwriter.Cooperative, logwriter.Group, logwriter.Backoff, ""),
		manifestInKey:     random.IntN(2) == 0,
		grace:             drawElement(random, 0, 0, 0, time.Second, maintenance.DefaultGrace),
		retention:         drawElement(random, 0, 0, 0, 2*time.Second, maintenance.DefaultRetention),
		meanGap:           drawLogUniform(random, 20*time.Millisecond, 600*time.Millisecond),
		maxClockSkew:      drawElement(random, 0, time.Second, 10*time.Minute, 3*time.Hour, 40*day),
		repositoryWeights: []int{8, drawElement(random, 0, 2, 6), drawElement(random, 0, 0, 2)},
		faultProbability:  drawElement(random, 0.003, 0.01, 0.03, 0.03, 0.1, 0.2),
		writeFaultFactor:  drawElement(random, 1.0, 3.0, 10.0),
		branchCount:       2 + random.IntN(len(branchNames)-1),
		hasManyRefs:       random.IntN(12) == 0,
		hasLargeBlobs:     random.IntN(30) == 0,
	}
	if draw := random.IntN(300); draw == 0 && s.strategy == logwriter.Cooperative {
		s.burstPushCount = pacedBurstPushCount
	} else if draw < 30 {
		s.burstPushCount = 30
	}
	for _, entry := range workload {
		s.operationWeights = append(s.operationWeights, entry.weight*drawElement(random, entry.minFactor, 1, 3))
	}
	for _, entry := range faults {
		s.faultWeights = append(s.faultWeights, entry.weight*drawElement(random, 0, 1, 1, 4))
	}
	return s
}

func (s *scenario) getPolicy() maintenance.Policy {
	return maintenance.Policy{Grace: s.grace, Retention: s.retention}
}

// getRetentionEnd returns the time until which no clock shows that anything is past its retention.
func (s *scenario) getRetentionEnd() time.Time { return time.Now().Add(s.retention - s.maxClockSkew) }

// getExactRetention returns the retention if all clocks agree on when it ends, and otherwise 0.
func (s *scenario) getExactRetention() time.Duration {
	if s.maxClockSkew > 0 {
		return 0
	}
	return s.retention
}

func (s *scenario) getFaultProbability(isWrite bool) float64 {
	if isWrite {
		return min(s.faultProbability*s.writeFaultFactor, 0.5)
	}
	return s.faultProbability
}

func (s *scenario) drawRepository(random *rand.Rand) reponame.Name {
	return repositoryNames[drawIndex(random, s.repositoryWeights)]
}

// drawArrivalGap gives bursts, steady traffic and, rarely, a long idle period.
func (s *scenario) drawArrivalGap(random *rand.Rand) time.Duration {
	switch percentile := random.IntN(100); {
	case percentile < 30:
		return drawLogUniform(random, 10*time.Microsecond, 10*time.Millisecond)
	case percentile < 98:
		return time.Duration(random.ExpFloat64() * float64(s.meanGap))
	default:
		return drawDelay(random) * 10
	}
}

func (s *scenario) drawClockOffset(random *rand.Rand) time.Duration {
	return time.Duration((2*random.Float64() - 1) * float64(s.maxClockSkew))
}

// drawDelay returns the length of a pause or of a write's delay. Most end while the workload runs.
func drawDelay(random *rand.Rand) time.Duration {
	if random.IntN(12) == 0 {
		return drawLogUniform(random, 10*time.Second, 30*day)
	}
	return drawLogUniform(random, 50*time.Millisecond, 10*time.Second)
}

func drawLogUniform(random *rand.Rand, lowest, highest time.Duration) time.Duration {
	return time.Duration(float64(lowest) * math.Pow(float64(highest)/float64(lowest), random.Float64()))
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

// drawIndex returns an index with a probability proportional to its weight, or 0 if all weights are 0.
func drawIndex(random *rand.Rand, weights []int) (selected int) {
	totalWeight := 0
	for index, weight := range weights {
		if totalWeight += weight; weight > 0 && random.IntN(totalWeight) < weight {
			selected = index
		}
	}
	return selected
}
