package repoimport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
)

// localRepository is the absolute path of a bare repository or of a work tree. Git reads
// it, because only git knows all of its layouts: alternates, linked work trees and reftables.
type localRepository string

func openDirectory(ctx context.Context, path string) (*Source, error) {
	path, err := filepath.Abs(path)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	if err != nil {
		return nil, err
	}
	local := localRepository(path)
	source := &Source{refs: make(map[string]object.ID), hasAllRefs: true, writePack: local.writePack}
	if source.format, err = local.readFormat(ctx); err != nil {
		return nil, err
	}
	// %(HEAD) is "*" for the current branch, and otherwise a space.
	listing, err := local.readOutput(ctx, "", "for-each-ref", "--format=%(HEAD)%(objectname) %(refname)")
	for line := range strings.Lines(listing) {
		if err = errors.Join(err, source.addRef(line[1:])); line[0] == '*' {
			_, name, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " ")
			source.headCandidates = []string{name}
		}
	}
	return source, err
}

func (r localRepository) readFormat(ctx context.Context) (object.Format, error) {
	output, err := r.readOutput(ctx, "", "rev-parse", "--is-shallow-repository", "--show-object-format")
	if err != nil {
		return 0, err
	}
	isShallow, formatName, _ := strings.Cut(strings.TrimSpace(output), "\n")
	if isShallow == "true" {
		return 0, fmt.Errorf("%s is a shallow clone: run 'git fetch --unshallow' there first", r)
	}
	return object.ParseFormat(formatName)
}

func (r localRepository) writePack(ctx context.Context, wants, haves []object.ID, output io.Writer) error {
	// The line of an object that the source lacks has no "^".
	lookups, err := r.readOutput(ctx, formatIDs(haves), "cat-file", "--batch-check=^%(objectname)", "--buffer")
	if err != nil {
		return err
	}
	exclusions := slices.DeleteFunc(slices.Collect(strings.Lines(lookups)), func(line string) bool { return line[0] != '^' })
	revisions := formatIDs(wants) + strings.Join(exclusions, "")
	// Stored deltas are reused. The search for new ones is left to packlog's repack.
	return r.runGit(ctx, revisions, output, "pack-objects", "--revs", "--thin", "--stdout", "--delta-base-offset", "--window=0", "--quiet")
}

func formatIDs(ids []object.ID) string {
	var lines strings.Builder
	for _, id := range ids {
		lines.WriteString(id.String() + "\n")
	}
	return lines.String()
}

func (r localRepository) readOutput(ctx context.Context, input string, arguments ...string) (string, error) {
	var output strings.Builder
	err := r.runGit(ctx, input, &output, arguments...)
	return output.String(), err
}

func (r localRepository) runGit(ctx context.Context, input string, output io.Writer, arguments ...string) error {
	var diagnostics strings.Builder
	command := exec.CommandContext(ctx, "git", arguments...)
	command.Dir, command.Stdin, command.Stdout, command.Stderr = string(r), strings.NewReader(input), output, &diagnostics
	// Neither an enclosing repository nor that of a calling hook may take the place of r.
	inherited := slices.DeleteFunc(os.Environ(), func(variable string) bool {
		return strings.HasPrefix(variable, "GIT_") && !strings.HasPrefix(variable, "GIT_CONFIG")
	})
	command.Env = slices.Concat(inherited, []string{"GIT_CEILING_DIRECTORIES=" + filepath.Dir(string(r)), "GIT_NO_LAZY_FETCH=1"})
	if err := command.Run(); err != nil {
		return fmt.Errorf("git %s in %s: %w: %s", arguments[0], r, err, strings.TrimSpace(diagnostics.String()))
	}
	return nil
}
