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
	"github.com/veltrane/packlog/internal/process/admission"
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
// An older version that readLargeVersions cannot read gives an empty text if it has no line of the newer one, and otherwise an error.
func (b *blamer) readVersions(ctx context.Context, older, newer Entry) (before, after []byte, err error) {
	if err := b.reserveForComparisons(ctx, []object.ID{older.ID, newer.ID}); err != nil {
		return nil, nil, err
	}
	texts := b.newPatchWriter(ctx, nil)
	before, isOldWithinLimits, oldErr := texts.ReadText(patch.Version{Mode: object.ModeFile, ID: older.ID})
	after, isNewWithinLimits, newErr := texts.ReadText(patch.Version{Mode: object.ModeFile, ID: newer.ID})
	isOldWithinLimits = isOldWithinLimits || before != nil && linediff.IsWithinLimits(before)
	isNewWithinLimits = isNewWithinLimits || after != nil && linediff.IsWithinLimits(after)
	if err := cmp.Or(oldErr, newErr, ctx.Err()); err != nil || isOldWithinLimits && isNewWithinLimits {
		return before, after, err
	}
	if texts, err := b.readLargeVersions(ctx, older.ID, newer.ID); err != nil {
		return nil, nil, err
	} else if texts != nil {
		return texts[0], texts[1], nil
	}
	if isNewWithinLimits {
		if hasCommonLine, err := b.hasLineOf(ctx, older.ID, after); !hasCommonLine {
			return nil, after, err
		}
	}
	return nil, nil, fmt.Errorf("%w: an earlier version of path %.200q exceeds 64 MiB, 2,000,000 lines or the memory of a request", ErrWrongType, older.Path)
}

// readLargeVersions returns the blobs ids, or nil if one exceeds the limits of an earlier version, or their comparison the memory of a request.
func (b *blamer) readLargeVersions(ctx context.Context, ids ...object.ID) (texts [][]byte, _ error) {
	const maxSize, maxLineCount = 64 << 20, 2_000_000
	var byteCount int64
	sizes := make([]int64, len(ids))
	for index, id := range ids {
		var lineCount lineCounter
		size, content, err := b.OpenBlob(ctx, id)
		if err != nil {
			return nil, err
		}
		if size <= maxSize {
			_, err = admission.Copy(ctx, &lineCount, content)
		}
		if err := cmp.Or(err, content.Close()); err != nil || size > maxSize || lineCount > maxLineCount {
			return nil, err
		}
		sizes[index], byteCount = size, byteCount+linediff.EstimateTextMemory(size, int64(lineCount))
	}
	if totalBytes := b.retainedBytes + byteCount; admission.ClampMemory(ctx, totalBytes) < totalBytes {
		return nil, nil
	}
	if err := b.reserveIfLarge(byteCount); err != nil {
		return nil, err
	}
	for index, id := range ids {
		_, content, err := b.OpenBlob(ctx, id)
		if err != nil {
			return nil, err
		}
		texts = append(texts, make([]byte, sizes[index]))
		if _, err := io.ReadFull(content, texts[index]); err != nil {
			return nil, errors.Join(err, content.Close())
		} else if err := content.Close(); err != nil {
			return nil, err
		}
	}
	return texts, nil
}

// lineCounter is an io.Writer that counts line feeds.
type lineCounter int64

func (c *lineCounter) Write(data []byte) (int, error) {
	*c += lineCounter(bytes.Count(data, []byte("\n")))
	return len(data), nil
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
