package browse

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

const (
	// maxRevisionLength is above the highest limit of a ref name, and any revision in a URL.
	maxRevisionLength = 64 << 10
	maxSuffixCount    = 1000
)

var (
	suffixSyntax = regexp.MustCompile(`^(?:\^\{(?:commit)?\}|([~^])(\d*))`)
	// unsupportedSyntax matches git's ranges, paths and reflog entries. No ref name matches it.
	unsupportedSyntax = regexp.MustCompile(`\.\.|:|@\{|^[~^]`)
)

// parseRevision separates the suffixes of revision from the name that they follow.
func parseRevision(revision string) (name string, steps []revwalk.ParentStep, _ error) {
	if len(revision) > maxRevisionLength || strings.Count(revision, "~")+strings.Count(revision, "^") > maxSuffixCount {
		return "", nil, fmt.Errorf("%w %.200q: it exceeds the limit of %d bytes or %d suffixes", ErrInvalidRevision, revision, maxRevisionLength, maxSuffixCount)
	}
	name = revision[:strings.IndexAny(revision+"~", "~^")]
	suffixes := revision[len(name):]
	for match := suffixSyntax.FindStringSubmatch(suffixes); match != nil; match = suffixSyntax.FindStringSubmatch(suffixes) {
		suffixes = suffixes[len(match[0]):]
		number, _ := strconv.Atoi(cmp.Or(match[2], "1")) // An overflow gives the largest value.
		if match[1] == "~" {
			steps = append(steps, revwalk.ParentStep{Count: number})
		} else if match[1] == "^" && number > 0 {
			steps = append(steps, revwalk.ParentStep{ParentIndex: number - 1, Count: 1})
		}
	}
	if suffixes != "" || unsupportedSyntax.MatchString(revision) {
		return "", nil, fmt.Errorf("%w %.200q: expected a ref or a commit ID, with no suffixes but ~N, ^N, ^{} and ^{commit}", ErrInvalidRevision, revision)
	}
	return name, steps, nil
}

// findAncestor applies the steps of revision to the commit id.
func (r *Reader) findAncestor(ctx context.Context, revision string, id object.ID, steps []revwalk.ParentStep) (object.ID, error) {
	ancestor, err := revwalk.RunWithinBudget(ctx, r.reserveIfLarge, func(ctx context.Context) (object.ID, error) {
		return revwalk.NewWalker(r.objects).FindAncestor(ctx, id, steps)
	})
	if err == nil && ancestor.IsZero() {
		err = fmt.Errorf("revision %.200q %w: commit %s has no such ancestor", revision, ErrNotFound, id)
	}
	return ancestor, err
}

// expandAbbreviation returns the only commit or tag whose ID starts with name.
func (r *Reader) expandAbbreviation(ctx context.Context, name string) (_ object.ID, err error) {
	var ids []object.ID
	if digits := strings.ToLower(name); len(digits) >= odb.MinAbbreviationLength && strings.Trim(digits, "0123456789abcdef") == "" {
		ids, err = r.objects.ExpandAbbreviation(ctx, digits)
	}
	switch {
	case err != nil:
		return object.ID{}, err
	case len(ids) == 0:
		return object.ID{}, fmt.Errorf("revision %.200q %w: expected a branch, a tag, a full ref name or at least %d digits of a commit ID",
			name, ErrNotFound, odb.MinAbbreviationLength)
	case len(ids) > 1:
		return object.ID{}, fmt.Errorf("%w %q: it abbreviates both %s and %s", ErrInvalidRevision, name, ids[0], ids[1])
	}
	return ids[0], nil
}
