package repoimport

import (
	"cmp"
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
	if err := local.checkIsRepository(ctx); err != nil {
		return nil, err
	}
	if source.format, err = local.readFormat(ctx); err != nil {
		return nil, err
	}
	return source, local.readRefs(ctx, source)
}

// checkIsRepository fails if git would search the parents of r, and use an enclosing repository.
// GIT_CEILING_DIRECTORIES cannot prevent that for a path with a colon.
func (r localRepository) checkIsRepository(ctx context.Context) (err error) {
	for _, candidate := range []string{".git", "."} {
		if _, err = r.readOutput(ctx, "", "rev-parse", "--resolve-git-dir", candidate); err == nil {
			return nil
		}
	}
	if _, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		return fmt.Errorf("%s is not a git repository: %w", r, err)
	}
	return err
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
	_, err = r.runGit(ctx, revisions, output, "pack-objects", "--revs", "--thin", "--stdout", "--delta-base-offset", "--window=0", "--quiet")
	return err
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
	_, err := r.runGit(ctx, input, &output, arguments...)
	return output.String(), err
}

func (r localRepository) runGit(ctx context.Context, input string, output io.Writer, arguments ...string) (warnings string, err error) {
	var diagnostics strings.Builder
	command := exec.CommandContext(ctx, "git", arguments...)
	command.Dir, command.Stdin, command.Stdout, command.Stderr = string(r), strings.NewReader(input), output, &diagnostics
	// The repository of a calling hook must not take the place of r.
	inherited := slices.DeleteFunc(os.Environ(), func(variable string) bool {
		return strings.HasPrefix(variable, "GIT_") && !strings.HasPrefix(variable, "GIT_CONFIG")
	})
	// Grafts would hide parents that the pack needs, and readRefs needs untranslated warnings.
	command.Env = slices.Concat(inherited, []string{"GIT_NO_LAZY_FETCH=1", "GIT_GRAFT_FILE=", "LC_ALL=C"})
	if err := command.Run(); err != nil {
		return "", fmt.Errorf("git %s in %s: %w: %s", arguments[0], r, cmp.Or(ctx.Err(), err), strings.TrimSpace(diagnostics.String()))
	}
	return diagnostics.String(), nil
}
