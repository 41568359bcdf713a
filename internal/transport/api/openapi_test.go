package api

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
	"github.com/veltrane/packlog/internal/transport/api/apitest"
)

// The end-to-end tests validate every response against the same description.
func TestOpenAPIDescribesExactlyTheRoutes(t *testing.T) {
	description, err := openapi3.NewLoader().LoadFromData(openAPIDescription)
	require.NoError(t, err)
	require.NoError(t, description.Validate(t.Context()))
	require.Equal(t, BasePath, description.Servers[0].URL)

	var described, served []string
	for path, item := range description.Paths.Map() {
		for method, operation := range item.Operations() {
			writesToLog := method != http.MethodGet && path != "/revocations" && path != repositoryPath+"/push" && path != namespacePath
			hasKey := operation.Parameters.GetByInAndName(openapi3.ParameterInHeader, "Idempotency-Key") != nil
			isTransfer := path == repositoryPath+"/fetch" || path == repositoryPath+"/push" // Each copy lists the refs again.
			require.Equal(t, method != http.MethodGet && !isTransfer, hasKey, "Idempotency-Key of %s %s", method, path)
			hasSlot := operation.Parameters.GetByInAndName(openapi3.ParameterInQuery, observedSlotParameter) != nil
			require.Equal(t, writesToLog, hasSlot, "%s of %s %s", observedSlotParameter, method, path)
			var names []string
			for _, parameter := range operation.Parameters {
				if parameter.Value.In == openapi3.ParameterInQuery && parameter.Value.Name != observedSlotParameter {
					names = append(names, parameter.Value.Name)
				}
			}
			described = append(described, formatRoute(method, path, names))
		}
	}
	for _, route := range routes {
		served = append(served, formatRoute(route.method, strings.ReplaceAll(route.path, "...}", "}"), strings.Fields(route.parameters)))
	}
	require.ElementsMatch(t, served, described)
}

func formatRoute(method, path string, parameterNames []string) string {
	return method + " " + path + "?" + strings.Join(slices.Sorted(slices.Values(parameterNames)), "&")
}

func TestDescriptionHasAnETag(t *testing.T) {
	request := httptest.NewRequest(http.MethodGet, BasePath+"/openapi.yaml", nil)
	for _, expectedStatus := range []int{http.StatusOK, http.StatusNotModified} {
		response := httptest.NewRecorder()
		NewHandler(Options{}).ServeHTTP(response, request)
		require.Equal(t, expectedStatus, response.Code)
		request.Header.Set("If-None-Match", response.Header().Get("ETag"))
	}
}

var loadDescription = sync.OnceValue(func() *openapi3.T {
	description, _ := openapi3.NewLoader().LoadFromData(openAPIDescription) // TestOpenAPIDescribesExactlyTheRoutes reports the error.
	return description
})

// serveAndValidate is ServeHTTP that panics if the client receives a response that openapi.yaml does not describe.
func (h *Handler) serveAndValidate(response *httptest.ResponseRecorder, request *http.Request) {
	h.ServeHTTP(response, request)
	err := apitest.ValidateResponse(loadDescription(), request, response.Code, response.Header(), response.Body.Bytes())
	if err != nil && request.Context().Err() == nil {
		panic(err)
	}
}

func TestOpenAPIDescribesEveryErrorCode(t *testing.T) {
	statusByCode := map[string]int{"internal": http.StatusInternalServerError, "outcome_unknown": http.StatusGatewayTimeout}
	for status, code := range codeByStatus {
		statusByCode[code] = status
	}
	for _, code := range []repostate.VerdictCode{
		repostate.Stale, repostate.NameConflict, repostate.Protected, repostate.AlreadyExists, repostate.Renamed, repostate.Superseded, repostate.Restricted,
	} {
		status, body := describeError(&repoadmin.RejectionError{Verdict: repostate.Verdict{Code: code}})
		statusByCode[body.Code] = status
	}
	described := apitest.GetStatusByCode(loadDescription())
	require.Len(t, described, len(statusByCode))
	for code, status := range statusByCode {
		require.EqualValues(t, status, described[code], code)
		require.Contains(t, loadDescription().Components.Schemas["Error"].Value.Properties["code"].Value.Enum, code)
	}
}
