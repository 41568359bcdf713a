// Package commitbuilder creates a commit from file changes, as a pack to push.
package commitbuilder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/git/gitattributes"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
)

// ErrInvalidChange reports a change that is malformed or does not apply to the base tree.
var ErrInvalidChange = errors.New("invalid change")

// Change writes or deletes one path.
type Change struct {
	// Path has no empty component.
	Path string
	// IsDelete removes the file, or the directory with everything in it.
	IsDelete bool
	// Mode, if zero, is that of the existing file or, with an ID, submodule, or else object.ModeFile.
	Mode object.Mode
	// Content is the new content, unless ID names an existing blob or a submodule's commit.
	Content []byte
	ID      object.ID
	// Source, if not nil, replaces Content. It is read as a stream, until Result.WritePack returns.
	Source *io.SectionReader
}

// Request describes a commit.
type Request struct {
	// BaseTree is the tree that Changes apply to, or zero for the empty tree.
	BaseTree          object.ID
	Changes           []Change
	Parents           []object.ID
	Author, Committer object.Signature
	Message           string
	// ReserveMemory, if not nil, is called before Build loads directories and attributes that need byteCount of memory in total.
	ReserveMemory func(byteCount int64) error
}

// Result is a commit and its new objects.
type Result struct {
	ID     object.ID
	Commit object.Commit
	stage  *Stage
}

// WritePack writes a thin pack of the new objects to output. No delta or base exceeds maxDeltaBaseSize.
func (r *Result) WritePack(ctx context.Context, output io.Writer, maxDeltaBaseSize int64) error {
	_ = r.stage.encodeDeltas(ctx, min(maxDeltaBaseSize, maxDeltaInputBytes)) // An object whose base is unreadable stays whole.
	return r.stage.WritePack(ctx, output, r.ID)
}

// Build reads from objects only the directories on the changed paths. The
// result is untrusted input like any other pack, and needs the same validation.
func Build(ctx context.Context, objects *odb.View, request Request) (*Result, error) {
	commit, err := NewCommitHeaders(request)
	if err != nil {
		return nil, err
	}
	return runWithAllowance(request.ReserveMemory, func(allowance *memoryAllowance) (*Result, error) {
		stage := NewStage(objects)
		if commit.Tree, err = stage.buildTree(ctx, request, allowance); err != nil {
			return nil, err
		}
		stage.addReplacement(commit.Tree, object.TreeEntry{Mode: object.ModeTree, ID: request.BaseTree})
		return &Result{ID: stage.AddObject(object.TypeCommit, object.EncodeCommit(commit)), Commit: commit, stage: stage}, nil
	})
}

func (s *Stage) buildTree(ctx context.Context, request Request, allowance *memoryAllowance) (tree object.ID, _ error) {
	root, err := planEdits(request.Changes, allowance)
	if err == nil {
		err = s.loadDirectories(ctx, root, request.BaseTree, allowance)
	}
	if err == nil {
		tree, err = s.writeRootTree(ctx, root)
	}
	if err != nil {
		return tree, err
	}
	// The attributes are those of the new tree, since the commit may change them.
	contents := converter{stage: s, allowance: allowance, attributes: gitattributes.NewTree(attributeReader{s, allowance}, tree)}
	if err = contents.convertDirectory(ctx, root); err != nil || !contents.hasChanges {
		return tree, err
	}
	return s.writeRootTree(ctx, root)
}

// NewCommitHeaders returns the commit of request without its tree.
func NewCommitHeaders(request Request) (object.Commit, error) {
	if strings.ContainsRune(request.Message, 0) {
		return object.Commit{}, fmt.Errorf("%w: the message contains a NUL byte", ErrInvalidChange)
	}
	author, authorErr := object.EncodeSignature(request.Author)
	committer, committerErr := object.EncodeSignature(request.Committer)
	if err := cmp.Or(authorErr, committerErr); err != nil {
		return object.Commit{}, fmt.Errorf("%w: %w", ErrInvalidChange, err)
	}
	for _, signedAt := range []time.Time{request.Author.Time, request.Committer.Time} {
		if signedAt.Year() < 1970 { // Git cannot show such a local time.
			return object.Commit{}, fmt.Errorf("%w: local time %s is before 1970", ErrInvalidChange, signedAt.Format(time.RFC3339))
		}
	}
	message := strings.TrimSuffix(request.Message, "\n") + "\n"
	return object.Commit{Parents: request.Parents, Author: author, Committer: committer, Message: []byte(message)}, nil
}
