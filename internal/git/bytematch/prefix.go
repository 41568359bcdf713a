// Package bytematch compares byte slices for delta creation and tree comparison.
package bytematch

import (
	"encoding/binary"
	"math/bits"
)

// CountCommonPrefix returns the number of leading bytes that a and b share.
func CountCommonPrefix(a, b []byte) int {
	const wordSize, chunkSize = 8, 256
	limit, count := min(len(a), len(b)), 0
	for count+wordSize <= limit {
		if difference := binary.LittleEndian.Uint64(a[count:]) ^ binary.LittleEndian.Uint64(b[count:]); difference != 0 {
			return count + bits.TrailingZeros64(difference)/8
		}
		count += wordSize
		// A long match continues with the runtime's vectorized comparison.
		for count%chunkSize == 64 && count+chunkSize <= limit && string(a[count:count+chunkSize]) == string(b[count:count+chunkSize]) {
			count += chunkSize
		}
	}
	for count < limit && a[count] == b[count] {
		count++
	}
	return count
}
