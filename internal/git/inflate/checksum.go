package inflate

import "encoding/binary"

const (
	initialChecksum = 1
	adlerModulus    = 65521
)

// updateChecksum is Adler-32. It sums 16 bytes at a time in the 16-bit lanes of
// a word, where hash/adler32 sums one at a time.
func updateChecksum(checksum uint32, data []byte) uint32 {
	const (
		blockSize, bytesPerReduction = 16, 1 << 20
		laneMask                     = 0x00ff00ff00ff00ff
		// Multiplying by these leaves a weighted sum of the lanes in the top lane.
		unitWeights, oddWeights = 0x0001000100010001, 0x0007000500030001
	)
	sum, sumOfSums := uint64(checksum&0xffff), uint64(checksum>>16)
	for len(data) > 0 {
		chunk := data[:min(len(data), bytesPerReduction)]
		data = data[len(chunk):]
		for ; len(chunk) >= blockSize; chunk = chunk[blockSize:] {
			first, second := binary.LittleEndian.Uint64(chunk), binary.LittleEndian.Uint64(chunk[8:])
			evenBytes := first&laneMask + second&laneMask
			firstPairs := first&laneMask + first>>8&laneMask
			pairs := evenBytes + first>>8&laneMask + second>>8&laneMask
			// Byte i counts 16-i times: 7, 5, 3 or 1 for its lane, 1 more if i is even and 8 more if i < 8.
			sumOfSums += blockSize*sum + (pairs*oddWeights+(evenBytes+8*firstPairs)*unitWeights)>>48
			sum += pairs * unitWeights >> 48
		}
		for _, value := range chunk {
			sum += uint64(value)
			sumOfSums += sum
		}
		sum, sumOfSums = sum%adlerModulus, sumOfSums%adlerModulus
	}
	return uint32(sumOfSums<<16 | sum)
}
