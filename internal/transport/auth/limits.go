package auth

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/veltrane/packlog/internal/service/writelimit"
)

// GetWritePolicy returns the limits that apply to the writes of g.
func (g *Grant) GetWritePolicy() writelimit.Policy {
	return writelimit.Policy{Limits: g.Limits, Subject: g.Subject, RefPatterns: g.Refs}
}

// validateLimitsClaim refuses a member of the claim "limits" that would limit nothing: an unknown one, or one with a zero value.
func validateLimitsClaim(claim json.RawMessage) error {
	var members map[string]json.RawMessage
	_ = json.Unmarshal(claim, &members) // It is absent, or has been decoded as an object.
	for _, name := range slices.Sorted(maps.Keys(members)) {
		var limits writelimit.Limits
		encoded, _ := json.Marshal(map[string]json.RawMessage{name: members[name]})
		if err := json.Unmarshal(encoded, &limits); err != nil || name != strings.ToLower(name) || limits.IsZero() && name != "deny_create" {
			return fmt.Errorf(`member %.40q of claim "limits" is unsupported, zero or empty: omit it for no limit`, name)
		}
	}
	return nil
}

// setLimitAttribute is setAttribute for a name that is no other attribute.
func (g *Grant) setLimitAttribute(name, value string) (err error) {
	switch name {
	case "max-blob-size":
		g.Limits.MaxBlobSize, err = parseSizeLimit(value)
	case "max-push-size":
		g.Limits.MaxPushSize, err = parseSizeLimit(value)
	case "max-lfs-object-size":
		g.Limits.MaxLFSObjectSize, err = parseSizeLimit(value)
	case "max-refs":
		g.Limits.MaxRefCount, err = parseCountLimit(value)
	case "max-writes-per-minute":
		g.Limits.MaxWritesPerMinute, err = parseCountLimit(value)
	case "deny-paths":
		g.Limits.DeniedPaths = SplitPatternList(value)
	case "deny-create":
		if g.Limits.DeniesCreation = true; value != "" {
			err = errors.New("expected no value")
		}
	default:
		return fmt.Errorf("unsupported attribute %.40q: expected subject, scope, repositories, refs or a limit such as max-blob-size", name)
	}
	if err != nil {
		return fmt.Errorf("invalid %s %.40q: %w", name, value, err)
	}
	return nil
}

func parseSizeLimit(text string) (int64, error) {
	size, err := humanize.ParseBytes(text)
	if err != nil || size == 0 || size > math.MaxInt64 || strings.Contains(text, ",") {
		return 0, errors.New("expected a positive size, such as 10MiB")
	}
	return int64(size), nil
}

func parseCountLimit(text string) (int64, error) {
	count, err := strconv.ParseInt(text, 10, 64)
	if err != nil || count <= 0 {
		return 0, errors.New("expected a positive integer")
	}
	return count, nil
}
