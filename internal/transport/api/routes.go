package api

import (
	"cmp"
	_ "embed"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/transport/auth"
)

// route is one operation of the API.
type route struct {
	method, path string
	// scope is required on the repository in path. Without one, serve authorizes the request.
	scope auth.Scope
	serve func(*call) error
	// parameters holds the names of the accepted query parameters, separated by spaces.
	parameters string
}

var routes = []route{
	{http.MethodPost, "/revocations", auth.ScopeNone, createRevocation, ""},
	{http.MethodGet, namespacePath, auth.ScopeNone, getNamespace, ""},
	{http.MethodPut, namespacePath, auth.ScopeNone, putNamespace, ""},
	{http.MethodGet, namespacePath + "/usage", auth.ScopeNone, getNamespaceUsage, ""},
	{http.MethodGet, "/repositories", auth.ScopeNone, listRepositories, "prefix limit cursor"},
	{http.MethodPost, "/repositories", auth.ScopeNone, createRepository, ""},
	{http.MethodGet, repositoryPath, auth.ScopeRead, getRepository, ""},
	{http.MethodPatch, repositoryPath, auth.ScopeAdmin, withRenameRecovery(configureRepository), ""},
	{http.MethodDelete, repositoryPath, auth.ScopeAdmin, withRenameRecovery(deleteRepository), ""},
	{http.MethodPost, forkPath, auth.ScopeRead, forkRepository, ""},
	{http.MethodPost, repositoryPath + "/rename", auth.ScopeAdmin, withRenameRecovery(renameRepository), ""},
	{http.MethodPost, repositoryPath + "/restore", auth.ScopeAdmin, restoreRepository, ""},
	{http.MethodPost, repositoryPath + "/restore-ref", auth.ScopeWrite, withRenameRecovery(restoreRef), ""},
	{http.MethodPost, repositoryPath + "/fetch", auth.ScopeWrite, withRenameRecovery(fetchFromRemote), ""},
	{http.MethodPost, repositoryPath + "/push", auth.ScopeWrite, pushToRemote, ""},
	{http.MethodGet, admissionPath + "/content", auth.ScopeNone, getProposedContent, ""},
	{http.MethodGet, admissionPath + "/objects/{id}", auth.ScopeNone, getProposedContent, ""},
	{http.MethodGet, repositoryPath + "/refs", auth.ScopeRead, listRefs, "prefix limit cursor"},
	{http.MethodPost, repositoryPath + "/refs", auth.ScopeWrite, withRenameRecovery(withAdmission(updateRefs)), ""},
	{http.MethodGet, repositoryPath + "/refs/{ref...}", auth.ScopeRead, getRef, ""},
	{http.MethodGet, repositoryPath + "/commits", auth.ScopeRead, withAdmission(listCommits), "revision exclude path limit cursor"},
	{http.MethodPost, repositoryPath + "/commits", auth.ScopeWrite, withRenameRecovery(withAdmission(createCommit)), ""},
	{http.MethodGet, repositoryPath + "/commits/{revision...}", auth.ScopeRead, getCommit, ""},
	{http.MethodGet, repositoryPath + "/tree", auth.ScopeRead, withAdmission(listTree), "revision path recursive limit cursor"},
	{http.MethodGet, repositoryPath + "/raw", auth.ScopeRead, withAdmission(getRawFile), "revision path"},
	{http.MethodGet, repositoryPath + "/changes", auth.ScopeRead, withAdmission(listChanges), "from to merge_base path renames line_counts limit cursor"},
	{http.MethodGet, repositoryPath + "/diff", auth.ScopeRead, withAdmission(getDiff), "from to merge_base path renames"},
	{http.MethodGet, repositoryPath + "/grep", auth.ScopeRead, withAdmission(searchFiles), "pattern fixed ignore_case revision path limit cursor"},
	{http.MethodGet, repositoryPath + "/blame", auth.ScopeRead, withAdmission(blameFile), "revision path first_line last_line"},
	{http.MethodPost, mergesPath, auth.ScopeWrite, withRenameRecovery(mergeSources), ""},
	{http.MethodGet, repositoryPath + "/checks", auth.ScopeRead, listChecks, "commit"},
	{http.MethodPost, repositoryPath + "/checks", auth.ScopeRead, withRenameRecovery(reportCheck), ""},
	{http.MethodGet, queuePath, auth.ScopeRead, listQueueEntries, "ref"},
	{http.MethodPost, queuePath, auth.ScopeWrite, withRenameRecovery(addQueueEntry), ""},
	{http.MethodGet, queuePath + "/{id}", auth.ScopeRead, getQueueEntry, ""},
	{http.MethodDelete, queuePath + "/{id}", auth.ScopeWrite, withRenameRecovery(cancelQueueEntry), ""},
	{http.MethodGet, repositoryPath + "/archive", auth.ScopeRead, withAdmission(getArchive), "revision path prefix"},
	{http.MethodGet, repositoryPath + "/events", auth.ScopeRead, listEvents, "after actor ref limit"},
	{http.MethodGet, repositoryPath + "/events/stream", auth.ScopeRead, streamEvents, "after actor ref"},
}

// parametersWithEmptyValue holds those for which "" is the root, the start of a list, or a flag without "=".
var parametersWithEmptyValue = []string{
	"path", "prefix", "cursor", "after", "recursive", "merge_base", "renames", "line_counts", "fixed", "ignore_case",
}

// checkParameters refuses unknown, repeated and empty query parameters. Ignoring one,
// such as "ref" in place of "revision", would answer for the wrong commit.
func (r *route) checkParameters(query url.Values) error {
	accepted := strings.Fields(r.parameters)
	for name, values := range query {
		if !slices.Contains(accepted, name) {
			return newBadRequest("unknown query parameter %.40q: expected %s", name, cmp.Or(strings.Join(accepted, ", "), "none"))
		}
		if len(values) > 1 {
			return newBadRequest("query parameter %q is repeated: expected one value", name)
		}
		if values[0] == "" && !slices.Contains(parametersWithEmptyValue, name) {
			return newBadRequest("query parameter %q is empty: expected a value, or no such parameter for the default", name)
		}
	}
	return nil
}
