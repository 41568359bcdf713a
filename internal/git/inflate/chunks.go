package inflate

// chunkWriter is the state of DecodeChunks.
type chunkWriter struct {
	consume func(chunk []byte)
	buffer  []byte
	// flushed is the length of the part of buffer that was already consumed.
	flushed   int
	remaining int64
	checksum  uint32
}

// DecodeChunks passes the next stream, which must hold exactly size bytes, to
// consume, in constant memory. A chunk is valid only during the call.
func (d *Decoder) DecodeChunks(size int64, consume func(chunk []byte)) error {
	c := &d.chunks
	if c.buffer == nil && d.UsesSmallChunks {
		c.buffer = make([]byte, windowSize+windowSize/2)
	} else if c.buffer == nil {
		c.buffer = make([]byte, streamBufferSize)
	}
	c.consume, c.flushed, c.remaining, c.checksum = consume, 0, size, initialChecksum
	d.output, d.written, d.flushLimit = c.buffer, 0, len(c.buffer)-maxStepLength
	checksum, err := d.decodeStream()
	if err == nil {
		err = d.flushChunk()
	}
	c.consume = nil
	switch {
	case err != nil:
		return err
	case c.remaining != 0:
		return errSize
	case c.checksum != checksum:
		return errChecksum
	}
	return nil
}

// flushChunk consumes the new output and, if the buffer is full, keeps only the window.
func (d *Decoder) flushChunk() error {
	c := &d.chunks
	chunk := d.output[c.flushed:d.written]
	if c.remaining -= int64(len(chunk)); c.remaining < 0 {
		return errSize
	}
	c.checksum = updateChecksum(c.checksum, chunk)
	c.consume(chunk)
	if d.written > d.flushLimit {
		d.written = copy(d.output, d.output[d.written-windowSize:d.written])
	}
	c.flushed = d.written
	return nil
}
