package keys

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"time"
)

// RatesRoot is the prefix of the tickets with which instances share the write rates of tokens.
const RatesRoot = "rates/"

// RateTicketLifetime is the age at which a sweep deletes a ticket. It exceeds the distance between the creation of a ticket
// and its period, by the difference between the clocks of two instances.
const RateTicketLifetime = 5 * time.Minute

// GetRatePrefix returns the prefix of the tickets of one kind, for the tokens with subject and writesPerMinute.
func GetRatePrefix(subject string, writesPerMinute int64, kind string) string {
	return fmt.Sprintf("%s%x-%d/%s/", RatesRoot, sha256.Sum256([]byte(subject)), writesPerMinute, kind)
}

// GetRateKey returns the key of ticket under prefix. Earlier tickets sort first.
func GetRateKey(prefix string, ticket int64) string {
	return fmt.Sprintf("%s%014x/%02x", prefix, ticket>>8, ticket&0xff)
}

// ParseRateKey is the inverse of GetRateKey, for any prefix.
func ParseRateKey(key string) (ticket int64, ok bool) {
	_, digits, _ := splitKey(key)
	number, ok := parseNumber(strings.Replace(digits, "/", "", 1))
	return int64(number), ok && strings.HasPrefix(key, RatesRoot) && strings.HasSuffix(key, GetRateKey("/", int64(number)))
}
