// Package commitbuilder creates a commit from file changes, as a pack to push.
package commitbuilder

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/odb"
)

// ErrInvalidChange reports a change that is malformed or does not apply to the base tree.
var ErrInvalidChange = errors.New("invalid change")

// Change writes or deletes one path.
type Change struct {
	// Path holds the components of the path.
	Path []string
	// IsDelete removes the file, or the directory with everything in it.
	IsDelete bool
	// Mode, if zero, is that of the existing file or, with an ID, submodule, or else object.ModeFile.
	Mode object.Mode
	// Content is the new content, unless ID names an existing blob or a submodule's commit.
	Content []byte
	ID      object.ID
}

// Request describes a commit.
type Request struct {
	Format object.Format
	// BaseTree is the tree that Changes apply to, or zero for the empty tree.
	BaseTree          object.ID
	Changes           []Change
	Parents           []object.ID
	Author, Committer object.Signature
	Message           string
}

// Result is a commit and a self-contained pack of its new objects.
type Result struct {
	ID     object.ID
	Commit object.Commit
	Pack   []byte
}

// builder accumulates new objects.
type builder struct {
	format  object.Format
	objects *odb.Snapshot
	pending []pendingObject
	isAdded map[object.ID]bool
}

type pendingObject struct {
	objectType object.Type
	content    []byte
}

// Build reads from objects only the directories on the changed paths. The
// result is untrusted input like any other pack, and needs the same validation.
func Build(ctx context.Context, objects *odb.Snapshot, request Request) (*Result, error) {
	commit, err := newCommitHeaders(request)
	if err != nil {
		return nil, err
	}
	root, err := planEdits(request.Changes)
	if err != nil {
		return nil, err
	}
	b := &builder{format: request.Format, objects: objects, isAdded: map[object.ID]bool{}}
	if err := b.loadDirectories(ctx, root, request.BaseTree); err != nil {
		return nil, err
	}
	entries, err := b.applyEdits(root)
	if err != nil {
		return nil, err
	}
	commit.Tree = b.addObject(object.TypeTree, object.EncodeTree(entries))
	result := &Result{ID: b.addObject(object.TypeCommit, object.EncodeCommit(commit)), Commit: commit}
	result.Pack, err = b.encodePack()
	return result, err
}

func newCommitHeaders(request Request) (object.Commit, error) {
	if strings.ContainsRune(request.Message, 0) {
		return object.Commit{}, fmt.Errorf("%w: the message contains a NUL byte", ErrInvalidChange)
	}
	author, authorErr := object.EncodeSignature(request.Author)
	committer, committerErr := object.EncodeSignature(request.Committer)
	if err := cmp.Or(authorErr, committerErr); err != nil {
		return object.Commit{}, fmt.Errorf("%w: %w", ErrInvalidChange, err)
	}
	message := strings.TrimSuffix(request.Message, "\n") + "\n"
	return object.Commit{Parents: request.Parents, Author: author, Committer: committer, Message: []byte(message)}, nil
}

func (b *builder) addObject(objectType object.Type, content []byte) object.ID {
	id := b.format.HashObject(objectType, content)
	if !b.isAdded[id] {
		b.isAdded[id], b.pending = true, append(b.pending, pendingObject{objectType, content})
	}
	return id
}

func (b *builder) encodePack() ([]byte, error) {
	var encoded bytes.Buffer
	writer, err := pack.NewWriter(&encoded, b.format, uint32(len(b.pending)))
	if err != nil {
		return nil, err
	}
	for _, pending := range slices.Backward(b.pending) { // As git does, write the commit first.
		if err := writer.WriteObject(pending.objectType, pending.content); err != nil {
			return nil, err
		}
	}
	_, err = writer.WriteTrailer()
	return encoded.Bytes(), err
}
