package verify

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"hash/maphash"
	"io"

	"github.com/veltrane/packlog/internal/git/pack"
)

const (
	// filesPerPartition bounds the memory of a fileJoin at about 100 MB.
	filesPerPartition = 1 << 20
	fileRecordSize    = 20
	// absentSize is the storedSize of a file that is not listed.
	absentSize = -1
	// listedOwner marks the record of a listed file.
	listedOwner = ^uint32(0)
)

// fileJoin compares the required files with a listing, in memory that does not grow with either. It spools
// a hash and the size of each file, partitioned by that hash. All required files must precede the listed ones.
type fileJoin struct {
	seed       maphash.Seed
	partitions []*pack.Spool
}

// incompleteFile is a required file that is absent or too short.
type incompleteFile struct {
	keyHash             uint64
	ownerIndex          uint32
	minSize, storedSize int64
}

func newFileJoin(ctx context.Context, spoolDirectory string, partitionCount int64) *fileJoin {
	j := &fileJoin{seed: maphash.MakeSeed()}
	for range partitionCount {
		j.partitions = append(j.partitions, pack.NewRequestSpool(ctx, spoolDirectory))
	}
	return j
}

func (j *fileJoin) Close() {
	for _, partition := range j.partitions {
		_ = partition.Close() // It only removes a temporary file.
	}
}

func (j *fileJoin) hashKey(key string) uint64 { return maphash.String(j.seed, key) }

// addFile adds a file that the owner at ownerIndex requires, or a listed one for listedOwner.
func (j *fileJoin) addFile(key string, size int64, ownerIndex uint32) error {
	keyHash, order := j.hashKey(key), binary.BigEndian
	record := order.AppendUint32(order.AppendUint64(order.AppendUint64(make([]byte, 0, fileRecordSize), keyHash), uint64(size)), ownerIndex)
	_, err := j.partitions[keyHash%uint64(len(j.partitions))].Write(record)
	return err
}

// listIncompleteFiles returns at most maxCount files.
func (j *fileJoin) listIncompleteFiles(ctx context.Context, maxCount int) (incomplete []incompleteFile, _ error) {
	for _, partition := range j.partitions {
		required, storedSizes, err := readPartition(partition)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
		for _, file := range required {
			if file.storedSize = storedSizes[file.keyHash]; file.storedSize < file.minSize && len(incomplete) < maxCount {
				incomplete = append(incomplete, file)
			}
		}
	}
	return incomplete, nil
}

// readPartition returns the required files, and their listed sizes by hash.
func readPartition(partition *pack.Spool) (required []incompleteFile, storedSizes map[uint64]int64, _ error) {
	reader, record := bufio.NewReaderSize(partition.NewReader(), 1<<20), make([]byte, fileRecordSize)
	storedSizes = make(map[uint64]int64)
	for range partition.Size() / fileRecordSize {
		if _, err := io.ReadFull(reader, record); err != nil {
			return nil, nil, err
		}
		keyHash, size, ownerIndex := binary.BigEndian.Uint64(record), int64(binary.BigEndian.Uint64(record[8:])), binary.BigEndian.Uint32(record[16:])
		if ownerIndex != listedOwner {
			required, storedSizes[keyHash] = append(required, incompleteFile{keyHash: keyHash, ownerIndex: ownerIndex, minSize: size}), absentSize
		} else if _, isRequired := storedSizes[keyHash]; isRequired {
			storedSizes[keyHash] = size
		}
	}
	return required, storedSizes, nil
}
