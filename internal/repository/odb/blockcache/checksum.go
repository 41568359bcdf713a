package blockcache

import (
	"context"
	"encoding/binary"
	"hash/crc32"
)

// ChecksumSize is the length of one block's checksum.
const ChecksumSize = 4

// Checksums locates the CRC-32C of every block of a file. The file ends with a
// table of the checksums of the blocks that lie wholly before that table. The
// remaining blocks, which hold the table, have their checksums in Tail.
type Checksums struct {
	TableOffset int64
	Tail        []byte
}

// GetFileSize returns the size of the file, which ends with the table.
func (c Checksums) GetFileSize() int64 { return c.TableOffset + c.getFirstTailBlock()*ChecksumSize }

// GetTailSize returns the length that Tail must have.
func (c Checksums) GetTailSize() int64 {
	return (divideRoundingUp(c.GetFileSize(), BlockSize) - c.getFirstTailBlock()) * ChecksumSize
}

func (c Checksums) getFirstTailBlock() int64 { return c.TableOffset / BlockSize }

// ComputeChecksum returns the CRC-32C of data.
func ComputeChecksum(data []byte) uint32 { return updateChecksum(0, data) }

func updateChecksum(checksum uint32, data []byte) uint32 {
	return crc32.Update(checksum, crc32.MakeTable(crc32.Castagnoli), data)
}

// ChecksumWriter computes the block checksums of the bytes written to it.
type ChecksumWriter struct {
	completed []byte
	current   uint32
	size      int64
}

// Write never fails.
func (w *ChecksumWriter) Write(data []byte) (int, error) {
	for remaining := data; len(remaining) > 0; {
		length := min(len(remaining), int(BlockSize-w.size%BlockSize))
		w.current = updateChecksum(w.current, remaining[:length])
		w.size += int64(length)
		remaining = remaining[length:]
		if w.size%BlockSize == 0 {
			w.completeBlock()
		}
	}
	return len(data), nil
}

// FinishTable returns the table that must end the file, and the file's Checksums.
func (w *ChecksumWriter) FinishTable() (table []byte, checksums Checksums) {
	table, checksums.TableOffset = w.completed, w.size
	w.completed = nil
	_, _ = w.Write(table)
	if w.size%BlockSize != 0 {
		w.completeBlock()
	}
	checksums.Tail = w.completed
	return table, checksums
}

func (w *ChecksumWriter) completeBlock() {
	w.completed = binary.BigEndian.AppendUint32(w.completed, w.current)
	w.current = 0
}

// readChecksum returns the stored checksum of a block.
func (f *File) readChecksum(ctx context.Context, index int64) (uint32, error) {
	if tailIndex := index - f.checksums.getFirstTailBlock(); tailIndex >= 0 {
		return binary.BigEndian.Uint32(f.checksums.Tail[tailIndex*ChecksumSize:]), nil
	}
	access := Access{ctx: ctx}
	encoded, err := access.Read(f.GetSpan(f.checksums.TableOffset+index*ChecksumSize, ChecksumSize))
	if err != nil {
		return 0, err
	}
	return binary.BigEndian.Uint32(encoded), nil
}

func divideRoundingUp(dividend, divisor int64) int64 { return (dividend + divisor - 1) / divisor }
