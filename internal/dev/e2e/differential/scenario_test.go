package differential

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/e2e"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack/packtest"
)

const versionCount = 3

// runForEachVersion runs only defaultVersion unless the long tests are enabled.
func runForEachVersion(t *testing.T, defaultVersion int, test func(t *testing.T, version int)) {
	for version := range versionCount {
		t.Run(fmt.Sprint("v", version), func(t *testing.T) {
			if version != defaultVersion {
				e2e.SkipUnlessLong(t)
			}
			t.Parallel()
			test(t, version)
		})
	}
}

func readScript(t *testing.T, path string) string {
	script, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(script)
}

func TestScenarios(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/scenarios/*.txt")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for index, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".txt"), func(t *testing.T) {
			t.Parallel()
			runForEachVersion(t, index%2*2, func(t *testing.T, version int) {
				startComparison(t, version).runScript(readScript(t, path))
			})
		})
	}
}

// No git command writes such a pack, so it replaces the one that git sends.
func TestDeltaBeforeItsBase(t *testing.T) {
	t.Parallel()
	base := []byte(strings.Repeat("line\n", 100))
	baseID, err := object.NewHasher(object.SHA1).HashObject(object.TypeBlob, base)
	require.NoError(t, err)
	target := string(base) + "appended\n"
	var builder packtest.Builder
	builder.AddRefDelta(baseID, packtest.CreateDelta(base, []byte(target)))
	builder.AddObject(object.TypeBlob, base)

	runForEachVersion(t, 0, func(t *testing.T, version int) {
		c := startComparison(t, version)
		for _, s := range []*side{c.packlog, c.reference} {
			s.workspace.WriteFile("target", target)
			s.workspace.WriteFile("reordered.pack", string(builder.BuildPack()))
		}
		c.runScript(`
			publish_history 1
			mv reordered.pack replacement.pack
			git -C source push origin "$(write_object source blob <target):refs/tags/blob"
			test ! -e replacement.pack`)
	})
}
