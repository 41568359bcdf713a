package logwriter

import (
	"bytes"
	"cmp"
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
	// suffixReadSize covers the manifest of nearly every push.
	suffixReadSize = 4 << 10
)

func (c *Client) encodeManifest(operation *repostate.Operation) []byte {
	manifest := repostate.Manifest{Operation: operation}
	c.process.ReadRandom(manifest.Nonce[:])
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

// encodeInlineManifest returns what the key of an upload repeats, or nil. Packs other
// than those of pushes keep a short key, because no client waits for their verdict.
func (c *Client) encodeInlineManifest(operation *repostate.Operation, hasPack bool) []byte {
	if c.options.ManifestInBodyOnly || hasPack && operation.Push == nil {
		return nil
	}
	return repostate.EncodeInlineManifest(operation, hasPack)
}

// newProposal returns what every instance proposes for the upload, whose manifest holds operation.
func (u listedUpload) newProposal(operation *repostate.Operation) repostate.Proposal {
	proposed := new(*operation)
	if u.hasPack {
		proposed = withPackKey(*operation, u.key, u.window.Base)
	}
	proposed.CutPosition()
	return repostate.Proposal{UploadWindow: u.window, Operation: proposed}
}

var errUndescribedPack = fmt.Errorf("%w: manifest does not describe the upload's pack", repostate.ErrDamaged)

// decodeInlineOperation fails unless the upload's key holds its manifest.
func (u listedUpload) decodeInlineOperation() (*repostate.Operation, error) {
	_, manifest := keys.CutManifest(u.key)
	operation, err := repostate.DecodeInlineManifest(manifest)
	if err != nil || u.hasPack && operation.Pack == nil {
		return nil, cmp.Or(err, errUndescribedPack)
	}
	return operation, nil
}

// largeManifestError reports a manifest that exceeds listedUpload.maxManifestSize.
type largeManifestError struct{ size int }

func (e *largeManifestError) Error() string { return fmt.Sprintf("the manifest has %d bytes", e.size) }

// readOperation reads the manifest of another instance's upload.
func (c *Client) readOperation(ctx context.Context, listed listedUpload) (*repostate.Operation, error) {
	ctx, leaveQueue, err := c.manifestReads.Enter(ctx, listed.key, suffixReadSize)
	if err != nil {
		return nil, err
	}
	defer leaveQueue()
	suffix, err := c.unmeteredStore.Get(ctx, listed.key, objstore.Range{Offset: -suffixReadSize})
	if length := getTrailerLength(suffix); err == nil && length > len(suffix) {
		if listed.maxManifestSize > 0 && length > listed.maxManifestSize {
			return nil, &largeManifestError{length}
		}
		suffix, err = c.unmeteredStore.Get(ctx, listed.key, objstore.Range{Offset: -int64(length)})
	}
	if err != nil {
		return nil, err
	}
	manifest, err := parseUploadSuffix(suffix, listed.hasPack)
	if err != nil {
		return nil, fmt.Errorf("read manifest of %s: %w", listed.key, err)
	}
	return manifest.Operation, nil
}

// isUnreadable reports whether readOperation will always fail with err.
func isUnreadable(err error) bool {
	return errors.Is(err, repostate.ErrDamaged) || errors.Is(err, repostate.ErrUnknownVersion)
}

// getTrailerLength returns the length of the manifest and its length field.
func getTrailerLength(suffix []byte) int {
	if len(suffix) < manifestLengthSize {
		return manifestLengthSize
	}
	return int(binary.BigEndian.Uint32(suffix[len(suffix)-manifestLengthSize:])) + manifestLengthSize
}

// parseUploadSuffix returns the manifest at the end of an upload.
func parseUploadSuffix(suffix []byte, hasPack bool) (*repostate.Manifest, error) {
	start := len(suffix) - getTrailerLength(suffix)
	if start < 0 {
		return nil, fmt.Errorf("%w: upload is shorter than its manifest", repostate.ErrDamaged)
	}
	manifest, err := repostate.DecodeManifest(suffix[start : len(suffix)-manifestLengthSize])
	if err == nil && hasPack && manifest.Operation.Pack == nil {
		return nil, errUndescribedPack
	}
	return manifest, err
}
