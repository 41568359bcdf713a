package admissionhook

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// stagedLayout is what a reader of a staged write must know. The plaintext is RowCount rows, ordered by ID, and then the content.
type stagedLayout struct {
	SecretKey             [32]byte
	RowCount, ContentSize int64
	Format                object.Format
	IsLFSObject           bool
}

// stagedWrite is the content of a write in the bucket, where every instance can read it. It is encrypted with a
// key that only the token holds, so a copy that outlives a crash, or that a versioned bucket keeps, reveals nothing.
type stagedWrite struct {
	repository reponame.Name
	stagedLayout
}

// row describes one entry of the content.
type row struct {
	// ID is padded with zeros.
	ID                   [sha256.Size]byte
	Offset, Length, Size int64
	// BaseRow is the index of the delta base, or -1.
	BaseRow int32
	IsNew   bool
}

var rowSize = int64(binary.Size(row{}))

func newStagedWrite(name reponame.Name, write *repository.ProposedWrite) stagedWrite {
	staged := stagedWrite{name, stagedLayout{RowCount: int64(len(write.Entries)), ContentSize: write.Content.Size(), Format: write.Format, IsLFSObject: write.IsLFSObject}}
	_, _ = rand.Read(staged.SecretKey[:]) // It never fails.
	return staged
}

func (s stagedWrite) getStoreKey() string {
	return keys.GetDerivedKey(s.repository, keys.StagedWrite, fmt.Sprintf("%x", sha256.Sum256(s.SecretKey[:])))
}

func (s stagedWrite) getPlaintextSize() int64 { return s.RowCount*rowSize + s.ContentSize }

func (s stagedWrite) storeContent(ctx context.Context, store objstore.Store, spoolDirectory string, write *repository.ProposedWrite) error {
	spool := pack.NewRequestSpool(ctx, spoolDirectory)
	defer spool.Close()
	plaintext := io.MultiReader(bytes.NewReader(encodeRows(write)), io.NewSectionReader(write.Content, 0, s.ContentSize))
	if err := encryptChunks(spool, admission.NewYieldingReader(ctx, plaintext), s.SecretKey, s.getPlaintextSize()); err != nil {
		return err
	}
	return store.Put(ctx, s.getStoreKey(), spool.NewReader())
}

func encodeRows(write *repository.ProposedWrite) []byte {
	entries := write.Entries
	entryIndexes, rowIndexes := make([]int32, len(entries)), make([]int32, len(entries))
	for index := range entryIndexes {
		entryIndexes[index] = int32(index)
	}
	slices.SortFunc(entryIndexes, func(left, right int32) int { return entries[left].ID.Compare(entries[right].ID) })
	for rowIndex, entryIndex := range entryIndexes {
		rowIndexes[entryIndex] = int32(rowIndex)
	}
	rows := make([]row, len(entries))
	for entryIndex, entry := range entries {
		current := row{Offset: entry.Offset, Length: entry.Length, Size: entry.Size, BaseRow: -1}
		if copy(current.ID[:], entry.ID.Bytes()); entry.BaseOffset != 0 {
			baseIndex, _ := pack.FindEntry(entries, entry.BaseOffset)
			current.BaseRow = rowIndexes[baseIndex]
		}
		rows[rowIndexes[entryIndex]] = current
	}
	for _, added := range write.NewObjects {
		rows[rowIndexes[added.EntryIndex]].IsNew = true
	}
	encoded, _ := binary.Append(make([]byte, 0, rowSize*int64(len(rows))), binary.BigEndian, rows) // Every field has a fixed size.
	return encoded
}
