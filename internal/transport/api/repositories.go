package api

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
	"github.com/veltrane/packlog/internal/transport/auth"
)

type repositoryList struct {
	Repositories []*repoadmin.Description `json:"repositories"`
	pageLink
}

func listRepositories(c *call) error {
	if c.grant.Scope < auth.ScopeRead {
		return fmt.Errorf("%w: read access requires a token", auth.ErrUnauthenticated)
	}
	request, err := c.parsePageRequest()
	if err != nil {
		return err
	}
	prefix, err := repoadmin.ParsePrefix(c.query.Get("prefix"))
	if err != nil {
		return newBadRequest("%w", err)
	}
	page, err := c.Admin.List(c.ctx, repoadmin.ListQuery{
		Prefixes: narrowPrefix(prefix, c.grant.Repositories),
		Includes: func(name reponame.Name) bool { return c.grant.Allows(name, auth.ScopeRead) },
		After:    reponame.Name(request.Key),
		Limit:    request.limit,
	})
	list := repositoryList{Repositories: page.Repositories}
	if page.Next != "" {
		list.pageLink = cursor{Key: []byte(page.Next)}.toLink()
	}
	return c.writeResult(http.StatusOK, list, err)
}

// narrowPrefix returns the prefixes of the names that start with prefix and may match one of patterns.
func narrowPrefix(prefix string, patterns []string) []string {
	var prefixes []string
	for _, pattern := range patterns {
		literal, _, _ := strings.Cut(pattern+"/", "*") // The "/" remains only after a whole name.
		if strings.HasPrefix(literal, prefix) || strings.HasPrefix(prefix, literal) {
			prefixes = append(prefixes, max(literal, prefix)) // The longer one.
		}
	}
	return prefixes
}

func createRepository(c *call) error {
	if c.grant.Scope < auth.ScopeWrite { // Refuse before the body is read.
		return c.grant.Authorize("", auth.ScopeWrite)
	}
	var body struct {
		Name          string `json:"name"`
		DefaultBranch string `json:"default_branch"`
		ObjectFormat  string `json:"object_format"`
	}
	if err := c.decodeBody(&body); err != nil {
		return err
	}
	name, err := c.authorizeCreation(body.Name)
	if err != nil {
		return err
	}
	c.recordAccess(name)
	format, err := object.ParseFormat(cmp.Or(body.ObjectFormat, object.SHA1.String()))
	if err != nil {
		return newBadRequest("%w", err)
	}
	description, err := c.getAdmin().Create(c.ctx, c.grant.Subject, name, repoadmin.CreateOptions{DefaultBranch: body.DefaultBranch, Format: format})
	return c.writeResult(http.StatusCreated, description, err)
}

// authorizeCreation requires what a push of arbitrary refs to the name would need.
func (c *call) authorizeCreation(text string) (reponame.Name, error) {
	name, err := c.authorizeName(text, auth.ScopeWrite)
	if err == nil && c.grant.IsRefLimited() {
		err = fmt.Errorf("%w: creating a repository requires a credential without ref patterns", auth.ErrForbidden)
	}
	return name, cmp.Or(err, c.grant.Limits.CheckCreation(string(name)))
}

func getRepository(c *call) error {
	description, err := c.Admin.Describe(c.ctx, c.repo.Name)
	if err == nil {
		c.reportSlot(description.Slot)
	}
	return c.writeResult(http.StatusOK, description, err)
}

func configureRepository(c *call) error {
	var body struct {
		DefaultBranch     string              `json:"default_branch"`
		Protect           []string            `json:"protect"`
		Unprotect         []string            `json:"unprotect"`
		MissingLFSObjects string              `json:"missing_lfs_objects"`
		RefRules          []repostate.RefRule `json:"ref_rules"`
	}
	if err := c.decodeBody(&body); err != nil {
		return err
	}
	description, err := c.getAdmin().Configure(c.ctx, c.grant.Subject, c.repo.Name, repoadmin.Changes(body))
	return c.writeResult(http.StatusOK, description, err)
}

func deleteRepository(c *call) error {
	deletion, err := c.getAdmin().Delete(c.ctx, c.grant.Subject, c.repo.Name)
	return c.writeResult(http.StatusOK, deletion, err)
}

type targetBody struct {
	Name string `json:"name"`
}

type forkBody struct {
	Name string   `json:"name"`
	Refs []string `json:"refs"`
}

func forkRepository(c *call) error {
	var body forkBody
	if err := c.decodeBody(&body); err != nil {
		return err
	}
	target, err := c.authorizeCreation(body.Name)
	if err != nil {
		return err
	}
	options := repoadmin.ForkOptions{RefPatterns: body.Refs, MaxRefCount: c.grant.Limits.MaxRefCount}
	description, err := c.getAdmin().ForkWithOptions(c.ctx, c.grant.Subject, c.repo.Name, target, options)
	return c.writeResult(http.StatusCreated, description, err)
}

func renameRepository(c *call) error {
	var body targetBody
	if err := c.decodeBody(&body); err != nil {
		return err
	}
	target, err := c.authorizeName(body.Name, auth.ScopeAdmin)
	if err != nil {
		return err
	}
	description, err := c.getAdmin().Rename(c.ctx, c.grant.Subject, c.repo.Name, target)
	return c.writeResult(http.StatusOK, description, err)
}

func restoreRepository(c *call) error {
	var body slotBody
	if err := c.decodeBody(&body); err != nil {
		return err
	}
	description, err := c.getAdmin().Restore(c.ctx, c.grant.Subject, c.repo.Name, repoadmin.RestoreOptions{Slot: body.Slot})
	return c.writeResult(http.StatusOK, description, err)
}
