package pack

import (
	"bufio"
	"io"
)

// deltaReader applies a delta in constant memory.
type deltaReader struct {
	base         *io.SectionReader
	instructions *bufio.Reader
	// current is the rest of the instruction in progress.
	current deltaInstruction
	// remaining is the part of resultSize that later instructions must produce.
	resultSize, remaining int64
}

// NewDeltaReader returns a reader of the object that delta derives from base.
func NewDeltaReader(base *io.SectionReader, delta io.Reader) (io.Reader, error) {
	r := &deltaReader{base: base, instructions: bufio.NewReader(delta)}
	start, err := peekAtMost(r.instructions, maxDeltaHeaderSize)
	if err != nil {
		return nil, err
	}
	resultSize, rest, err := parseDeltaHeader(start, base.Size())
	if err != nil {
		return nil, err
	}
	r.resultSize, r.remaining = resultSize, resultSize
	_, err = r.instructions.Discard(len(start) - len(rest))
	return r, err
}

func (r *deltaReader) Read(buffer []byte) (total int, err error) {
	for total < len(buffer) && err == nil {
		if r.current.length == 0 {
			err = r.readInstruction()
			continue
		}
		part := buffer[total : total+int(min(int64(len(buffer)-total), r.current.length))]
		if r.current.literal != nil {
			r.current.literal = r.current.literal[copy(part, r.current.literal):]
		} else if count, err := r.base.ReadAt(part, r.current.offset); count < len(part) {
			return total, err
		}
		r.current.offset, r.current.length = r.current.offset+int64(len(part)), r.current.length-int64(len(part))
		total += len(part)
	}
	return total, err
}

func (r *deltaReader) readInstruction() error {
	encoded, err := peekAtMost(r.instructions, maxInstructionSize)
	switch {
	case err != nil:
		return err
	case len(encoded) == 0 && r.remaining == 0:
		return io.EOF
	case len(encoded) == 0:
		return newResultSizeError(r.resultSize)
	}
	instruction, rest, err := cutDeltaInstruction(encoded, r.base.Size())
	if err != nil {
		return err
	}
	if instruction.length > r.remaining {
		return newResultSizeError(r.resultSize)
	}
	r.current, r.remaining = instruction, r.remaining-instruction.length
	_, err = r.instructions.Discard(len(encoded) - len(rest)) // The literal stays valid until the next Peek.
	return err
}
