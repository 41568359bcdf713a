package repostate

import (
	"errors"
	"fmt"
	"math"
)

// errUnknownValue reports a form, flag or code that a later release has added. Like an unknown field, it is no damage.
var errUnknownValue = errors.New("unknown value")

func checkKnownValue(value, maxValue uint64) error {
	if value > maxValue {
		return fmt.Errorf("%w %d: expected at most %d", errUnknownValue, value, maxValue)
	}
	return nil
}

// readEnumeration is readInteger for a form or a set of flags.
func (r *fieldReader) readEnumeration(maxValue uint64) uint64 {
	value := r.readInteger(math.MaxUint64)
	if r.setError(checkKnownValue(value, maxValue)); r.err != nil {
		return 0
	}
	return value
}

func decodeEnumeration[T ~uint8](data []byte, target *T, maxValue T) error {
	var value uint64
	if err := decoder.Unmarshal(data, &value); err != nil {
		return err
	}
	*target = T(value)
	return checkKnownValue(value, uint64(maxValue))
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (c *VerdictCode) UnmarshalCBOR(data []byte) error {
	return decodeEnumeration(data, c, verdictCodeCount-1)
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (s *Status) UnmarshalCBOR(data []byte) error { return decodeEnumeration(data, s, Redirected) }
