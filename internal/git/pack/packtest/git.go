package packtest

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
)

// GitRepository is a bare repository of stock git.
type GitRepository struct {
	Directory string
	t         testing.TB
}

// InitGitRepository creates an empty repository that is removed after the test.
func InitGitRepository(t testing.TB, format object.Format) *GitRepository {
	r := &GitRepository{Directory: t.TempDir(), t: t}
	r.RunGit(nil, "init", "--bare", "--template=", "--initial-branch=main", "--object-format="+format.String())
	return r
}

// TryGit runs git with input, and returns its standard output.
func (r *GitRepository) TryGit(input []byte, arguments ...string) ([]byte, error) {
	var stderr bytes.Buffer
	command := exec.CommandContext(r.t.Context(), "git", arguments...)
	command.Dir, command.Stdin, command.Stderr = r.Directory, bytes.NewReader(input), &stderr
	command.Env = []string{"PATH=" + os.Getenv("PATH"), "GIT_CONFIG_NOSYSTEM=1", "GIT_CONFIG_GLOBAL=" + os.DevNull}
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("git %s: %w: %s", arguments[0], err, &stderr)
	}
	return output, nil
}

// RunGit is TryGit for a command that must succeed.
func (r *GitRepository) RunGit(input []byte, arguments ...string) []byte {
	r.t.Helper()
	output, err := r.TryGit(input, arguments...)
	require.NoError(r.t, err)
	return output
}

// ImportHistory creates the branch main: a commit with 40 files in 4
// directories, and commitCount-1 more that each edit 3 of them.
func (r *GitRepository) ImportHistory(commitCount int) {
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
	r.RunGit(script.Bytes(), "fast-import", "--quiet")
}

// PackObjects returns a pack of the revision range, with newly searched deltas.
func (r *GitRepository) PackObjects(revisions string, options ...string) []byte {
	arguments := []string{"pack-objects", "--revs", "--stdout", "--quiet", "--no-reuse-delta", "--threads=1"}
	return r.RunGit([]byte(revisions+"\n"), append(arguments, options...)...)
}

// ReadBases is a pack.BaseReader over the repository, which must have all of ids.
func (r *GitRepository) ReadBases(_ context.Context, ids []object.ID, yield func(object.ID, object.Type, []byte) error) error {
	for _, id := range ids {
		header, content, _ := bytes.Cut(r.RunGit([]byte(id.String()), "cat-file", "--batch"), []byte{'\n'})
		objectType, err := object.ParseType(strings.Fields(string(header))[1])
		if err != nil {
			return err
		}
		if err := yield(id, objectType, content[:len(content)-1]); err != nil {
			return err
		}
	}
	return nil
}
