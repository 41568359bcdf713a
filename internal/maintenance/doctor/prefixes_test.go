package doctor

import (
	"context"
	"errors"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
)

// listDocumentedPrefixes returns the top-level prefixes in the manual's table of keys, except those that other checks write to.
func listDocumentedPrefixes(t *testing.T) (prefixes []string) {
	manual, err := os.ReadFile("../../../docs/storage-format.md")
	require.NoError(t, err)
	for _, match := range regexp.MustCompile("(?m)^\\| `([a-z]+/)").FindAllStringSubmatch(string(manual), -1) {
		if match[1] != "probe/" && match[1] != "multipart/" {
			prefixes = append(prefixes, match[1])
		}
	}
	require.Contains(t, prefixes, "rates/")
	return slices.Compact(prefixes)
}

func TestDeniedPrefixIsNamed(t *testing.T) {
	for _, prefix := range listDocumentedPrefixes(t) {
		for _, deniedKind := range []objstore.Kind{objstore.KindList, objstore.KindGet} {
			store := objstore.Intercept(objstore.NewMemory(), func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
				if request.Kind == deniedKind && strings.HasPrefix(request.Key, prefix) {
					return objstore.Response{}, errors.New("access denied")
				}
				return send(ctx)
			})

			findings := Examine(t.Context(), store, false)

			problems := findProblems(findings)
			require.Len(t, problems, 1, prefix)
			assert.Contains(t, problems[0].Detail, "["+prefix+"]")
			assert.Error(t, CheckFindings(findings))
		}
	}
}
