package packtest

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/veltrane/packlog/internal/git/gittest"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
)

// ImportHistory creates the branch main: a commit with 40 files in 4
// directories, and commitCount-1 more that each edit 3 of them.
func ImportHistory(t testing.TB, git gittest.Git, commitCount int) {
	t.Helper()
	random := rand.New(rand.NewPCG(uint64(commitCount), 0))
	files := make([][]byte, 40)
	for i := range files {
		files[i] = GenerateText(random, 4096)
	}
	var script bytes.Buffer
	for commit := range commitCount {
		fmt.Fprintf(&script, "commit refs/heads/main\ncommitter Test <test@example.com> %d +0000\ndata 6\nchange\n", 1_700_000_000+commit)
		changed := random.Perm(len(files))
		if commit > 0 {
			changed = changed[:3]
		}
		for _, i := range changed {
			files[i] = EditText(random, files[i])
			fmt.Fprintf(&script, "M 100644 inline directory%d/file%d.go\ndata %d\n%s\n", i%4, i, len(files[i]), files[i])
		}
	}
	git.Run(t, script.String(), "fast-import", "--quiet")
}

// PackObjects returns a pack of the revision range, with newly searched deltas.
func PackObjects(t testing.TB, git gittest.Git, revisions string, options ...string) []byte {
	t.Helper()
	arguments := []string{"pack-objects", "--revs", "--stdout", "--quiet", "--no-reuse-delta", "--threads=1"}
	return []byte(git.Run(t, revisions+"\n", append(arguments, options...)...))
}

// NewBaseReader returns a reader of the objects of git, which must have every requested one.
func NewBaseReader(t testing.TB, git gittest.Git) pack.BaseReader {
	return func(_ context.Context, ids []object.ID, yield func(object.ID, object.Type, []byte) error) error {
		for _, id := range ids {
			header, content, _ := strings.Cut(git.Run(t, id.String(), "cat-file", "--batch"), "\n")
			objectType, err := object.ParseType(strings.Fields(header)[1])
			if err != nil {
				return err
			}
			if err := yield(id, objectType, []byte(strings.TrimSuffix(content, "\n"))); err != nil {
				return err
			}
		}
		return nil
	}
}
