package doctor

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
)

func findProblems(findings []Finding) (problems []Finding) {
	for _, finding := range findings {
		if finding.Status == StatusFailed || finding.Status == StatusWarning {
			problems = append(problems, finding)
		}
	}
	return problems
}

func TestHealthyStorePassesAndIsLeftEmpty(t *testing.T) {
	store := objstore.NewMemory()
	assert.Empty(t, findProblems(Examine(t.Context(), store, false)))
	page, err := store.List(t.Context(), objstore.ListQuery{})
	require.NoError(t, err)
	assert.Empty(t, page.Objects)
}

func TestMissingPermissionIsNamed(t *testing.T) {
	for deniedKind, expectedFix := range map[objstore.Kind]string{
		objstore.KindList:   "s3:ListBucket",
		objstore.KindPut:    "s3:PutObject",
		objstore.KindGet:    "s3:GetObject",
		objstore.KindDelete: "s3:DeleteObject",
		objstore.KindAbort:  "s3:ListBucketMultipartUploads",
		objstore.KindCreate: "If-None-Match",
	} {
		store := objstore.Intercept(objstore.NewMemory(), func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == deniedKind {
				return objstore.Response{}, errors.New("access denied")
			}
			return send(ctx)
		})
		findings := Examine(t.Context(), store, false)
		problems := findProblems(findings)
		require.Len(t, problems, 1, deniedKind)
		assert.Contains(t, problems[0].Fix, expectedFix)
		assert.Contains(t, problems[0].Detail, "access denied")
		assert.Equal(t, deniedKind == objstore.KindAbort, CheckFindings(findings) == nil, deniedKind)
	}
}

func TestSlowStoreIsAWarning(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		findings := Examine(t.Context(), storetest.NewRecorder(objstore.NewMemory(), 400*time.Millisecond), false)
		problems := findProblems(findings)
		require.Len(t, problems, 1)
		assert.Contains(t, problems[0].Detail, "median GET 400ms")
		assert.NoError(t, CheckFindings(findings))
	})
}
