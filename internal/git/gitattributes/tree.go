package gitattributes

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
)

const (
	// MaxTotalSize bounds the files that a Tree parses, and with them its memory.
	MaxTotalSize = 4 << 20
	// maxTreeStepCount bounds the time of all lookups of a Tree to about 10 s.
	maxTreeStepCount = 2_000_000_000
)

// ErrTooLarge reports files that exceed MaxTotalSize, or the steps of an Evaluator.
var ErrTooLarge = errors.New(FileName + " files exceed a limit")

// Objects reads the trees and the files of a Tree.
type Objects interface {
	ReadTree(ctx context.Context, id object.ID) ([]object.TreeEntry, error)
	ReadSize(ctx context.Context, id object.ID) (int64, error)
	ReadBlob(ctx context.Context, id object.ID) ([]byte, error)
}

// Tree finds the rules that a checkout of a git tree has. It reads only the ancestors of the
// paths that it is asked for, each once. It is not safe for concurrent use.
type Tree struct {
	objects   Objects
	root      directory
	totalSize int64
	evaluator *Evaluator
}

type directory struct {
	id    object.ID
	rules *Rules
	// subdirectories is nil until the directory is read.
	subdirectories map[string]*directory
}

// NewTree returns the Tree of root, which is zero for an empty tree. It reads nothing.
func NewTree(objects Objects, root object.ID) *Tree {
	return &Tree{objects: objects, root: directory{id: root}, evaluator: NewEvaluator(maxTreeStepCount)}
}

// ReadValues returns the attributes names of the file filePath, which need not exist.
func (t *Tree) ReadValues(ctx context.Context, filePath string, names ...string) (Values, error) {
	rules, err := t.readRules(ctx, filePath)
	if err != nil {
		return nil, err
	}
	return t.evaluator.GetValues(ctx, rules, filePath, names...)
}

func (t *Tree) readRules(ctx context.Context, filePath string) (rules *Rules, err error) {
	for current, prefixLength := &t.root, 0; current != nil && !current.id.IsZero(); {
		if current.subdirectories == nil {
			if err := t.readDirectory(ctx, current, filePath[:prefixLength], rules); err != nil {
				return nil, err
			}
		}
		rules = current.rules
		name, _, isDirectory := strings.Cut(filePath[prefixLength:], "/")
		if !isDirectory {
			break
		}
		current, prefixLength = current.subdirectories[name], prefixLength+len(name)+1
	}
	return rules, nil
}

func (t *Tree) readDirectory(ctx context.Context, current *directory, prefix string, rules *Rules) error {
	entries, err := t.objects.ReadTree(ctx, current.id)
	if err != nil {
		return err
	}
	subdirectories := map[string]*directory{}
	for _, entry := range entries {
		switch mode := entry.Mode.Canonicalize(); {
		case mode == object.ModeTree:
			subdirectories[string(entry.Name)] = &directory{id: entry.ID}
		case mode.IsRegularFile() && string(entry.Name) == FileName: // Git does not follow a symbolic link here.
			content, err := t.readFile(ctx, entry.ID)
			if err != nil {
				return err
			}
			rules = rules.AddFile(prefix, content)
		}
	}
	current.rules, current.subdirectories = rules, subdirectories
	return nil
}

func (t *Tree) readFile(ctx context.Context, id object.ID) ([]byte, error) {
	size, err := t.objects.ReadSize(ctx, id)
	if err != nil {
		return nil, err
	}
	if t.totalSize += size; t.totalSize > MaxTotalSize {
		return nil, fmt.Errorf("%w: together they have more than %d bytes", ErrTooLarge, MaxTotalSize)
	}
	return t.objects.ReadBlob(ctx, id)
}
