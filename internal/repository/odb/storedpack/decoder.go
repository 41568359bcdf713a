package storedpack

import "encoding/binary"

// decoder reads fields from data. After a malformed field it returns zero values.
type decoder struct {
	data        []byte
	isMalformed bool
}

// readInteger reads an unsigned varint that must not exceed limit.
func (d *decoder) readInteger(limit int64) int64 {
	value, length := binary.Uvarint(d.data)
	if length <= 0 || value > uint64(limit) {
		d.data, d.isMalformed = nil, true
		return 0
	}
	d.data = d.data[length:]
	return int64(value)
}

func (d *decoder) readSignedInteger() int64 {
	value, length := binary.Varint(d.data)
	if length <= 0 {
		d.data, d.isMalformed = nil, true
		return 0
	}
	d.data = d.data[length:]
	return value
}

func (d *decoder) readBytes(length int64) []byte {
	if length > int64(len(d.data)) {
		d.data, d.isMalformed = nil, true
		return nil
	}
	field := d.data[:length]
	d.data = d.data[length:]
	return field
}

// isComplete reports whether every field was well formed and no byte remains.
func (d *decoder) isComplete() bool { return !d.isMalformed && len(d.data) == 0 }
