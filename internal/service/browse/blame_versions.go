package browse

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"

	"github.com/veltrane/packlog/internal/git/linediff"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/patch"
)

// listPreviousVersions returns the file of current in each parent, up to the first that has its content. equalIndex is that parent's index, or -1.
// As in git, renames count only if no parent has that content at the same path.
func (b *blamer) listPreviousVersions(ctx context.Context, current *suspect) (versions []Entry, equalIndex int, err error) {
	versions = make([]Entry, len(current.commit.Parents))
	for _, followsRenames := range []bool{false, true} {
		for index, parent := range current.commit.Parents {
			if versions[index].Mode != 0 {
				continue
			}
			if versions[index], err = b.findPreviousVersion(ctx, current, parent, followsRenames); err != nil || versions[index].ID == current.file.ID {
				return versions, index, err
			}
		}
	}
	return versions, -1, nil
}

// readVersions returns two versions of a file, also if they are binary: git compares those by line too.
// An oversized older version gives an empty text if it has no line of the newer one, and otherwise an error.
func (b *blamer) readVersions(ctx context.Context, older, newer Entry) (before, after []byte, err error) {
	if err := b.reserveForComparisons(ctx, []object.ID{older.ID, newer.ID}); err != nil {
		return nil, nil, err
	}
	texts := b.newPatchWriter(ctx, nil)
	before, isText, oldErr := texts.ReadText(patch.Version{Mode: object.ModeFile, ID: older.ID})
	after, _, newErr := texts.ReadText(patch.Version{Mode: object.ModeFile, ID: newer.ID})
	if err := cmp.Or(oldErr, newErr, ctx.Err()); err != nil || isText || before != nil && linediff.IsWithinLimits(before) {
		return before, after, err
	}
	hasCommonLine, err := b.hasLineOf(ctx, older.ID, after)
	if hasCommonLine {
		err = fmt.Errorf("%w: an earlier version of path %.200q exceeds 16 MiB or 500,000 lines", ErrWrongType, older.Path)
	}
	return nil, after, err
}

// hasLineOf reports whether the blob id, which it streams, has one of the lines of text.
func (b *blamer) hasLineOf(ctx context.Context, id object.ID, text []byte) (bool, error) {
	var hash maphash.Hash
	isLineOfText := map[uint64]bool{}
	for line := range bytes.Lines(text) {
		isLineOfText[maphash.Bytes(hash.Seed(), line)] = true
	}
	_, content, err := b.OpenBlob(ctx, id)
	if err != nil {
		return false, err
	}
	defer content.Close()
	for lines := bufio.NewReader(content); err == nil || errors.Is(err, bufio.ErrBufferFull); {
		var part []byte
		part, err = lines.ReadSlice('\n')
		if _, _ = hash.Write(part); !errors.Is(err, bufio.ErrBufferFull) {
			if isLineOfText[hash.Sum64()] {
				return true, nil
			}
			hash.Reset()
		}
		err = cmp.Or(ctx.Err(), err)
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return false, err
}
