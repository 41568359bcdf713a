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
	"strconv"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/repack"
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
	source := &Source{refs: make(map[string]object.ID), hasAllRefs: true, writePack: local.writePack, listCommits: local.listCommits}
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

// formatRevisions returns the input with which git selects the history of wants without that of haves.
func (r localRepository) formatRevisions(ctx context.Context, wants, haves []object.ID) (string, error) {
	// The line of an object that the source lacks has no "^".
	lookups, err := r.readOutput(ctx, formatIDs(haves), "cat-file", "--batch-check=^%(objectname)", "--buffer")
	exclusions := slices.DeleteFunc(slices.Collect(strings.Lines(lookups)), func(line string) bool { return line[0] != '^' })
	return formatIDs(wants) + strings.Join(exclusions, ""), err
}

func (r localRepository) listCommits(ctx context.Context, wants, haves []object.ID, limit repack.SegmentLimit, output io.Writer) error {
	if isSmall, err := r.isWithin(ctx, limit); isSmall || err != nil {
		return err
	}
	revisions, err := r.formatRevisions(ctx, wants, haves)
	if err != nil {
		return err
	}
	_, err = r.runGit(ctx, revisions, output, "rev-list", "--stdin", "--parents", "--date-order", "--reverse")
	return err
}

// isWithin reports whether all objects of r are known to be within limit.
func (r localRepository) isWithin(ctx context.Context, limit repack.SegmentLimit) (bool, error) {
	output, err := r.readOutput(ctx, "", "count-objects", "--verbose")
	counts := map[string]int64{}
	for line := range strings.Lines(output) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), ": ")
		counts[name], _ = strconv.ParseInt(value, 10, 64) // The value of "alternate" is a path.
	}
	_, hasAlternates := counts["alternate"]
	return !hasAlternates && counts["count"]+counts["in-pack"] <= int64(limit.ObjectCount) && (counts["size"]+counts["size-pack"])<<10 <= limit.ByteCount, err
}

func (r localRepository) writePack(ctx context.Context, wants, haves []object.ID, output io.Writer) error {
	revisions, err := r.formatRevisions(ctx, wants, haves)
	if err != nil {
		return err
	}
	// Stored deltas are reused. The search for new ones is left to packlog's repack.
	_, err = r.runGit(ctx, revisions, output, "pack-objects", "--revs", "--thin", "--stdout", "--delta-base-offset", "--window=0", "--no-use-bitmap-index", "--quiet")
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
	return r.pipeThroughGit(ctx, strings.NewReader(input), output, arguments...)
}

// mappingLimits bounds the part of the source's packs that git keeps resident.
var mappingLimits = []string{"-c", "core.packedGitLimit=192m", "-c", "core.multiPackIndex=false", "-c", "core.packedGitWindowSize=4m"}

// bareRepositorySetting overrides "explicit": the operator has named the source, and checkIsRepository excludes an enclosing one.
var bareRepositorySetting = []string{"-c", "safe.bareRepository=all"}

func (r localRepository) pipeThroughGit(ctx context.Context, input io.Reader, output io.Writer, arguments ...string) (warnings string, err error) {
	var diagnostics strings.Builder
	command := exec.CommandContext(ctx, "git", slices.Concat(mappingLimits, bareRepositorySetting, arguments)...)
	command.Dir, command.Stdin, command.Stdout, command.Stderr = string(r), input, output, &diagnostics
	// The repository of a calling hook must not take the place of r.
	inherited := slices.DeleteFunc(os.Environ(), func(variable string) bool {
		return strings.HasPrefix(variable, "GIT_") && !strings.HasPrefix(variable, "GIT_CONFIG")
	})
	// Grafts and replace refs would hide parents that the pack needs, and readRefs needs untranslated warnings.
	command.Env = slices.Concat(inherited, []string{"GIT_NO_LAZY_FETCH=1", "GIT_GRAFT_FILE=", "GIT_NO_REPLACE_OBJECTS=1", "LC_ALL=C"})
	if err := command.Run(); err != nil {
		return "", fmt.Errorf("git %s in %s: %w: %s", arguments[0], r, cmp.Or(ctx.Err(), err), strings.TrimSpace(diagnostics.String()))
	}
	return diagnostics.String(), nil
}
