package repostate

import (
	"bytes"
	"compress/flate"
	"io"
	"slices"
)

const (
	// minPackedPinCount pins take about 2 KB in Metadata.Pins.
	minPackedPinCount = 32
	// pinFieldCount and narrowedPinFieldCount are the lengths of the array of a Pin without and with KeptPacks.
	pinFieldCount, narrowedPinFieldCount = 8, 9
)

// plainPin has the default encoding.
type plainPin Pin

// MarshalCBOR omits an empty KeptPacks, which the format versions before 4 lack.
func (p Pin) MarshalCBOR() ([]byte, error) {
	data, err := encoder.Marshal(plainPin(p))
	if err != nil || p.KeptPacks != "" {
		return data, err
	}
	data[0] -= narrowedPinFieldCount - pinFieldCount
	return data[:len(data)-1], nil // An empty byte string takes one byte.
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (p *Pin) UnmarshalCBOR(data []byte) error {
	return decodeArray(data, narrowedPinFieldCount, (*plainPin)(p))
}

// withPackedPins returns c in its stored form. Many pins become PackedPins, which takes about 9 bytes for each, and the random part of its name.
func (c *Checkpoint) withPackedPins() *Checkpoint {
	if len(c.Metadata.Pins) < minPackedPinCount {
		return c
	}
	differences := slices.Clone(c.Metadata.Pins)
	for index, previous := range c.Metadata.Pins[:len(differences)-1] {
		pin := &differences[index+1]
		pin.ID, pin.Slot, pin.Time = pin.ID-previous.ID, pin.Slot-previous.Slot, pin.Time-previous.Time
	}
	var packed bytes.Buffer
	writer, _ := flate.NewWriter(&packed, flate.DefaultCompression) // The level is valid, and the writes to a buffer cannot fail.
	_, _ = writer.Write(encodeValue(differences))
	_ = writer.Close()
	stored := *c
	stored.Metadata.Pins, stored.PackedPins = nil, packed.Bytes()
	return &stored
}

// unpackPins is the inverse of withPackedPins. It reports whether PackedPins was well formed.
func (c *Checkpoint) unpackPins() (isWellFormed bool) {
	if len(c.PackedPins) == 0 {
		return true
	}
	var pins []Pin
	data, err := io.ReadAll(flate.NewReader(bytes.NewReader(c.PackedPins)))
	if err != nil || len(c.Metadata.Pins) > 0 || decoder.Unmarshal(data, &pins) != nil {
		return false
	}
	for index := 1; index < len(pins); index++ {
		pin, previous := &pins[index], pins[index-1]
		pin.ID, pin.Slot, pin.Time = pin.ID+previous.ID, pin.Slot+previous.Slot, pin.Time+previous.Time
	}
	c.Metadata.Pins, c.PackedPins = pins, nil
	return true
}
