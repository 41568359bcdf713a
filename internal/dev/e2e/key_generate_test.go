package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestFailedKeyGenerationCanBeRepeated(t *testing.T) {
	t.Parallel()
	operator := NewWorkspace(t)
	result := operator.TryRun("", "bash", "-c", `ulimit -f 0; exec "$0" key generate token.key`, GetBinary(t))
	assert.Contains(t, result.Stderr, "file too large")
	operator.RunPacklog("key", "generate", "token.key")
}
