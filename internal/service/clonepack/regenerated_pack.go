package clonepack

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"sync"

	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/process/tempfile"
)

const (
	maxBlockSize = 64 << 10
	// maxPassCount bounds the generations of one pack. An upload needs two, unless a request is repeated from before the window.
	maxPassCount = 4
)

// regeneratedPack is an io.ReaderAt for a pack that exceeds the spool. A first pass records the size and the checksum of each
// block. Reads generate the pack again, and keep its latest blocks in a ring buffer on disk, so they should be nearly sequential.
type regeneratedPack struct {
	startGeneration       func() (output io.Reader, stop func())
	window                *os.File
	windowBlockCount      int64
	blockSize, size       int64
	checksums             []uint32
	mutex                 sync.Mutex
	block                 []byte
	output                io.Reader
	stopGeneration        func()
	passCount, blockCount int64
	// err is the failure of a pass, which also fails every later read.
	err error
}

// newRegeneratedPack runs the first pass. The result uses at most diskSize bytes of directory, and must be closed.
func newRegeneratedPack(ctx context.Context, writePack func(context.Context, io.Writer) error, directory string, diskSize int64) (*regeneratedPack, error) {
	window, err := tempfile.CreateUnlinked(directory, "clone-pack-")
	if err != nil {
		return nil, err
	}
	blockSize := min(max(diskSize/4, 1), maxBlockSize)
	p := &regeneratedPack{window: window, windowBlockCount: max(diskSize/blockSize, 1), blockSize: blockSize, block: make([]byte, blockSize), stopGeneration: func() {}}
	p.startGeneration = func() (io.Reader, func()) {
		reader, writer := io.Pipe()
		var generation sync.WaitGroup
		generation.Go(func() {
			err := panicguard.Wrap(func() error { return writePack(ctx, writer) })()
			if err != nil { // An EOF of the store must not pass for the end of the pack.
				err = fmt.Errorf("generate the pack: %s", err.Error())
			}
			writer.CloseWithError(err)
		})
		return reader, func() { _ = reader.Close(); generation.Wait() }
	}
	for p.startPass(); ; {
		block, err := p.generateBlock()
		if err != nil {
			return nil, errors.Join(err, p.Close())
		}
		p.checksums, p.size = append(p.checksums, crc32.ChecksumIEEE(block)), p.size+int64(len(block))
		if int64(len(block)) < blockSize {
			return p, nil
		}
	}
}

func (p *regeneratedPack) startPass() {
	p.stopGeneration()
	p.output, p.stopGeneration = p.startGeneration()
	p.passCount, p.blockCount = p.passCount+1, 0
}

// generateBlock adds the next block of the pass to the window. Only the last one is shorter than blockSize.
func (p *regeneratedPack) generateBlock() ([]byte, error) {
	length, err := io.ReadFull(p.output, p.block)
	if err == nil || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		_, err = p.window.WriteAt(p.block[:length], p.blockCount%p.windowBlockCount*p.blockSize)
	}
	p.blockCount++
	return p.block[:length], err
}

// readBlock moves the window until it holds the block with index, and returns that.
func (p *regeneratedPack) readBlock(index int64) ([]byte, error) {
	if index < p.blockCount-p.windowBlockCount {
		if p.passCount == maxPassCount {
			return nil, fmt.Errorf("the upload needs more than %d passes over a pack of %d bytes; raise --spool-size", maxPassCount, p.size)
		}
		p.startPass()
	}
	for p.blockCount <= index {
		if _, err := p.generateBlock(); err != nil {
			return nil, err
		}
	}
	block := p.block[:min(p.blockSize, p.size-index*p.blockSize)]
	if _, err := p.window.ReadAt(block, index%p.windowBlockCount*p.blockSize); err != nil {
		return nil, err
	}
	if crc32.ChecksumIEEE(block) != p.checksums[index] {
		return nil, fmt.Errorf("block %d of the pack differs from its first pass, after a repack or damage to the spool", index)
	}
	return block, nil
}

// ReadAt requires that buffer ends within the pack.
func (p *regeneratedPack) ReadAt(buffer []byte, offset int64) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	readCount := 0
	for p.err == nil && readCount < len(buffer) {
		var block []byte
		if block, p.err = p.readBlock(offset / p.blockSize); p.err == nil {
			length := copy(buffer[readCount:], block[offset%p.blockSize:])
			readCount, offset = readCount+length, offset+int64(length)
		}
	}
	return readCount, p.err
}

// Close ends the current pass, and frees the window.
func (p *regeneratedPack) Close() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.stopGeneration()
	p.err = os.ErrClosed
	return p.window.Close()
}
