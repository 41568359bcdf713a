package repogen

import (
	"fmt"

	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/git/object"
)

const defaultBranch = "refs/heads/main"

// ObjectCounts holds the number of objects that each kind of clone must receive.
type ObjectCounts struct {
	Full, Blobless int
}

// Add returns the sum of c and other.
func (c ObjectCounts) Add(other ObjectCounts) ObjectCounts {
	return ObjectCounts{Full: c.Full + other.Full, Blobless: c.Blobless + other.Blobless}
}

// Source describes the local repository that Load has read.
type Source struct {
	ObjectDirectory string
	Head            object.ID
}

// Repository is an immutable repository, ready to be pushed.
type Repository struct {
	// Refs starts with the default branch.
	Refs []gitclient.Ref
	// Pack holds every object that Refs reach.
	Pack   []byte
	Counts ObjectCounts
	// SnapshotCount is the number of objects in a depth-1 clone.
	SnapshotCount int
	// Source is the zero value for a generated repository.
	Source Source

	root              *node
	snapshotBlobCount int
	// commitTime is the Unix time of the default branch's tip.
	commitTime int64
	// editablePaths holds the files of about agentFileSize in root, in tree order.
	editablePaths []string
}

// GetHead returns the default branch.
func (r *Repository) GetHead() gitclient.Ref { return r.Refs[0] }

// GetImportRequest returns the push that creates the repository.
func (r *Repository) GetImportRequest() gitclient.PushRequest {
	updates := make([]gitclient.RefUpdate, len(r.Refs))
	for i, ref := range r.Refs {
		updates[i] = gitclient.RefUpdate{Name: ref.Name, New: ref.ID}
	}
	return gitclient.PushRequest{Updates: updates, Pack: r.Pack}
}

// String describes the size of the repository.
func (r *Repository) String() string {
	return fmt.Sprintf("%d objects, %.1f MB, %d refs", r.Counts.Full, float64(len(r.Pack))/1e6, len(r.Refs))
}

// setSnapshot records root as the tree of the default branch.
func (r *Repository) setSnapshot(root *node, commitTime int64) {
	r.root, r.commitTime = root, commitTime
	for filePath, file := range root.walk() {
		if isEditable(file.mode, len(file.content)) {
			r.editablePaths = append(r.editablePaths, filePath)
		}
	}
	counts := newSnapshotCounter(root).counts
	r.SnapshotCount += counts.Full
	r.snapshotBlobCount = counts.Full - counts.Blobless
}

func isEditable(mode object.Mode, size int) bool {
	return mode == object.ModeFile && size >= agentFileSize/2 && size <= agentFileSize*3/2
}

func encodeSignature(author string, unixTime int64) []byte {
	return fmt.Appendf(nil, "%s <%s@example.com> %d +0000", author, author, unixTime)
}

func encodeCommit(tree object.ID, signature []byte, message string, parents ...object.ID) (object.ID, []byte) {
	content := object.EncodeCommit(object.Commit{
		Tree: tree, Parents: parents, Author: signature, Committer: signature, Message: []byte(message),
	})
	return object.SHA1.HashObject(object.TypeCommit, content), content
}
