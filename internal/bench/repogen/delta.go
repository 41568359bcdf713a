package repogen

import "encoding/binary"

// createDelta returns a delta that copies the common prefix and suffix of base and target.
func createDelta(base, target []byte) []byte {
	prefix, suffix := 0, 0
	for prefix < min(len(base), len(target)) && base[prefix] == target[prefix] {
		prefix++
	}
	for prefix+suffix < min(len(base), len(target)) && base[len(base)-1-suffix] == target[len(target)-1-suffix] {
		suffix++
	}
	delta := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(len(base))), uint64(len(target)))
	delta = appendCopy(delta, 0, prefix)
	for literal := target[prefix : len(target)-suffix]; len(literal) > 0; {
		size := min(len(literal), 127)
		delta, literal = append(append(delta, byte(size)), literal[:size]...), literal[size:]
	}
	return appendCopy(delta, len(base)-suffix, suffix)
}

func appendCopy(delta []byte, offset, size int) []byte {
	if size == 0 {
		return delta
	}
	return append(delta, 0xf7, byte(offset), byte(offset>>8), byte(offset>>16), byte(size), byte(size>>8), byte(size>>16))
}
