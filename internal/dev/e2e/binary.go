// Package e2e tests packlog as its users run it: the real executable, a cluster
// of processes and stock git. Its exported API is the harness of those tests.
package e2e

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// Variables that switch on the tests that need more than Go and git, or more time.
const (
	// MinIOVariable names a MinIO executable.
	MinIOVariable = "TEST_MINIO_BINARY"
	// ReleasesVariable names a directory with the executable of each earlier release, as VERSION/packlog.
	ReleasesVariable = "TEST_RELEASES_DIRECTORY"
	// LongVariable, if set, enables the tests that take more than a few seconds.
	LongVariable = "TEST_LONG"
	// RaceVariable, if set, builds the executable with the race detector.
	RaceVariable = "TEST_RACE_BINARY"
)

// scratchDirectory holds the executable for the duration of Main.
var scratchDirectory string

// buildEnvironment is that of "go test", whose compiled packages the build then
// reuses. A C compiler on the extended PATH would enable cgo and recompile them.
var buildEnvironment = os.Environ()

// Main runs the tests of a package that uses the harness. Call it from TestMain.
func Main(m *testing.M) {
	var err error
	if scratchDirectory, err = os.MkdirTemp("", "packlog-e2e-"); err != nil {
		panic(err)
	}
	// Scenarios and git hooks use bash and the POSIX utilities.
	if err := os.Setenv("PATH", os.Getenv("PATH")+":/usr/bin:/bin"); err != nil {
		panic(err)
	}
	exitCode := m.Run()
	if err := closeSharedCluster(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		exitCode = 1
	}
	_ = os.RemoveAll(scratchDirectory)
	os.Exit(exitCode)
}

// GetBinary returns the path of the packlog executable, which is built once.
func GetBinary(t testing.TB) string {
	t.Helper()
	binary, err := buildBinary()
	require.NoError(t, err)
	return binary
}

// GetMinIOBinary skips the test unless MinIOVariable is set.
func GetMinIOBinary(t testing.TB) string {
	t.Helper()
	return GetVariableOrSkip(t, MinIOVariable)
}

// GetVariableOrSkip returns the environment variable name, and skips the test unless it is set.
func GetVariableOrSkip(t testing.TB, name string) string {
	t.Helper()
	value := os.Getenv(name)
	if value == "" {
		t.Skipf("%s is not set", name)
	}
	return value
}

// SkipUnlessLong skips the test unless LongVariable is set.
func SkipUnlessLong(t testing.TB) {
	t.Helper()
	GetVariableOrSkip(t, LongVariable)
}

var buildBinary = sync.OnceValues(func() (string, error) {
	root, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	if err != nil {
		return "", fmt.Errorf("find the module root: %w", err)
	}
	binary := filepath.Join(scratchDirectory, "packlog")
	build := exec.Command("go", "build", "-buildvcs=false", "-ldflags=-w", fmt.Sprintf("-race=%t", os.Getenv(RaceVariable) != ""), "-o", binary, "./cmd/packlog")
	build.Dir, build.Env = strings.TrimSpace(string(root)), buildEnvironment
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build packlog: %w\n%s", err, output)
	}
	return binary, registerSources(build.Dir)
})

// registerSources opens every source directory. "go test" tracks the files in
// the directories that a test opens, so a change to the server then invalidates
// the cached result although the test does not import it.
func registerSources(root string) error {
	for _, directory := range []string{"cmd", "internal"} {
		if err := filepath.WalkDir(filepath.Join(root, directory), func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			return err
		}
	}
	return nil
}
