package repoimport

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// omittedRefWarning is all that git says about a ref that it cannot read. Its exit code is still 0.
var omittedRefWarning = regexp.MustCompile(`(?m)^warning: ignoring (?:broken ref|ref with broken name) (.*)$`)

// readRefs adds the refs of r to source. It fails if git may have omitted one, which an import would take for deleted.
func (r localRepository) readRefs(ctx context.Context, source *Source) error {
	if err := r.checkRefFiles(ctx, source); err != nil {
		return err
	}
	var listing strings.Builder
	// %(HEAD) is "*" for the current branch, and otherwise a space.
	warnings, err := r.runGit(ctx, "", &listing, "for-each-ref", "--format=%(HEAD)%(objectname) %(refname)")
	if err != nil {
		return err
	}
	for _, match := range omittedRefWarning.FindAllStringSubmatch(warnings, -1) {
		// Git 2.30 also warns of a dangling symbolic ref. A damaged target has a warning of its own.
		if _, err := r.readOutput(ctx, "", "symbolic-ref", "--quiet", "--", match[1]); err != nil {
			return fmt.Errorf("git cannot read the ref %.200q in %s: repair or delete it", match[1], r)
		}
	}
	for line := range strings.Lines(listing.String()) {
		if err := source.addRef(line[1:]); err != nil {
			return err
		}
		if _, name, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " "); line[0] == '*' && strings.HasPrefix(name, "refs/heads/") {
			source.headCandidates = []string{name}
		}
	}
	return nil
}

// checkRefFiles finds the damage for which git omits refs without a warning.
func (r localRepository) checkRefFiles(ctx context.Context, source *Source) error {
	output, err := r.readOutput(ctx, "", "rev-parse", "--git-common-dir")
	if err != nil {
		return err
	}
	gitDirectory := strings.TrimSuffix(output, "\n")
	if !filepath.IsAbs(gitDirectory) {
		gitDirectory = filepath.Join(string(r), gitDirectory)
	}
	// Git always writes a header, but other programs create the file empty.
	packedRefsPath := filepath.Join(gitDirectory, "packed-refs")
	if info, err := os.Stat(packedRefsPath); err == nil && info.Size() == 0 {
		source.deletionError = fmt.Errorf("%s is empty, and may have lost refs: restore that file, or delete it to confirm", packedRefsPath)
	}
	err = fs.WalkDir(os.DirFS(gitDirectory), "refs", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type() == fs.ModeSymlink {
			linkPath := filepath.Join(gitDirectory, path)
			if target, _ := os.Readlink(linkPath); !strings.HasPrefix(target, "refs/") { // A symbolic ref may be a dangling link.
				_, err = os.Stat(linkPath)
			}
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("git cannot read all refs in %s: %s", gitDirectory, err.Error()) // The source itself exists.
	}
	return nil
}
