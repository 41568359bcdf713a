package object

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// No published collision starts with a git object header, so the test hashes
// the SHAttered file in sha1cd's module without one.
func TestDetectingHasherRefusesCollisionAttack(t *testing.T) {
	directory, err := exec.CommandContext(t.Context(), "go", "list", "-m", "-f", "{{.Dir}}", "github.com/pjbgf/sha1cd").Output()
	require.NoError(t, err)
	attack, err := os.ReadFile(filepath.Join(strings.TrimSpace(string(directory)), "test/testdata/files/shattered-1.pdf"))
	require.NoError(t, err)

	hasher := NewDetectingHasher(SHA1)
	_, err = hasher.Write(attack)
	require.NoError(t, err)
	_, err = hasher.ComputeID()
	require.ErrorIs(t, err, ErrCollision)

	_, err = hasher.HashObject(TypeBlob, attack)
	require.NoError(t, err, "the header shifts the attack's blocks")
}
