package repository

import (
	"context"
	"errors"
	"io"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ErrAdmissionFailed is wrapped by the error for a write on which the AdmissionHook got no decision. Clients may see only this text.
var ErrAdmissionFailed = errors.New("the admission service did not decide the write")

// AdmissionRefusalError is the decision against a write. Its text is for the client.
type AdmissionRefusalError string

func (r AdmissionRefusalError) Error() string { return string(r) }

// AdmissionHook returns nil if write may be stored, and otherwise an AdmissionRefusalError or another error.
type AdmissionHook func(ctx context.Context, name reponame.Name, write *ProposedWrite) error

// ProposedWrite is a validated write, of which the store has nothing yet.
type ProposedWrite struct {
	Actor   string
	Updates []repostate.RefUpdate
	Options []string
	// Content is a self-contained git pack of Format, or one Git LFS object if IsLFSObject.
	Content     *io.SectionReader
	Format      object.Format
	IsLFSObject bool
	// Entries describes all of Content, ordered by offset. The entry of a Git LFS object has its OID, and no type.
	Entries []pack.Entry
	// NewObjects holds those of Entries that the repository lacks.
	NewObjects []NewObject
}

// NewObject is an object that a write adds.
type NewObject struct {
	// EntryIndex refers to ProposedWrite.Entries.
	EntryIndex int
	// Paths holds each path at which a commit of the write has this blob.
	Paths []string
}

// HasAdmissionHook reports whether AdmitWrite can refuse a write.
func (r *Repository) HasAdmissionHook() bool { return r.admissionHook != nil }

// AdmitWrite must succeed before a client's objects are stored. Package ingest calls it for every pack. It requires HasAdmissionHook.
func (r *Repository) AdmitWrite(ctx context.Context, write *ProposedWrite) error {
	return r.admissionHook(ctx, r.Name, write)
}

// AdmitLFSObject must succeed before a client's Git LFS object is passed to an LFSObjectWriter. content has the SHA-256 oid.
func (r *Repository) AdmitLFSObject(ctx context.Context, actor, oid string, content *io.SectionReader) error {
	if !r.HasAdmissionHook() {
		return nil
	}
	id, err := object.SHA256.ParseID(oid)
	if err != nil {
		return err
	}
	return r.AdmitWrite(ctx, &ProposedWrite{
		Actor: actor, Content: content, IsLFSObject: true,
		Entries: []pack.Entry{{ID: id, Size: content.Size(), Length: content.Size()}}, NewObjects: []NewObject{{}},
	})
}
