package repostate

import (
	"cmp"

	"github.com/veltrane/packlog/internal/git/object"
)

const mergeRequestMagic = "PLMR"

// MergeRequest is all that any instance needs to merge a client's sources into a ref.
type MergeRequest struct {
	MergeRequestHeader `cbor:"1,keyasint"`
	Actor              string        `cbor:"2,keyasint"`
	Sources            []MergeSource `cbor:"3,keyasint"`
	Message            string        `cbor:"5,keyasint,omitempty"`
	// RequiresUnchangedRef makes the request obsolete once the ref moves.
	RequiresUnchangedRef bool `cbor:"6,keyasint,omitempty"`
	// Refusal, unless it accepts, is the outcome that the log must record.
	Refusal Verdict `cbor:"7,keyasint,omitzero"`
	// Credential is nil in a request of release 0.2.0, which only its own call may merge.
	Credential *MergeCredential `cbor:"8,keyasint,omitempty"`
	// Version3Results and Version3ResultsSlot are never read. Only the keys under first-merge/ have them.
	Version3Results     []MergeResult `cbor:"9,keyasint,omitempty"`
	Version3ResultsSlot uint64        `cbor:"20,keyasint,omitempty"`
	// Version2Decided and Version2IsSquash are read only by DecodeMergeRequest. The first replaces the other fields.
	Version2Decided  *MergeRequest `cbor:"10,keyasint,omitempty"`
	Version2IsSquash bool          `cbor:"4,keyasint,omitempty"`
	// SourceDetails is the stored form of that part of each source. Only Encode and DecodeMergeRequest use it.
	SourceDetails []MergeSourceDetails `cbor:"11,keyasint,omitempty"`
	Method        MergeMethod          `cbor:"12,keyasint,omitempty"`
	// DeniedPaths holds the patterns of the paths that the credential may not change.
	DeniedPaths []string `cbor:"13,keyasint,omitempty"`
	// MaxBlobSize, unless 0, is the credential's limit on the inflated bytes of a new blob.
	MaxBlobSize int64 `cbor:"14,keyasint,omitempty"`
}

// MergeMethod selects the commits that a merge adds to its ref.
type MergeMethod uint8

// The values are stored in the bucket.
const (
	// ByMergeCommit adds a commit with the source as its second parent.
	ByMergeCommit MergeMethod = iota
	// BySquash adds that commit without the second parent.
	BySquash
	// ByRebase adds a copy of each commit of the source.
	ByRebase
	// ByFastForward adds the source's own commits.
	ByFastForward
	// ByRevert adds a commit that undoes the source, which the ref must reach.
	ByRevert
)

// MergeCredential is what a check for revocation needs besides the actor. It holds no secret.
type MergeCredential struct {
	TokenID string `cbor:"1,keyasint,omitempty"`
	// IssuedAt and ExpiresAt are in Unix seconds.
	IssuedAt  int64 `cbor:"2,keyasint"`
	ExpiresAt int64 `cbor:"3,keyasint"`
	// Repositories holds the repository patterns, to which the revocation of a namespace applies.
	Repositories []string `cbor:"4,keyasint,omitempty"`
}

// MergeRequestHeader is the part of a request that its key repeats.
type MergeRequestHeader struct {
	CreatedAt Timestamp `cbor:"1,keyasint"`
	// ObservedSlot is the slot of the state that the request was meant for.
	ObservedSlot uint64         `cbor:"2,keyasint"`
	ID           MergeRequestID `cbor:"3,keyasint"`
}

// MergeSource is a commit of the repository, and its name in commit messages.
type MergeSource struct {
	_                  struct{} `cbor:",toarray"`
	Label              string
	Commit             object.ID
	MergeSourceDetails `cbor:"-"`
}

// MergeSourceDetails holds the fields of a MergeSource that format version 2 lacks.
type MergeSourceDetails struct {
	// Ref is that of the MergedSource.
	Ref string `cbor:"1,keyasint,omitempty"`
	// Message and Author, an encoded signature, are those of the new commit unless they are empty.
	Message string `cbor:"2,keyasint,omitempty"`
	Author  string `cbor:"3,keyasint,omitempty"`
	// ForkCreatedSlot is the CreatedSlot of the other repository that has the source. It is 0 in a request of release 0.4.0.
	ForkCreatedSlot uint64 `cbor:"4,keyasint,omitempty"`
}

// DescribeSource returns the form in which the log holds source, which is one of r.
func (r *MergeRequest) DescribeSource(source MergeSource) MergedSource {
	return MergedSource{Commit: source.Commit, Ref: source.Ref, IsReverted: r.Method == ByRevert}
}

// Encode returns the stored form of the request.
func (r *MergeRequest) Encode() []byte {
	stored := *r
	stored.SourceDetails = nil
	for _, source := range r.Sources {
		stored.SourceDetails = append(stored.SourceDetails, source.MergeSourceDetails)
	}
	return encodeFrame(mergeRequestMagic, &stored)
}

// DecodeMergeRequest parses the stored form of a request.
func DecodeMergeRequest(data []byte) (*MergeRequest, error) {
	request, err := decodeFrame(mergeRequestMagic, data, func(r *MergeRequest) bool {
		r = cmp.Or(r.Version2Decided, r)
		return len(r.SourceDetails) <= len(r.Sources)
	})
	if err != nil {
		return nil, err
	}
	if request = cmp.Or(request.Version2Decided, request); request.Version2IsSquash {
		request.Method, request.Version2IsSquash = BySquash, false
	}
	for index, details := range request.SourceDetails {
		request.Sources[index].MergeSourceDetails = details
	}
	request.SourceDetails = nil
	return request, nil
}
