// Package apitest validates the API's responses against its OpenAPI description.
package apitest

import (
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"strings"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
)

// templateToPattern lets refs and revisions contain slashes, which the library's routers do not.
var templateToPattern = strings.NewReplacer("{namespace}", "[^/]+", "{name}", "[^/]+", "{id}", "[^/]+", "{ref}", ".+", "{revision}", ".+")

// GetStatusByCode returns the HTTP status of each error code in description.
func GetStatusByCode(description *openapi3.T) map[string]any {
	statusByCode, _ := description.Components.Schemas["Error"].Value.Properties["code"].Value.Extensions["x-statuses"].(map[string]any)
	return statusByCode
}

// ValidateResponse fails unless description has the route of request, and the status, headers, body and error code of its response.
func ValidateResponse(description *openapi3.T, request *http.Request, status int, header http.Header, body []byte) error {
	route := &routers.Route{Spec: description}
	for template, item := range description.Paths.Map() {
		if isMatch, _ := regexp.MatchString("^"+description.Servers[0].URL+templateToPattern.Replace(template)+"/*$", request.URL.Path); isMatch {
			route.Operation = item.GetOperation(strings.Replace(request.Method, http.MethodHead, http.MethodGet, 1))
		}
	}
	if status >= http.StatusBadRequest && request.Method != http.MethodHead {
		var failure struct{ Code string }
		if json.Unmarshal(body, &failure) != nil || fmt.Sprint(GetStatusByCode(description)[failure.Code]) != fmt.Sprint(status) {
			return fmt.Errorf("status %d with body %.200q is not described", status, body)
		}
	}
	if route.Operation == nil && (status == http.StatusNotFound || status == http.StatusMethodNotAllowed) {
		return nil
	} else if route.Operation == nil {
		return fmt.Errorf("route %s %s is not described", request.Method, request.URL.Path)
	}
	input := &openapi3filter.ResponseValidationInput{
		RequestValidationInput: &openapi3filter.RequestValidationInput{Request: request, Route: route}, Status: status, Header: header,
		Options: &openapi3filter.Options{ExcludeResponseBody: header.Get("Content-Type") != "application/json"},
	}
	if described := route.Operation.Responses.Status(status); status < http.StatusBadRequest &&
		(described == nil || len(body) > 0 && described.Value.Content.Get(header.Get("Content-Type")) == nil) {
		return fmt.Errorf("status %d with type %q is not described for %s", status, header.Get("Content-Type"), route.Operation.OperationID)
	}
	return openapi3filter.ValidateResponse(request.Context(), input.SetBodyBytes(body))
}
