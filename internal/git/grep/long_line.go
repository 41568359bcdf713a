package grep

import (
	"encoding/base64"
	"encoding/binary"
	"math/big"
	"regexp/syntax"
	"unicode/utf8"
)

// LineProgress is the state of a comparison that has not reached the end of its line, as opaque ASCII text. It is empty at the start of a line.
type LineProgress string

// lineScanner simulates a pattern's automaton on one line. Unlike package regexp, it can stop and continue in another process.
type lineScanner struct {
	program *syntax.Prog
	line    []byte
	offset  int
	// pending holds the instructions at which the partial matches continue at offset. spare is the buffer for their successors.
	pending, spare []uint32
	// visitedAt holds for each instruction 1 + the last offset at which it ran.
	visitedAt []int
}

// newLineScanner starts at the beginning of line if progress is invalid for it.
func newLineScanner(program *syntax.Prog, line []byte, progress LineProgress) *lineScanner {
	s := &lineScanner{program: program, line: line, visitedAt: make([]int, len(program.Inst))}
	encoded, err := base64.RawStdEncoding.DecodeString(string(progress))
	if offset, length := binary.Uvarint(encoded); err == nil && length > 0 && offset <= uint64(len(line)) {
		s.offset = int(offset)
		pendingSet := new(big.Int).SetBytes(encoded[length:])
		for index := range program.Inst {
			if pendingSet.Bit(index) == 1 {
				s.pending = append(s.pending, uint32(index))
			}
		}
	}
	return s
}

func (s *lineScanner) getProgress() LineProgress {
	var pendingSet big.Int
	for _, index := range s.pending {
		pendingSet.SetBit(&pendingSet, int(index), 1)
	}
	return LineProgress(base64.RawStdEncoding.EncodeToString(append(binary.AppendUvarint(nil, uint64(s.offset)), pendingSet.Bytes()...)))
}

// scanBytes compares about byteCount further bytes.
func (s *lineScanner) scanBytes(byteCount int) (isMatch, isDecided bool) {
	previous, isAnchored := rune(-1), s.program.StartCond()&syntax.EmptyBeginText != 0
	if s.offset > 0 {
		previous, _ = utf8.DecodeLastRune(s.line[:s.offset])
	}
	for end := s.offset + byteCount; s.offset < end; {
		current, length := utf8.DecodeRune(s.line[s.offset:])
		if length == 0 {
			current = -1
		}
		if s.runInstructions(current, syntax.EmptyOpContext(previous, current)) {
			return true, true
		}
		if length == 0 || isAnchored && len(s.pending) == 0 {
			return false, true
		}
		previous, s.offset = current, s.offset+length
	}
	return false, false
}

// runInstructions replaces pending with the successors of the instructions that accept current, unless a match ends before current.
func (s *lineScanner) runInstructions(current rune, assertions syntax.EmptyOp) (isMatch bool) {
	stack, successors := append(s.pending, uint32(s.program.Start)), s.spare[:0] //nolint:gocritic // It takes over the buffer.
	for len(stack) > 0 {
		index := stack[len(stack)-1]
		if stack = stack[:len(stack)-1]; s.visitedAt[index] > s.offset {
			continue
		}
		s.visitedAt[index] = s.offset + 1
		switch instruction := &s.program.Inst[index]; instruction.Op {
		case syntax.InstMatch:
			return true
		case syntax.InstAlt, syntax.InstAltMatch:
			stack = append(stack, instruction.Out, instruction.Arg)
		case syntax.InstCapture, syntax.InstNop:
			stack = append(stack, instruction.Out)
		case syntax.InstEmptyWidth:
			if syntax.EmptyOp(instruction.Arg)&^assertions == 0 {
				stack = append(stack, instruction.Out)
			}
		case syntax.InstRune, syntax.InstRune1, syntax.InstRuneAny, syntax.InstRuneAnyNotNL:
			if instruction.MatchRune(current) {
				successors = append(successors, instruction.Out)
			}
		case syntax.InstFail:
		}
	}
	s.pending, s.spare = successors, stack
	return false
}
