package admissionhook

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A service or transport can add objects only by a commit.Upload with a StoredPack, or through a repository.LFSObjectWriter.
// A new file that does either must ask the admission hook first, and needs a test in internal/dev/e2e/admission_test.go.
func TestEveryWriterOfObjectsAsksTheHook(t *testing.T) {
	storesObjects := regexp.MustCompile(`\bStoredPack\b|\.OpenLFSObjectWriter\(|\.Submit(Durable)?\(`)
	asksHook := regexp.MustCompile(`\.(runAdmissionHook|AdmitLFSObject)\(`)
	var writers []string
	sources := os.DirFS("../..")
	for _, layer := range []string{"service", "transport"} {
		require.NoError(t, fs.WalkDir(sources, layer, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
				return err
			}
			source, err := fs.ReadFile(sources, path)
			if storesObjects.Match(source) {
				writers = append(writers, path)
				require.True(t, asksHook.Match(source), "%s stores objects without admission", path)
			}
			return err
		}))
	}
	require.Equal(t, []string{"service/ingest/transaction.go", "service/merge/lfs_objects.go", "transport/lfs/upload.go"}, writers)
}
