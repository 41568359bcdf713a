package revwalk

import (
	"errors"
	"fmt"
	"math"
	"net/url"
	"strconv"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
)

// maxFilterLength bounds the nesting of combine filters.
const maxFilterLength = 1024

// Filter omits objects from a partial clone. The zero value omits nothing.
type Filter struct {
	// omittedTypes has one bit for each object.Type.
	omittedTypes uint8
	// blobSizeLimit, unless zero, omits blobs of at least this size.
	blobSizeLimit int64
	// treeDepthLimit, unless zero, omits trees and blobs of at least this depth.
	// The depth of a commit's tree is 0.
	treeDepthLimit int64
}

// ParseFilter parses the filter specification of git rev-list --filter.
func ParseFilter(specification string) (Filter, error) {
	if len(specification) > maxFilterLength {
		return Filter{}, fmt.Errorf("filter is longer than the limit of %d bytes", maxFilterLength)
	}
	var filter Filter
	if err := filter.addRule(specification); err != nil {
		return Filter{}, fmt.Errorf("invalid filter %q: %w", specification, err)
	}
	return filter, nil
}

// String returns a text that is the same for filters that are equal.
func (f Filter) String() string {
	return fmt.Sprintf("omitted=%#b blob-limit=%d tree-depth=%d", f.omittedTypes, f.blobSizeLimit, f.treeDepthLimit)
}

func (f *Filter) addRule(rule string) error {
	if rule == "blob:none" {
		f.omittedTypes |= 1 << object.TypeBlob
		return nil
	}
	if value, found := strings.CutPrefix(rule, "blob:limit="); found {
		return f.lowerLimit(&f.blobSizeLimit, value, 1<<object.TypeBlob)
	}
	if value, found := strings.CutPrefix(rule, "tree:"); found {
		return f.lowerLimit(&f.treeDepthLimit, value, 1<<object.TypeBlob|1<<object.TypeTree)
	}
	if value, found := strings.CutPrefix(rule, "object:type="); found {
		objectType, err := object.ParseType(value)
		f.omittedTypes |= ^uint8(1 << objectType)
		return err
	}
	if value, found := strings.CutPrefix(rule, "combine:"); found {
		return f.addEncodedRules(value)
	}
	return errors.New("expected blob:none, blob:limit=<size>, tree:<depth>, object:type=<type> or combine:<filter>+<filter>")
}

func (f *Filter) addEncodedRules(rules string) error {
	for encoded := range strings.SplitSeq(rules, "+") {
		rule, err := url.PathUnescape(encoded)
		if err == nil {
			err = f.addRule(rule)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// lowerLimit lowers limit to the number in text. A limit of 0 omits limitedTypes altogether.
func (f *Filter) lowerLimit(limit *int64, text string, limitedTypes uint8) error {
	value, err := parseScaledNumber(text)
	switch {
	case err != nil:
		return err
	case value == 0:
		f.omittedTypes |= limitedTypes
	case *limit == 0 || value < *limit:
		*limit = value
	}
	return nil
}

// parseScaledNumber parses a number with an optional suffix k, m or g.
func parseScaledNumber(text string) (int64, error) {
	digits, shift := text, 0
	for i, suffix := range []string{"k", "m", "g"} {
		if prefix, found := strings.CutSuffix(strings.ToLower(text), suffix); found {
			digits, shift = prefix, 10*(i+1)
		}
	}
	value, err := strconv.ParseInt(digits, 0, 64)
	if err != nil || value < 0 || value > math.MaxInt64>>shift {
		return 0, fmt.Errorf("%q is not a non-negative number", text)
	}
	return value << shift, nil
}

func (f Filter) omitsType(objectType object.Type) bool { return f.omittedTypes&(1<<objectType) != 0 }

// OmitsOnlyAllBlobs reports whether the filter equals blob:none.
func (f Filter) OmitsOnlyAllBlobs() bool { return f == Filter{omittedTypes: 1 << object.TypeBlob} }

func (f Filter) omitsTreesAndBlobs() bool {
	return f.omitsType(object.TypeTree) && f.omitsType(object.TypeBlob)
}

// limitsTreeWalk reports whether the filter ends a walk above the leaves of a tree.
func (f Filter) limitsTreeWalk() bool { return f.treeDepthLimit > 0 || f.omitsTreesAndBlobs() }

// keepsObject applies the rules that do not depend on an object's depth.
func (f Filter) keepsObject(info odb.Info) bool {
	isLargeBlob := info.Type == object.TypeBlob && f.blobSizeLimit > 0 && info.Size >= f.blobSizeLimit
	return !isLargeBlob && !f.omitsType(info.Type)
}
