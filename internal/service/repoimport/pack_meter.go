package repoimport

import (
	"errors"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/maintenance/repack"
)

var errBatchTooLarge = errors.New("the batch exceeds BatchLimit")

// packMeter measures the pack that is written to it. It fails as soon as that is known to exceed limit, unless limit is zero.
type packMeter struct {
	limit     repack.SegmentLimit
	header    []byte
	byteCount int64
}

func (m *packMeter) Write(data []byte) (int, error) {
	m.header = append(m.header, data[:min(len(data), pack.HeaderSize-len(m.header))]...)
	if m.byteCount += int64(len(data)); m.exceedsLimit() {
		return 0, errBatchTooLarge
	}
	return len(data), nil
}

func (m *packMeter) exceedsLimit() bool {
	return m.limit != repack.SegmentLimit{} && (m.byteCount > m.limit.ByteCount || m.getObjectCount() > m.limit.ObjectCount)
}

// getObjectCount returns 0 for an invalid header, which the push reports.
func (m *packMeter) getObjectCount() int {
	count, _ := pack.ParseHeader(m.header)
	return int(count)
}

// scaleCommitCount returns the number of commits that fill 90% of limit, if commitCount commits gave the pack.
func (m *packMeter) scaleCommitCount(commitCount int, limit repack.SegmentLimit) int {
	ratio := 0.9 * min(float64(limit.ObjectCount)/float64(m.getObjectCount()), float64(limit.ByteCount)/float64(m.byteCount))
	if m.byteCount > limit.ByteCount { // The whole size is unknown.
		ratio = 1.0 / maxBatchGrowth
	}
	return max(int(float64(commitCount)*min(ratio, maxBatchGrowth)), 1)
}
