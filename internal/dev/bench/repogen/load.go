package repogen

import (
	"bytes"
	"context"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/veltrane/packlog/internal/dev/bench/stockgit"
	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/git/object"
)

// Load reads the branches and tags of the local SHA-1 repository at directory with stock git.
// The branch of its HEAD becomes refs/heads/main, replacing any other branch with that name.
func Load(ctx context.Context, directory string) (*Repository, error) {
	repository, git := &Repository{}, stockgit.Directory(directory)
	for _, step := range []func(context.Context, stockgit.Directory) error{
		repository.loadRefs, repository.loadPack, repository.loadSnapshot,
	} {
		if err := step(ctx, git); err != nil {
			return nil, fmt.Errorf("load repository %s: %w", directory, err)
		}
	}
	return repository, nil
}

func (r *Repository) loadRefs(ctx context.Context, git stockgit.Directory) error {
	head, err := git.Run(ctx, "rev-parse", "--verify", "HEAD")
	if err != nil {
		return err
	}
	listing, err := git.Run(ctx, "for-each-ref", "--format=%(objectname) %(refname) %(*objectname)", "refs/heads", "refs/tags")
	if err != nil {
		return err
	}
	for line := range strings.Lines(head + " " + defaultBranch + "\n" + listing) {
		fields := strings.Fields(line)
		id, err := object.SHA1.ParseID(fields[0])
		if err != nil {
			return err
		}
		if len(r.Refs) == 0 || fields[1] != defaultBranch {
			r.Refs = append(r.Refs, gitclient.Ref{Name: fields[1], ID: id})
		}
		if slices.Contains(fields[2:], head) {
			r.SnapshotCount++ // include-tag adds this annotated tag to a depth-1 clone.
		}
	}
	return nil
}

func (r *Repository) loadPack(ctx context.Context, git stockgit.Directory) (err error) {
	var revisions []byte
	for _, ref := range r.Refs {
		revisions = fmt.Appendln(revisions, ref.ID)
	}
	if r.Counts.Full, err = git.CountWithBitmaps(ctx, revisions); err != nil {
		return err
	}
	if r.Counts.Blobless, err = git.CountWithBitmaps(ctx, revisions, "--filter=blob:none"); err != nil {
		return err
	}
	r.Source.Head = r.GetHead().ID
	if r.Source.ObjectDirectory, err = git.Run(ctx, "rev-parse", "--path-format=absolute", "--git-path", "objects"); err != nil {
		return err
	}
	r.Pack, err = git.RunWithInput(ctx, revisions, "pack-objects", "--revs", "--stdout", "--delta-base-offset", "--quiet")
	return err
}

func (r *Repository) loadSnapshot(ctx context.Context, git stockgit.Directory) error {
	commitTime, err := git.Run(ctx, "log", "-1", "--format=%ct")
	if err != nil {
		return err
	}
	unixTime, err := strconv.ParseInt(commitTime, 10, 64)
	if err != nil {
		return err
	}
	listing, err := git.Run(ctx, "ls-tree", "-r", "-t", "-l", "-z", "--full-tree", "HEAD")
	if err != nil {
		return err
	}
	children, editableFiles, err := parseTreeListing(listing)
	if err != nil {
		return err
	}
	if err := loadContents(ctx, git, editableFiles); err != nil {
		return err
	}
	r.setSnapshot(assembleDirectory(".", children), unixTime)
	return nil
}

// parseTreeListing returns the nodes in git ls-tree's output by directory, and the
// files that agents may edit, whose content is allocated but not read.
func parseTreeListing(listing string) (children map[string][]*node, editableFiles []*node, err error) {
	children = map[string][]*node{}
	for line := range strings.SplitSeq(strings.TrimSuffix(listing, "\x00"), "\x00") {
		attributes, filePath, _ := strings.Cut(line, "\t")
		file := &node{name: path.Base(filePath)}
		var objectType, id, sizeText string
		if _, err := fmt.Sscanf(attributes, "%o %s %s %s", &file.mode, &objectType, &id, &sizeText); err != nil {
			return nil, nil, fmt.Errorf("parse tree entry %q: %w", line, err)
		}
		if file.id, err = object.SHA1.ParseID(id); err != nil {
			return nil, nil, err
		}
		if size, err := strconv.Atoi(sizeText); err == nil && isEditable(file.mode, size) {
			file.content = make([]byte, size)
			editableFiles = append(editableFiles, file)
		}
		children[path.Dir(filePath)] = append(children[path.Dir(filePath)], file)
	}
	return children, editableFiles, nil
}

func loadContents(ctx context.Context, git stockgit.Directory, files []*node) error {
	var input []byte
	for _, file := range files {
		input = fmt.Appendln(input, file.id)
	}
	output, err := git.RunWithInput(ctx, input, "cat-file", "--batch")
	if err != nil {
		return err
	}
	for _, file := range files {
		_, output, _ = bytes.Cut(output, []byte{'\n'})
		output = bytes.TrimPrefix(output[copy(file.content, output):], []byte{'\n'})
	}
	return nil
}

func assembleDirectory(directory string, children map[string][]*node) *node {
	nodes := children[directory]
	for i, child := range nodes {
		if child.mode == object.ModeTree {
			nodes[i] = assembleDirectory(path.Join(directory, child.name), children)
		}
	}
	slices.SortFunc(nodes, func(a, b *node) int { return strings.Compare(a.name, b.name) })
	return newDirectory(path.Base(directory), nodes)
}
