package sweep

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
)

// sweepClaim is stored as one line: magic number, version, fields, and the CRC-32 of those.
type sweepClaim struct {
	nonce      uint64
	pageIndex  uint64
	nextCursor string
}

const sweepClaimFormat = "PLSW 1 %x %d %q"

func (c sweepClaim) encode() []byte {
	line := fmt.Appendf(nil, sweepClaimFormat, c.nonce, c.pageIndex, c.nextCursor)
	return fmt.Appendf(line, " %08x\n", crc32.ChecksumIEEE(line))
}

func decodeClaim(data []byte) (sweepClaim, error) {
	var claim sweepClaim
	_, err := fmt.Sscanf(string(data), sweepClaimFormat, &claim.nonce, &claim.pageIndex, &claim.nextCursor)
	if err != nil || !bytes.Equal(claim.encode(), data) {
		return claim, errors.New("sweep claim is damaged or has an unknown format version")
	}
	return claim, nil
}
