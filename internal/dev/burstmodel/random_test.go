package burstmodel

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"time"
)

// deriveSeed returns a seed that depends only on the variable BURSTMODEL_SEED and on labels, not on the order of goroutines.
func deriveSeed(labels ...any) [sha256.Size]byte {
	return sha256.Sum256(fmt.Append(nil, os.Getenv("BURSTMODEL_SEED"), labels))
}

func newRandom(labels ...any) *rand.Rand { return rand.New(rand.NewChaCha8(deriveSeed(labels...))) }

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}
