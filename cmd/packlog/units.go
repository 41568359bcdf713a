package main

import (
	"fmt"
	"math"
	"reflect"
	"regexp"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"
)

// byteSize is the type of a flag such as --max-push-size=2GiB.
type byteSize int64

func (s *byteSize) UnmarshalText(text []byte) error {
	size, err := humanize.ParseBytes(strings.TrimSpace(string(text)))
	// ParseBytes drops commas, and would read "1,5GiB" as 15 GiB.
	if err != nil || size > math.MaxInt64 || strings.Contains(string(text), ",") {
		return fmt.Errorf("invalid size %q: expected a value such as 4096, 512MiB or 1.5GB", text)
	}
	*s = byteSize(size)
	return nil
}

var leadingDays = regexp.MustCompile(`^[0-9.]+d`)

// parseDuration extends time.ParseDuration with the unit "d" (24 hours), and
// refuses negative values.
func parseDuration(text string) (time.Duration, error) {
	compact := strings.ToLower(strings.ReplaceAll(text, " ", ""))
	compact = leadingDays.ReplaceAllStringFunc(compact, func(days string) string {
		return strings.Repeat(strings.TrimSuffix(days, "d")+"h", 24)
	})
	duration, err := time.ParseDuration(compact)
	if err != nil || duration < 0 {
		return 0, fmt.Errorf("invalid duration %q: expected a value such as 0s, 90s, 1h30m or 14d", text)
	}
	return duration, nil
}

// withDurationMapper parses every time.Duration flag with parseDuration.
func withDurationMapper() kong.Option {
	return kong.TypeMapper(reflect.TypeFor[time.Duration](), kong.MapperFunc(func(decoding *kong.DecodeContext, target reflect.Value) error {
		var text string
		if err := decoding.Scan.PopValueInto("duration", &text); err != nil {
			return err
		}
		duration, err := parseDuration(text)
		target.SetInt(int64(duration))
		return err
	}))
}
