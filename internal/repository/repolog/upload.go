package repolog

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// An upload is a stored pack or nothing, then a manifest, then the manifest's length.
const (
	manifestLengthSize = 4
	// suffixReadSize covers a usual push whole, and a usual manifest after a large pack.
	suffixReadSize = 64 << 10
)

func (c *Client) encodeManifest(operation *repostate.Operation) []byte {
	manifest := repostate.Manifest{Operation: operation}
	c.readRandom(manifest.Nonce[:])
	return manifest.Encode()
}

// newUploadBody returns the bytes of an upload of storedPack, which may be nil.
func newUploadBody(storedPack *io.SectionReader, manifest []byte) *io.SectionReader {
	trailer := binary.BigEndian.AppendUint32(manifest, uint32(len(manifest)))
	if storedPack == nil {
		return objstore.NewBody(trailer)
	}
	return io.NewSectionReader(concatenation{storedPack, trailer}, 0, storedPack.Size()+int64(len(trailer)))
}

// concatenation reads head followed by tail.
type concatenation struct {
	head *io.SectionReader
	tail []byte
}

func (c concatenation) ReadAt(target []byte, offset int64) (int, error) {
	headLength := int(max(0, min(int64(len(target)), c.head.Size()-offset)))
	if headLength > 0 {
		if count, err := c.head.ReadAt(target[:headLength], offset); count < headLength || headLength == len(target) {
			return count, err
		}
	}
	count, err := bytes.NewReader(c.tail).ReadAt(target[headLength:], max(0, offset-c.head.Size()))
	return headLength + count, err
}

// newProposal returns what every instance proposes for the upload under key, whose manifest holds operation.
func newProposal(key string, upload keys.Upload, operation *repostate.Operation) repostate.Proposal {
	if upload.HasPack {
		operation = withPackKey(*operation, key, upload.Base)
	}
	return repostate.Proposal{UploadWindow: getTicket(upload), Operation: operation}
}

func getTicket(upload keys.Upload) repostate.UploadWindow {
	return repostate.UploadWindow{ID: repostate.UploadID(upload.Hash[:]), Base: upload.Base, Expiry: upload.Expiry}
}

// readProposal reads the manifest of another instance's upload, starting with its last readSize bytes.
func (c *Client) readProposal(ctx context.Context, listed listedUpload, readSize int64) (repostate.Proposal, error) {
	if manifest, err := repostate.DecodeManifest([]byte(listed.inlineManifest)); err == nil && manifest.Operation.Pack != nil {
		return newProposal(listed.key, listed.upload, manifest.Operation), nil
	}
	suffix, err := c.store.Get(ctx, listed.key, objstore.Range{Offset: -readSize})
	if length := getTrailerLength(suffix); err == nil && length > len(suffix) {
		suffix, err = c.store.Get(ctx, listed.key, objstore.Range{Offset: -int64(length)})
	}
	if err != nil {
		return repostate.Proposal{}, err
	}
	manifest, packSuffix, err := parseUploadSuffix(suffix, listed.upload.HasPack)
	if err != nil {
		return repostate.Proposal{}, fmt.Errorf("read manifest of %s: %w", listed.key, err)
	}
	proposal := newProposal(listed.key, listed.upload, manifest.Operation)
	if pack := proposal.Operation.Pack; c.options.OnPackRead != nil && pack != nil && pack.Size == int64(len(packSuffix)) {
		c.options.OnPackRead(pack, bytes.NewReader(packSuffix))
	}
	return proposal, nil
}

// getTrailerLength returns the length of the manifest and its length field.
func getTrailerLength(suffix []byte) int {
	if len(suffix) < manifestLengthSize {
		return manifestLengthSize
	}
	return int(binary.BigEndian.Uint32(suffix[len(suffix)-manifestLengthSize:])) + manifestLengthSize
}

// parseUploadSuffix splits the end of an upload into its manifest and the bytes before it.
func parseUploadSuffix(suffix []byte, hasPack bool) (manifest *repostate.Manifest, packSuffix []byte, err error) {
	start := len(suffix) - getTrailerLength(suffix)
	if start < 0 {
		return nil, nil, fmt.Errorf("%w: upload is shorter than its manifest", repostate.ErrDamaged)
	}
	manifest, err = repostate.DecodeManifest(suffix[start : len(suffix)-manifestLengthSize])
	if err == nil && hasPack && manifest.Operation.Pack == nil {
		err = errors.Join(repostate.ErrDamaged, errors.New("manifest does not describe the upload's pack"))
	}
	return manifest, suffix[:start], err
}
