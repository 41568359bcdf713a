package main

import (
	"fmt"
	"math"
	"net"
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

var (
	leadingDays = regexp.MustCompile(`^[0-9.]+d`)
	// leadingMonths is months in systemd, rclone and ISO 8601. After a larger unit, M can only be minutes.
	leadingMonths = regexp.MustCompile(`^[ +]*[0-9. ]+M([^sS]|$)`)
)

// parseDuration extends time.ParseDuration with the unit "d" (24 hours), and
// refuses negative values.
func parseDuration(text string) (time.Duration, error) {
	if leadingMonths.MatchString(text) {
		return 0, fmt.Errorf("ambiguous duration %q: write minutes as in 30m, and months in days, as in 90d", text)
	}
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

// withParser decodes every flag and argument of type T with parse. kind names the type in an error.
func withParser[T any](kind string, parse func(string) (T, error)) kong.Option {
	return kong.TypeMapper(reflect.TypeFor[T](), kong.MapperFunc(func(decoding *kong.DecodeContext, target reflect.Value) error {
		var text string
		if err := decoding.Scan.PopValueInto(kind, &text); err != nil {
			return err
		}
		value, err := parse(text)
		target.Set(reflect.ValueOf(value))
		return err
	}))
}

// decodeString keeps bytes that are not UTF-8, which kong's own decoder replaces.
func decodeString(decoding *kong.DecodeContext, target reflect.Value) error {
	token, err := decoding.Scan.PopValue("string")
	target.SetString(fmt.Sprint(token.Value))
	return err
}

// parseDecimal differs from kong's own decoder, which reads a leading zero as octal.
func parseDecimal[T int | int64 | uint64](text string) (value T, err error) {
	if _, err := fmt.Sscanf(text+"\n", "%d\n", &value); err != nil {
		return 0, fmt.Errorf("invalid number %q: %w", text, err)
	}
	return value, nil
}

// checkPositiveFlags enforces the tag positive:"" on integer, size and duration
// flags, whose zero a user could take for "unlimited".
func checkPositiveFlags(command *kong.Context) error {
	for _, flag := range command.Flags() {
		if flag.Tag.Has("positive") && flag.Set && flag.Target.Int() <= 0 {
			return fmt.Errorf("--%s must be positive", flag.Name)
		}
	}
	return nil
}

// hostPort is the type of a flag that names a plain HTTP server, as HOST:PORT or as its URL.
type hostPort string

func (h *hostPort) UnmarshalText(text []byte) error {
	address := strings.TrimRight(strings.TrimPrefix(strings.TrimSpace(string(text)), "http://"), "/")
	if _, _, err := net.SplitHostPort(address); err != nil || strings.Contains(address, "/") {
		return fmt.Errorf("invalid address %q: expected HOST:PORT or http://HOST:PORT", text)
	}
	*h = hostPort(address)
	return nil
}
