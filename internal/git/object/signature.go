package object

import (
	"bytes"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

// Signature is the value of an author, committer or tagger header.
type Signature struct {
	Name, Email string
	Time        time.Time
}

// ParseSignature parses "name <email> seconds zone" into parts of encoded. Real
// histories hold malformed signatures, so it never fails: a malformed time gives
// the Unix epoch, and a malformed zone gives UTC.
func ParseSignature(encoded []byte) (name, email []byte, signedAt time.Time) {
	name, rest, _ := bytes.Cut(encoded, []byte{'<'})
	email, _, _ = bytes.Cut(rest, []byte{'>'})
	seconds, zone := parseSignatureTime(encoded)
	return bytes.TrimSpace(name), email, time.Unix(seconds, 0).In(parseZone(zone))
}

// EncodeSignature returns the header value of signature. It refuses the
// characters that would change the structure of the header.
func EncodeSignature(signature Signature) ([]byte, error) {
	for _, field := range []string{signature.Name, signature.Email} {
		if strings.ContainsAny(field, "<>\n\x00") {
			return nil, newInvalidError("name or email %.80q contains '<', '>', a newline or NUL", field)
		}
	}
	seconds := signature.Time.Unix()
	if seconds < 0 {
		return nil, newInvalidError("time %s is before 1970", signature.Time.Format(time.RFC3339))
	}
	return fmt.Appendf(nil, "%s <%s> %d %s", signature.Name, signature.Email, seconds, signature.Time.Format("-0700")), nil
}

// parseSignatureTime reads the digits after the last '>', as git does, and
// returns the text after them. It returns 0 if they are missing or overflow.
func parseSignatureTime(encoded []byte) (seconds int64, zone []byte) {
	emailEnd := bytes.LastIndexByte(encoded, '>')
	if emailEnd < 0 {
		return 0, nil
	}
	rest := bytes.TrimLeft(encoded[emailEnd+1:], " \t")
	for ; len(rest) > 0 && '0' <= rest[0] && rest[0] <= '9'; rest = rest[1:] {
		if seconds >= math.MaxInt64/10 {
			return 0, nil
		}
		seconds = 10*seconds + int64(rest[0]-'0')
	}
	return seconds, rest
}

// parseZone parses "+hhmm" or "-hhmm".
func parseZone(zone []byte) *time.Location {
	value, err := strconv.Atoi(string(bytes.TrimSpace(zone)))
	if err != nil || value == 0 || value < -2359 || value > 2359 {
		return time.UTC
	}
	return time.FixedZone("", value/100*3600+value%100*60)
}
