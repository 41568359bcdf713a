package api

import (
	"net/http"

	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/service/checks"
)

func reportCheck(c *call) error {
	if err := c.grant.AuthorizeAnyCheck(); err != nil {
		return err
	}
	var body logevent.Check
	if err := c.decodeBody(&body); err != nil {
		return err
	}
	if err := c.grant.AuthorizeCheck(body.Name); err != nil {
		return err
	}
	request := commit.Request{Actor: c.grant.Subject, ID: c.getRequestID(), Precondition: c.precondition, CheckAccess: c.newAccessCheck()}
	description, err := checks.Report(c.ctx, c.repo, request, body)
	if err != nil {
		result, err := c.confirmRefusal(nil, err)
		if err != nil {
			return err
		}
		description = checks.DescribeResult(result)
	}
	return c.writeResult(http.StatusCreated, description, nil)
}

func listChecks(c *call) error {
	if !c.query.Has("commit") {
		return newBadRequest(`missing query parameter "commit": expected the full ID of a commit`)
	}
	state, err := c.loadState()
	if err != nil {
		return err
	}
	descriptions, err := checks.List(c.ctx, c.repo, state, c.query.Get("commit"))
	return c.writeResult(http.StatusOK, map[string]any{"checks": descriptions}, err)
}
