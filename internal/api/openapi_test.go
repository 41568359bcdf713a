package api

import (
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/stretchr/testify/require"
)

// The end-to-end tests validate every response against the same description.
func TestOpenAPIDescribesExactlyTheRoutes(t *testing.T) {
	description, err := openapi3.NewLoader().LoadFromData(openAPIDescription)
	require.NoError(t, err)
	require.NoError(t, description.Validate(t.Context()))
	require.Equal(t, BasePath, description.Servers[0].URL)

	var described, served []string
	for path, item := range description.Paths.Map() {
		for method := range item.Operations() {
			described = append(described, method+" "+path)
		}
	}
	for _, route := range routes {
		served = append(served, route.method+" "+strings.ReplaceAll(route.path, "...}", "}"))
	}
	require.ElementsMatch(t, served, described)
}
