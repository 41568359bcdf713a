package api

import (
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// admissionPath starts the routes whose only credential is the token of an admission request.
const admissionPath = repositoryPath + "/admission"

// getProposedContent serves one object of a write that awaits admission, or all of them if the path has no ID.
func getProposedContent(c *call) error {
	name, err := reponame.Parse(c.request.PathValue("namespace") + "/" + c.request.PathValue("name"))
	if err != nil {
		return newBadRequest("%w", err)
	}
	_, token, _ := strings.Cut(c.request.Header.Get("Authorization"), " ")
	content, err := c.AdmissionHook.OpenContent(admission.WithRepository(c.ctx, string(name)), name, strings.TrimSpace(token), c.request.PathValue("id"))
	if err != nil {
		return err
	}
	defer content.Close()
	header := c.response.Header()
	header.Set("Cache-Control", "no-store")
	header.Set("Content-Type", "application/octet-stream")
	header.Set("Content-Length", strconv.FormatInt(content.Size, 10))
	if c.response.WriteHeader(http.StatusOK); c.request.Method != http.MethodHead {
		_, err = io.Copy(c.response, content)
		c.abortOnError(err)
	}
	return nil
}
