package job

// ForkPolicy has the thresholds of the work that limits what forks keep. The defaults are derived in journal/cheap-forks.md.
type ForkPolicy struct {
	// RetainedCohortSize is the number of replaced packs that forks keep from which those leave the checkpoints.
	RetainedCohortSize int
	// MinDroppedBytes is the least size of the inherited packs that a fork drops while it keeps others.
	MinDroppedBytes int64
}

var defaultForkPolicy = ForkPolicy{RetainedCohortSize: 72, MinDroppedBytes: 1 << 20}
