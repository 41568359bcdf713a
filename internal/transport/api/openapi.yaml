openapi: 3.0.3
info:
  title: packlog API
  version: "1"
  description: |
    Every instance serves every request. A read reflects every change that was confirmed before it began,
    and a write is an operation in the repository's log, like a push. Responses to GET have an ETag and
    answer If-None-Match with status 304. Request bodies are JSON, and unknown fields are refused.
    Equal writes with the same Idempotency-Key header apply at most once, and get the verdict of the first.
    A read of a repository, its refs or its content has the header Packlog-Slot, which a write can pass as observed_slot.
servers:
  - url: /api/v1
security:
  - bearer: []
  - basic: []

paths:
  /repositories:
    get:
      operationId: listRepositories
      summary: List the repositories that the token may read
      description: Deleted and renamed names count towards the limit, so only a missing next_cursor ends the list.
      parameters:
        - { name: prefix, in: query, description: Start of NAMESPACE/NAME., schema: { type: string } }
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: One page, ordered by name.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [repositories]
                properties:
                  repositories: { type: array, items: { $ref: "#/components/schemas/Repository" } }
                  next_cursor: { $ref: "#/components/schemas/Cursor" }
        "304": { $ref: "#/components/responses/NotModified" }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: createRepository
      parameters: [{ $ref: "#/components/parameters/idempotencyKey" }, { $ref: "#/components/parameters/observedSlot" }]
      summary: Create an empty repository
      description: Requires scope write on the name, without ref patterns.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties:
                name: { $ref: "#/components/schemas/RepositoryName" }
                default_branch: { type: string, description: "If omitted, the first push chooses it." }
                object_format: { type: string, enum: [sha1, sha256], default: sha1 }
      responses:
        "201": { $ref: "#/components/responses/Repository" }
        default: { $ref: "#/components/responses/Error" }

  /repositories/{namespace}/{name}:
    parameters: &repository
      - $ref: "#/components/parameters/namespace"
      - $ref: "#/components/parameters/name"
    get:
      operationId: getRepository
      summary: Show a repository
      responses:
        "200": { $ref: "#/components/responses/Repository" }
        "304": { $ref: "#/components/responses/NotModified" }
        default: { $ref: "#/components/responses/Error" }
    patch:
      operationId: configureRepository
      parameters: [{ $ref: "#/components/parameters/idempotencyKey" }, { $ref: "#/components/parameters/observedSlot" }]
      summary: Change the default branch and the protected refs
      description: Requires scope admin. A protected ref refuses deletes and forced updates.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                default_branch: { type: string }
                protect: { $ref: "#/components/schemas/RefPatterns" }
                missing_lfs_objects: { type: string, enum: [reject, allow] }
                ref_rules: { $ref: "#/components/schemas/RefRules" }
                unprotect: { $ref: "#/components/schemas/RefPatterns" }
      responses:
        "200": { $ref: "#/components/responses/Repository" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: deleteRepository
      parameters: [{ $ref: "#/components/parameters/idempotencyKey" }, { $ref: "#/components/parameters/observedSlot" }]
      summary: Delete a repository
      description: >
        Requires scope admin. The repository can be restored during the retention period.
        On the old name of a renamed repository, this removes only the redirect.
      responses:
        "200":
          description: The deletion.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [name, slot]
                properties:
                  name: { $ref: "#/components/schemas/RepositoryName" }
                  slot: { $ref: "#/components/schemas/Slot" }
        default: { $ref: "#/components/responses/Error" }

  /repositories/{namespace}/{name}/fork:
    parameters: *repository
    post:
      operationId: forkRepository
      parameters: [{ $ref: "#/components/parameters/idempotencyKey" }, { $ref: "#/components/parameters/observedSlot" }]
      summary: Fork a repository without copying its objects
      description: Requires scope read on the source, and scope write without ref patterns on the new name.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties:
                name: { $ref: "#/components/schemas/RepositoryName" }
                refs:
                  type: array
                  minItems: 1
                  maxItems: 100
                  items: { type: string }
                  description: Ref patterns, as in tokens. The fork copies only the matching refs, but can read every object that the source has.
      responses:
        "201": { $ref: "#/components/responses/Repository" }
        default: { $ref: "#/components/responses/Error" }

  /repositories/{namespace}/{name}/rename:
    parameters: *repository
    post:
      operationId: renameRepository
      parameters: [{ $ref: "#/components/parameters/idempotencyKey" }, { $ref: "#/components/parameters/observedSlot" }]
      summary: Rename a repository
      description: Requires scope admin on both names. Repeating the request resumes an interrupted rename.
      requestBody: { $ref: "#/components/requestBodies/NewName" }
      responses:
        "200": { $ref: "#/components/responses/Repository" }
        default: { $ref: "#/components/responses/Error" }

  /repositories/{namespace}/{name}/restore:
    parameters: *repository
    post:
      operationId: restoreRepository
      parameters: [{ $ref: "#/components/parameters/idempotencyKey" }, { $ref: "#/components/parameters/observedSlot" }]
      summary: Restore a deleted repository
      description: Requires scope admin.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                slot: { type: integer, description: Restore the state after this slot. The default is the state before the latest deletion. }
      responses:
        "200": { $ref: "#/components/responses/Repository" }
        default: { $ref: "#/components/responses/Error" }

  /repositories/{namespace}/{name}/restore-ref:
    parameters: *repository
    post:
      operationId: restoreRef
      parameters: [{ $ref: "#/components/parameters/idempotencyKey" }, { $ref: "#/components/parameters/observedSlot" }]
      summary: Set a ref to the value that it had after a slot
      description: Requires scope write on the ref. The update obeys protection, like a push.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [ref, slot]
              properties:
                ref: { $ref: "#/components/schemas/RefName" }
                slot: { $ref: "#/components/schemas/Slot" }
      responses:
        "200":
          description: The update. If old equals new, nothing was written.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [ref, old, new, slot]
                properties:
                  ref: { type: string }
                  old: { $ref: "#/components/schemas/ObjectID" }
                  new: { $ref: "#/components/schemas/ObjectID" }
                  slot: { $ref: "#/components/schemas/Slot" }
        default: { $ref: "#/components/responses/Error" }

  /repositories/{namespace}/{name}/fetch:
    parameters: *repository
    post:
      operationId: fetchFromRemote
      parameters: [{ $ref: "#/components/parameters/observedSlot" }]
      summary: Copy refs, with their objects and Git LFS objects, from another git server
      description: >-
        Requires scope write. It is a push by the caller, so it can create the repository, and obeys its rules and the token's limits.
        It continues if the connection closes; repeat the request for the results.
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/Transfer" } } } }
      responses:
        "200":
          description: The refs with the status updated have changed in one slot.
          content: { application/json: { schema: { $ref: "#/components/schemas/TransferResults" } } }
        default: { $ref: "#/components/responses/Error" }

  /repositories/{namespace}/{name}/push:
    parameters: *repository
    post:
      operationId: pushToRemote
      summary: Copy refs, with their objects and Git LFS objects, to another git server
      description: Requires scope write, and refspecs. It continues if the connection closes; repeat the request for the results.
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/Transfer" } } } }
      responses:
        "200":
          description: The remote has decided each ref.
          content: { application/json: { schema: { $ref: "#/components/schemas/TransferResults" } } }
        default: { $ref: "#/components/responses/Error" }

  /repositories/{namespace}/{name}/admission/content:
    parameters: *repository
    get:
      operationId: getProposedContent
      summary: Read all content of a write that awaits admission
      security: [{ admission: [] }]
      responses:
        "200":
          description: A git pack that includes the bases of its deltas, or the Git LFS object.
          content: { application/octet-stream: { schema: { type: string, format: binary } } }
        default: { $ref: "#/components/responses/Error" }

  /repositories/{namespace}/{name}/admission/objects/{id}:
    parameters: *repository
    get:
      operationId: getProposedObject
      summary: Read one object of a write that awaits admission
      security: [{ admission: [] }]
      parameters: [{ name: id, in: path, required: true, schema: { $ref: "#/components/schemas/ObjectID" } }]
      responses:
        "200":
          description: The content of the object, without git's header.
          content: { application/octet-stream: { schema: { type: string, format: binary } } }
        default: { $ref: "#/components/responses/Error" }

  /repositories/{namespace}/{name}/refs:
    parameters: *repository
    get:
      operationId: listRefs
      summary: List refs
      parameters:
        - { name: prefix, in: query, description: "Start of a full ref name or of a branch, or one of heads and tags.", schema: { type: string } }
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: One page, ordered by name, as of slot.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [refs, slot]
                properties:
                  refs: { type: array, items: { $ref: "#/components/schemas/Ref" } }
                  slot: { $ref: "#/components/schemas/Slot" }
                  next_cursor: { $ref: "#/components/schemas/Cursor" }
        "304": { $ref: "#/components/responses/NotModified" }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: updateRefs
      parameters: [{ $ref: "#/components/parameters/idempotencyKey" }, { $ref: "#/components/parameters/observedSlot" }]
      summary: Create, move and delete refs atomically
      description: Requires scope write on every ref. Each new value must be an object of the repository.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [updates]
              properties:
                updates:
                  type: array
                  minItems: 1
                  items:
                    type: object
                    required: [ref, old, new]
                    properties:
                      ref: { $ref: "#/components/schemas/RefName" }
                      old: { $ref: "#/components/schemas/RefValue" }
                      new: { $ref: "#/components/schemas/RefValue" }
                push_options: { $ref: "#/components/schemas/PushOptions" }
      responses:
        "200":
          description: Every update was applied.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [slot]
                properties:
                  slot: { $ref: "#/components/schemas/Slot" }
        default: { $ref: "#/components/responses/Error" }

  /repositories/{namespace}/{name}/refs/{ref}:
    parameters: *repository
    get:
      operationId: getRef
      summary: Show one ref
      parameters:
        - { name: ref, in: path, required: true, description: "Name after refs/, such as heads/main, a branch or a full name. The name after refs/ takes precedence over the branch.", schema: { type: string } }
      responses:
        "200":
          description: The ref.
          content: { application/json: { schema: { $ref: "#/components/schemas/Ref" } } }
        "304": { $ref: "#/components/responses/NotModified" }
        default: { $ref: "#/components/responses/Error" }

  /repositories/{namespace}/{name}/commits:
    parameters: *repository
    get:
      operationId: listCommits
      summary: List history, in the order of git log
      description: With a path, one page examines 1,000 commits, so only a missing next_cursor ends the list.
      parameters:
        - $ref: "#/components/parameters/revision"
        - { name: exclude, in: query, description: "Omit the history of this revision.", schema: { $ref: "#/components/schemas/Revision" } }
        - { name: path, in: query, description: "Only the commits that git log -- PATH lists.", schema: { type: string } }
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [commits]
                properties:
                  commits: { type: array, items: { $ref: "#/components/schemas/Commit" } }
                  next_cursor: { $ref: "#/components/schemas/Cursor" }
        "304": { $ref: "#/components/responses/NotModified" }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: createCommit
      parameters: [{ $ref: "#/components/parameters/idempotencyKey" }, { $ref: "#/components/parameters/observedSlot" }]
      summary: Create a commit from file changes and point a ref to it
      description: Requires scope write on the ref.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [ref, old, message]
              properties:
                ref: { $ref: "#/components/schemas/RefName" }
                old: { $ref: "#/components/schemas/RefValue" }
                parents:
                  type: array
                  items: { type: string }
                  description: >
                    Revisions. The changes apply to the tree of the first, and [] makes a root commit.
                    The default is old or, for a new ref, the default branch if it exists.
                message: { type: string }
                author: { $ref: "#/components/schemas/Signature" }
                committer: { $ref: "#/components/schemas/Signature" }
                changes: { type: array, items: { $ref: "#/components/schemas/FileChange" } }
                patch: { type: string, description: "The output of git diff, without binary files." }
                push_options: { $ref: "#/components/schemas/PushOptions" }
      responses:
        "201":
          description: The commit, to which the ref points.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [commit, ref, slot]
                properties:
                  commit: { $ref: "#/components/schemas/Commit" }
                  ref: { type: string }
                  slot: { $ref: "#/components/schemas/Slot" }
        default: { $ref: "#/components/responses/Error" }

  /repositories/{namespace}/{name}/commits/{revision}:
    parameters: *repository
    get:
      operationId: getCommit
      summary: Show one commit
      parameters:
        - { name: revision, in: path, required: true, schema: { $ref: "#/components/schemas/Revision" } }
      responses:
        "200":
          description: The commit.
          content: { application/json: { schema: { $ref: "#/components/schemas/Commit" } } }
        "304": { $ref: "#/components/responses/NotModified" }
        default: { $ref: "#/components/responses/Error" }

  /repositories/{namespace}/{name}/tree:
    parameters: *repository
    get:
      operationId: listTree
      summary: List a directory
      parameters:
        - $ref: "#/components/parameters/revision"
        - $ref: "#/components/parameters/directory"
        - { name: recursive, in: query, description: List everything below the directory except directories., schema: { type: boolean } }
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: One page, in git's order.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [commit, entries]
                properties:
                  commit: { $ref: "#/components/schemas/ObjectID" }
                  entries: { type: array, items: { $ref: "#/components/schemas/TreeEntry" } }
                  next_cursor: { $ref: "#/components/schemas/Cursor" }
        "304": { $ref: "#/components/responses/NotModified" }
        default: { $ref: "#/components/responses/Error" }

  /repositories/{namespace}/{name}/raw:
    parameters: *repository
    get:
      operationId: getRawFile
      summary: Download one file
      parameters:
        - $ref: "#/components/parameters/revision"
        - { name: path, in: query, required: true, schema: { type: string } }
        - { name: Range, in: header, description: One range of bytes. Several ranges give the whole file., schema: { type: string } }
        - { name: If-Range, in: header, description: The ETag that Range refers to., schema: { type: string } }
      responses:
        "206":
          description: The bytes that Range selects.
          headers:
            Packlog-Commit: { $ref: "#/components/headers/Commit" }
            Content-Range: { required: true, schema: { type: string } }
          content: { application/octet-stream: { schema: { type: string, format: binary } } }
        "200":
          description: The stored bytes, as an attachment. The ETag is the blob ID.
          headers: { Packlog-Mode: { schema: { $ref: "#/components/schemas/Mode" } }, Packlog-Commit: { $ref: "#/components/headers/Commit" } }
          content: { application/octet-stream: { schema: { type: string, format: binary } } }
        "304": { $ref: "#/components/responses/NotModified" }
        default: { $ref: "#/components/responses/Error" }

  /repositories/{namespace}/{name}/changes:
    parameters: *repository
    get:
      operationId: listChanges
      summary: List the paths that differ between two commits
      description: Compares the two trees directly, as git diff --no-renames FROM TO does.
      parameters:
        - &from { name: from, in: query, description: "The default is the first parent of to, or the empty tree. With merge_base it is HEAD.", schema: { $ref: "#/components/schemas/Revision" } }
        - &to { name: to, in: query, schema: { $ref: "#/components/schemas/Revision" } }
        - &mergeBase { name: merge_base, in: query, description: "Compare to with the merge base of both, as git diff FROM...TO does.", schema: { type: boolean } }
        - &path { name: path, in: query, description: Only this file or directory., schema: { type: string } }
        - &renames { name: renames, in: query, description: "Detect renames, as git diff --find-renames does.", schema: { type: boolean } }
        - { name: line_counts, in: query, description: Add the counts of git diff --numstat., schema: { type: boolean } }
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: One page, ordered by path.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [to, changes]
                properties:
                  from: { $ref: "#/components/schemas/ObjectID" }
                  to: { $ref: "#/components/schemas/ObjectID" }
                  changes: { type: array, items: { $ref: "#/components/schemas/Change" } }
                  next_cursor: { $ref: "#/components/schemas/Cursor" }
        "304": { $ref: "#/components/responses/NotModified" }
        default: { $ref: "#/components/responses/Error" }

  /repositories/{namespace}/{name}/diff:
    parameters: *repository
    get:
      operationId: getDiff
      summary: Download the difference of two commits as a patch for git apply
      parameters: [*from, *to, *mergeBase, *path, *renames]
      responses:
        "200":
          description: The format of git diff --binary.
          headers: { Packlog-Commit: { $ref: "#/components/headers/Commit" } }
          content: { text/x-diff: { schema: { type: string, format: binary } } }
        "304": { $ref: "#/components/responses/NotModified" }
        default: { $ref: "#/components/responses/Error" }

  /repositories/{namespace}/{name}/grep:
    parameters: *repository
    get:
      operationId: searchFiles
      summary: Find the lines of text files that match a pattern
      parameters:
        - $ref: "#/components/parameters/revision"
        - { name: pattern, in: query, required: true, description: A regular expression in RE2 syntax., schema: { type: string, maxLength: 1000 } }
        - { name: fixed, in: query, description: The pattern is plain text., schema: { type: boolean } }
        - { name: ignore_case, in: query, schema: { type: boolean } }
        - *path
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: Ordered by path and line.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [commit, matches, skipped]
                properties:
                  commit: { $ref: "#/components/schemas/ObjectID" }
                  matches:
                    type: array
                    description: A short page need not be the last.
                    items:
                      type: object
                      additionalProperties: false
                      required: [path, line, text]
                      properties:
                        path: { type: string }
                        path_base64: { $ref: "#/components/schemas/PathBytes" }
                        line: { type: integer }
                        text: { type: string }
                        truncated: { type: boolean, description: "The line exceeds 1,000 bytes." }
                  skipped:
                    type: array
                    description: Files above 16 MiB.
                    items:
                      type: object
                      additionalProperties: false
                      required: [path]
                      properties:
                        path: { type: string }
                        path_base64: { $ref: "#/components/schemas/PathBytes" }
                  next_cursor: { $ref: "#/components/schemas/Cursor" }
        "304": { $ref: "#/components/responses/NotModified" }
        default: { $ref: "#/components/responses/Error" }

  /repositories/{namespace}/{name}/blame:
    parameters: *repository
    get:
      operationId: blameFile
      summary: Find the commit that added each line of a file
      parameters:
        - $ref: "#/components/parameters/revision"
        - { name: path, in: query, required: true, schema: { type: string } }
        - { name: first_line, in: query, schema: { type: integer, minimum: 1 } }
        - { name: last_line, in: query, schema: { type: integer, minimum: 1 } }
      responses:
        "200":
          description: Ordered by path and line.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [commit, ranges, commits]
                properties:
                  commit: { $ref: "#/components/schemas/ObjectID" }
                  ranges:
                    type: array
                    description: The path and original_line are those in the commit.
                    items:
                      type: object
                      additionalProperties: false
                      required: [line, line_count, commit, path, original_line]
                      properties:
                        path: { type: string }
                        path_base64: { $ref: "#/components/schemas/PathBytes" }
                        line: { type: integer }
                        line_count: { type: integer }
                        commit: { $ref: "#/components/schemas/ObjectID" }
                        original_line: { type: integer }
                  commits: { type: array, items: { $ref: "#/components/schemas/Commit" } }
        "304": { $ref: "#/components/responses/NotModified" }
        default: { $ref: "#/components/responses/Error" }

  /repositories/{namespace}/{name}/merges:
    parameters: *repository
    post:
      operationId: mergeSources
      parameters: [{ $ref: "#/components/parameters/idempotencyKey" }, { $ref: "#/components/parameters/observedSlot" }]
      summary: Merge branches into a ref
      description: Requires scope write on the ref, and scope read on the repository of each source. A conflict skips only its source.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [ref, sources]
              properties:
                ref: { $ref: "#/components/schemas/RefName" }
                sources:
                  type: array
                  minItems: 1
                  maxItems: 1000
                  items: { $ref: "#/components/schemas/MergeSource" }
                method: { $ref: "#/components/schemas/MergeMethod" }
                dry_run: { type: boolean, description: "Return the results without their IDs, and change no ref." }
                delete_sources: { type: boolean, description: Delete the branches that are merged or up to date. }
                message: { type: string, description: The message of each new commit. The default names the source and the ref. }
                old: { $ref: "#/components/schemas/ObjectID" }
      responses:
        "200":
          description: One result for each source, in their order.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [ref, slot, results]
                properties:
                  ref: { type: string }
                  slot: { type: integer, description: "The slot of the merge, or of the state that gave the results if the call needed no push." }
                  results:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [source, status]
                      properties:
                        source: { type: string }
                        status: { type: string, enum: [merged, up_to_date, conflict, blocked] }
                        missing_checks: { type: array, items: { type: string }, description: The check refs that a blocked source lacks. }
                        deleted: { type: boolean, description: "With delete_sources: the source's branch no longer exists." }
                        id: { $ref: "#/components/schemas/ObjectID" }
                        paths: { type: array, items: { type: string }, description: The paths that conflict. }
                        reason: { type: string, description: "Set if the histories cannot be merged, for example because they are unrelated, or if paths is incomplete." }
        default: { $ref: "#/components/responses/Error" }

  /repositories/{namespace}/{name}/checks:
    parameters: *repository
    get:
      operationId: listChecks
      summary: List the checks of a commit
      parameters: [{ name: commit, in: query, required: true, schema: { $ref: "#/components/schemas/ObjectID" } }]
      responses:
        "200":
          description: The last report of each check, ordered by name.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [checks]
                properties:
                  checks: { type: array, items: { $ref: "#/components/schemas/Check" } }
        "304": { $ref: "#/components/responses/NotModified" }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: reportCheck
      parameters: [{ $ref: "#/components/parameters/idempotencyKey" }, { $ref: "#/components/parameters/observedSlot" }]
      summary: Report the state of a check of a commit
      description: Requires scope admin, or a token whose claim checks matches the name. A report replaces the last one.
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Check" } } }
      responses:
        "201":
          description: The recorded check.
          content: { application/json: { schema: { $ref: "#/components/schemas/Check" } } }
        default: { $ref: "#/components/responses/Error" }

  /repositories/{namespace}/{name}/queue:
    parameters: *repository
    get:
      operationId: listQueueEntries
      summary: List the open entries of merge queues
      parameters: [{ name: ref, in: query, description: The default is every branch., schema: { $ref: "#/components/schemas/RefName" } }]
      responses:
        "200":
          description: The entries of each branch, in the order in which they land.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [entries]
                properties:
                  entries: { type: array, items: { $ref: "#/components/schemas/QueueEntry" } }
        "304": { $ref: "#/components/responses/NotModified" }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: addQueueEntry
      parameters: [{ $ref: "#/components/parameters/idempotencyKey" }, { $ref: "#/components/parameters/observedSlot" }]
      summary: Land a source once CI has tested the result
      description: Requires what a merge call does, and a ref rule with merge_queue. The source needs no check.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [ref, source]
              properties:
                ref: { $ref: "#/components/schemas/RefName" }
                source: { $ref: "#/components/schemas/MergeSource" }
                method: { $ref: "#/components/schemas/MergeMethod" }
                message: { type: string, description: The message of the new commit. The default names the source and the ref. }
                delete_source: { type: boolean, description: Delete the branch of the source when the entry lands. }
      responses:
        "202": { $ref: "#/components/responses/QueueEntry" }
        default: { $ref: "#/components/responses/Error" }

  /repositories/{namespace}/{name}/queue/{id}:
    parameters:
      - $ref: "#/components/parameters/namespace"
      - $ref: "#/components/parameters/name"
      - { name: id, in: path, required: true, schema: { type: string } }
    get:
      operationId: getQueueEntry
      summary: Read an open or an ended entry
      responses:
        "200": { $ref: "#/components/responses/QueueEntry" }
        "304": { $ref: "#/components/responses/NotModified" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: cancelQueueEntry
      parameters: [{ $ref: "#/components/parameters/idempotencyKey" }, { $ref: "#/components/parameters/observedSlot" }]
      summary: Cancel an open entry
      description: Requires scope admin, or scope write and the entry's actor as the subject. An entry with another outcome gets 409.
      responses:
        "200": { $ref: "#/components/responses/QueueEntry" }
        default: { $ref: "#/components/responses/Error" }

  /repositories/{namespace}/{name}/archive:
    parameters: *repository
    get:
      operationId: getArchive
      summary: Download a tar.gz archive
      parameters:
        - $ref: "#/components/parameters/revision"
        - $ref: "#/components/parameters/directory"
        - { name: prefix, in: query, description: Directory to put in front of every path., schema: { type: string } }
      responses:
        "200":
          description: The files as they are stored. No .gitattributes rule applies.
          headers: { Packlog-Commit: { $ref: "#/components/headers/Commit" } }
          content: { application/gzip: { schema: { type: string, format: binary } } }
        "304": { $ref: "#/components/responses/NotModified" }
        default: { $ref: "#/components/responses/Error" }

  /repositories/{namespace}/{name}/events:
    parameters: *repository
    get:
      operationId: listEvents
      summary: Read the event feed
      parameters:
        - $ref: "#/components/parameters/after"
        - &actor { name: actor, in: query, description: "Only the events of this subject, or with one of its merges, and every reset.", schema: { type: string } }
        - &eventRef { name: ref, in: query, description: "Only the events that update a ref that matches this pattern, and every reset.", schema: { type: string } }
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: Consecutive events, oldest first.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [events, next, has_more]
                properties:
                  events: { type: array, items: { $ref: "#/components/schemas/Event" } }
                  next: { type: string, description: "The value of after with which to continue, now or later." }
                  has_more: { type: boolean }
        "304": { $ref: "#/components/responses/NotModified" }
        default: { $ref: "#/components/responses/Error" }

  /repositories/{namespace}/{name}/events/stream:
    parameters: *repository
    get:
      operationId: streamEvents
      summary: Follow the event feed as server-sent events
      description: The stream ends when the token expires or the instance stops. Resume it on any instance.
      parameters:
        - $ref: "#/components/parameters/after"
        - *actor
        - *eventRef
        - { name: Last-Event-ID, in: header, description: Overrides after., schema: { type: string } }
      responses:
        "200":
          description: Each message has the event's id, its kind as the event name, and the Event as data.
          content: { text/event-stream: { schema: { type: string } } }
        default: { $ref: "#/components/responses/Error" }

  /namespaces/{namespace}:
    parameters: [{ $ref: "#/components/parameters/namespace" }]
    get:
      operationId: getNamespace
      summary: Show the settings of a namespace
      description: Requires scope read on NAMESPACE/*. Only scope admin gets webhook_secret, and a user or password in webhook_url. A namespace that was never set has the defaults.
      responses:
        "200": { $ref: "#/components/responses/Namespace" }
        "304": { $ref: "#/components/responses/NotModified" }
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: putNamespace
      parameters: [{ $ref: "#/components/parameters/idempotencyKey" }]
      summary: Replace the settings of a namespace
      description: |
        Requires scope admin on every repository. An omitted field gets its default, except that webhook_secret is kept, or else generated.
        Every instance applies the settings within 10 seconds. A write that they refuse gets status 403 and the code restricted.
        A copy of one of the last 64 keyed requests changes nothing, and gets the current settings.
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Namespace" }
      responses:
        "200": { $ref: "#/components/responses/Namespace" }
        default: { $ref: "#/components/responses/Error" }

  /namespaces/{namespace}/usage:
    parameters: [{ $ref: "#/components/parameters/namespace" }]
    get:
      operationId: getNamespaceUsage
      summary: Measure the storage of a namespace
      description: Requires scope read on NAMESPACE/*. It reads only the repositories that changed since the last measurement, and a repeated call continues an interrupted one.
      responses:
        "200":
          description: The usage after every confirmed write.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [bytes, repositories]
                properties:
                  bytes: { type: integer, format: int64, description: "Live packs and Git LFS objects, each counted once however many forks in the namespace have it." }
                  repositories: { type: integer }
        "304": { $ref: "#/components/responses/NotModified" }
        default: { $ref: "#/components/responses/Error" }

  /revocations:
    post:
      operationId: createRevocation
      parameters: [{ $ref: "#/components/parameters/idempotencyKey" }]
      summary: Revoke a token, or the credentials that a subject or a namespace has now
      description: |
        Requires scope admin on every repository, and exactly one of token, subject and namespace. Every instance applies it within 10 seconds.
        Without an idempotency key, a repeated request also revokes the credentials that were issued since the first.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                token: { type: string }
                subject: { type: string }
                namespace: { type: string, description: Selects each credential with a repository pattern that starts with NAMESPACE/. }
                ttl_seconds: { type: integer, minimum: 0, maximum: 4294967295, description: "Time until the revocation of a subject or a namespace ends. With 0, it never does." }
                replace: { type: boolean, description: End the earlier revocations of the subject or the namespace. }
      responses:
        "201":
          description: The stored revocation.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [revoked, revoked_at]
                properties:
                  revoked: { type: string, example: subject agent-7 }
                  revoked_at: { type: string, format: date-time }
                  expires_at: { type: string, format: date-time }
                  replaces_earlier: { type: boolean }
        default: { $ref: "#/components/responses/Error" }

components:
  securitySchemes:
    bearer: { type: http, scheme: bearer, bearerFormat: JWT }
    admission: { type: http, scheme: bearer, description: The token of a ProposedWrite. It is valid until the service answers. }
    basic: { type: http, scheme: basic, description: "Any user name, and the token as the password." }

  parameters:
    namespace: { name: namespace, in: path, required: true, schema: { type: string } }
    name: { name: name, in: path, required: true, schema: { type: string } }
    limit: { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 100 } }
    cursor: { name: cursor, in: query, schema: { $ref: "#/components/schemas/Cursor" } }
    revision: { name: revision, in: query, schema: { $ref: "#/components/schemas/Revision" } }
    directory: { name: path, in: query, description: The default is the root directory., schema: { type: string } }
    observedSlot:
      name: observed_slot
      in: query
      description: The write applies only if nothing that it depends on has changed after this slot. For a fork or rename, it is a slot of the source.
      schema: { type: integer, format: int64, minimum: 0 }
    idempotencyKey:
      name: Idempotency-Key
      in: header
      description: Requests with the same key, token subject, method, path and body apply at most once, and get the verdict of the first.
      schema: { type: string, minLength: 1, maxLength: 255 }
    after:
      name: after
      in: query
      description: An event's id, a slot, or "now". The default is the start of the current repository.
      schema: { type: string }

  headers:
    Commit: { description: The commit that the revision named., schema: { $ref: "#/components/schemas/ObjectID" } }

  requestBodies:
    NewName:
      required: true
      content:
        application/json:
          schema:
            type: object
            required: [name]
            properties:
              name: { $ref: "#/components/schemas/RepositoryName" }

  responses:
    Namespace:
      description: The settings.
      content: { application/json: { schema: { $ref: "#/components/schemas/Namespace" } } }
    Repository:
      description: The repository.
      content: { application/json: { schema: { $ref: "#/components/schemas/Repository" } } }
    QueueEntry:
      description: The entry.
      content: { application/json: { schema: { $ref: "#/components/schemas/QueueEntry" } } }
    NotModified:
      description: If-None-Match holds the current ETag.
    Error:
      description: The request failed. Only after outcome_unknown may it still take effect.
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }

  schemas:
    RepositoryName: { type: string, description: NAMESPACE/NAME. Letter case is ignored., example: acme/app }
    RefName: { type: string, description: "A full ref name, or a branch.", example: main }
    RefPatterns: { type: array, items: { type: string }, description: "Full ref names or branches, in which * stands for any text." }
    RefValue: { type: string, description: 'An object ID. "" and all zeros mean that the ref is absent.' }
    Revision: { type: string, description: "A branch, a tag, a full ref name, a commit ID of 7 or more digits, or HEAD (the default), with any of git's suffixes ~N, ^N, ^{} and ^{commit}." }
    ObjectID: { type: string, pattern: "^([0-9a-f]{40}|[0-9a-f]{64})$" }
    Slot: { type: integer, minimum: 1, description: A position in the repository's log. }
    Cursor: { type: string, description: "The next_cursor of the previous page, to send with the same other parameters." }
    PushOptions: { type: array, items: { type: string }, description: Text that the log and the event feed keep. }
    Mode: { type: string, description: Git's octal file mode., example: "100644" }
    ObjectType: { type: string, enum: [blob, tree, commit], description: A commit is a submodule. }
    PathBytes: { type: string, format: byte, description: The exact bytes of a path that is not valid UTF-8. }
    RefNameBytes: { type: string, format: byte, description: The exact bytes of a ref name that is not valid UTF-8. }

    Error:
      type: object
      additionalProperties: false
      required: [code, message]
      properties:
        code:
          type: string
          enum:
            [invalid, unauthenticated, forbidden, not_found, method_not_allowed, timeout, limit_exceeded, range_not_satisfiable, stale,
             name_conflict, protected, already_exists, renamed, superseded, restricted, rate_limited, remote_failed, unavailable, outcome_unknown, internal]
          x-statuses:
            { invalid: 400, unauthenticated: 401, forbidden: 403, restricted: 403, not_found: 404, method_not_allowed: 405, timeout: 408,
              stale: 409, name_conflict: 409, protected: 409, already_exists: 409, renamed: 409, superseded: 409, rate_limited: 429,
              limit_exceeded: 413, range_not_satisfiable: 416, remote_failed: 424, internal: 500, unavailable: 503, outcome_unknown: 504 }
          description: x-statuses has the HTTP status of each code.
        message: { type: string }
        ref: { type: string, description: The ref that caused the rejection. }

    ProposedWrite:
      description: The body of a request to --admission-url, which is signed like a webhook. Status 2xx accepts the write. Status 4xx refuses it, with the response body as the message.
      type: object
      additionalProperties: false
      required: [type, timestamp, repository, actor, updates, objects, token]
      properties:
        type: { type: string, enum: [write.proposed] }
        timestamp: { type: string, format: date-time }
        repository: { $ref: "#/components/schemas/RepositoryName" }
        actor: { type: string }
        updates:
          type: array
          items:
            type: object
            required: [ref, old, new]
            properties:
              ref: { type: string }
              old: { $ref: "#/components/schemas/RefValue" }
              new: { $ref: "#/components/schemas/RefValue" }
        push_options: { $ref: "#/components/schemas/PushOptions" }
        objects:
          type: array
          description: Every object that the repository lacks, reachable or not.
          items:
            type: object
            additionalProperties: false
            required: [id, type, size]
            properties:
              id: { $ref: "#/components/schemas/ObjectID" }
              type: { type: string, enum: [commit, tree, blob, tag, lfs] }
              size: { type: integer }
              paths: { type: array, items: { type: string }, description: Each path at which a commit of the write has the blob. }
        token: { type: string }

    Transfer:
      type: object
      required: [url]
      properties:
        url: { type: string, description: "HTTP URL of the remote repository, on a host that --allowed-remote-host names." }
        authorization: { type: string, description: "Value of the Authorization header. It goes only to the scheme, host and port of url, and is neither stored nor logged." }
        refspecs:
          type: array
          maxItems: 1000
          items: { type: string }
          description: "[+]SOURCE[:DESTINATION] with at most one * on each side, or :DESTINATION for a deletion. A fetch defaults to refs/heads/* and refs/tags/*."
        prune: { type: boolean, description: Delete the refs that match the destination of a pattern and have no source. }
        push_options: { $ref: "#/components/schemas/PushOptions" }

    TransferResults:
      type: object
      additionalProperties: false
      required: [results]
      properties:
        results:
          type: array
          description: One for each destination, ordered by name.
          items:
            type: object
            additionalProperties: false
            required: [ref, old, new, status]
            properties:
              ref: { type: string, description: The destination. }
              source: { type: string, description: Absent for a deletion. }
              old: { $ref: "#/components/schemas/RefValue" }
              new: { $ref: "#/components/schemas/RefValue" }
              status: { type: string, enum: [updated, up_to_date, rejected] }
              code: { type: string, description: "The cause of a rejection: non_fast_forward, remote_rejected, or a code of Error." }
              message: { type: string }

    Repository:
      type: object
      additionalProperties: false
      required: [name, status, default_branch, object_format, protected_refs, ref_count, pack_count, size, unoptimized_size, slot, created_at]
      properties:
        name: { $ref: "#/components/schemas/RepositoryName" }
        status: { type: string, enum: [active, frozen, unreadable], description: "A frozen repository is read-only until its rename ends. Only a list has unreadable ones, whose log is damaged and whose other fields are empty." }
        default_branch: { type: string }
        object_format: { type: string, enum: [sha1, sha256, ""] }
        protected_refs: { $ref: "#/components/schemas/RefPatterns" }
        missing_lfs_objects: { type: string, enum: [reject, allow] }
        ref_rules: { $ref: "#/components/schemas/RefRules" }
        owned_bytes: { type: integer, description: Bytes of the live packs that the repository added. }
        shared_bytes: { type: integer, description: Bytes of the live packs that came from the source of a fork. }
        lfs_bytes: { type: integer, description: Bytes of the Git LFS objects that the repository added. }
        shared_lfs_bytes: { type: integer }
        ref_count: { type: integer }
        unoptimized_size: { type: integer, format: int64, description: "Bytes of the repository's own packs that await a repack, which starts at 32 MiB at the latest unless the repository is busy." }
        unpromoted_updates: { type: integer, description: "Present while a busy repository repacks only its default branch: the updates of the default branch, up to 1,024, whose objects await a promotion." }
        pack_count: { type: integer, description: "Live packs." }
        size: { type: integer, description: "Bytes of the live packs, including those shared with other repositories." }
        slot: { $ref: "#/components/schemas/Slot" }
        created_at: { type: string, format: date-time }
        forked_from: { $ref: "#/components/schemas/RepositoryName" }
        renamed_from: { $ref: "#/components/schemas/RepositoryName" }
        rename_target: { $ref: "#/components/schemas/RepositoryName" }

    Namespace:
      type: object
      additionalProperties: false
      properties:
        name: { type: string }
        read_only: { type: boolean, default: false }
        max_bytes: { type: integer, format: int64, minimum: 0, default: 0, description: "The quota, or 0 for none." }
        webhook_url: { type: string, default: "", description: Receives the events of the namespace. Its host must be an --allowed-remote-host. }
        webhook_secret: { type: string, description: "Signs those messages. During a rotation, two secrets are separated by a space." }
    Ref:
      type: object
      additionalProperties: false
      required: [name, id, slot]
      properties:
        name: { type: string }
        name_base64: { $ref: "#/components/schemas/RefNameBytes" }
        id: { $ref: "#/components/schemas/ObjectID" }
        updated_at: { type: string, format: date-time, description: Absent if a release before 0.4.0 made the last update. }
        updated_by: { type: string }
        peeled: { $ref: "#/components/schemas/ObjectID" }
        slot: { $ref: "#/components/schemas/Slot" }

    RefRules:
      type: array
      maxItems: 100
      description: In a change, each rule replaces that of its pattern, and one with only a pattern removes it.
      items:
        type: object
        additionalProperties: false
        required: [pattern]
        properties:
          pattern: { type: string }
          required_checks: { type: array, maxItems: 20, items: { type: string, description: "The name of a check." } }
          expire_after_seconds: { type: integer, description: "The time without an update after which a ref is deleted, at least 60." }
          merge_queue: { type: boolean, description: "A matching branch has a merge queue, and moves only to commits whose required checks have succeeded." }
          check_timeout_seconds: { type: integer, default: 3600, description: The time for which the first entry of the queue waits for its checks. }

    MergeMethod: { type: string, enum: [merge, squash, rebase, fast_forward, revert], default: merge }
    MergeSource:
      oneOf:
        - { type: string, description: "REVISION, or NAMESPACE/NAME:REVISION for a fork." }
        - type: object
          required: [revision]
          properties:
            revision: { type: string }
            message: { type: string }
            author: { $ref: "#/components/schemas/Signature" }
    Check:
      type: object
      additionalProperties: false
      required: [commit, name, state]
      properties:
        commit: { $ref: "#/components/schemas/ObjectID" }
        name: { type: string, maxLength: 100 }
        state: { type: string, enum: [pending, success, failure] }
        url: { type: string, maxLength: 1024, description: An http or https URL. }
        description: { type: string, maxLength: 1024 }
        updated_by: { type: string, readOnly: true }
        updated_at: { type: string, format: date-time, readOnly: true }
    QueueEntry:
      type: object
      additionalProperties: false
      required: [id, ref, source, source_id, actor, state]
      properties:
        id: { type: string }
        ref: { type: string }
        source: { type: string, description: The revision that the request named. }
        source_id: { $ref: "#/components/schemas/ObjectID" }
        actor: { type: string }
        state: { type: string, enum: [queued, testing, merged, failed, conflict, canceled] }
        candidate: { type: string, description: "The commit that the branch would get, has got, or has not got because it failed." }
        base: { type: string, description: The commit into which the source was merged. }
        reason: { type: string, description: Why the entry did not land. }
        paths: { type: array, items: { type: string }, description: The paths that conflict. }

    Signature:
      type: object
      additionalProperties: false
      description: In a request, name and email default to those derived from the token's subject, time to now, and the committer to the author.
      properties:
        name: { type: string }
        email: { type: string }
        time: { type: string, format: date-time }

    Commit:
      type: object
      additionalProperties: false
      required: [id, tree, parents, author, committer, message]
      properties:
        id: { $ref: "#/components/schemas/ObjectID" }
        tree: { $ref: "#/components/schemas/ObjectID" }
        parents: { type: array, items: { $ref: "#/components/schemas/ObjectID" } }
        author: { $ref: "#/components/schemas/Signature" }
        committer: { $ref: "#/components/schemas/Signature" }
        message: { type: string }

    FileChange:
      type: object
      description: Has exactly one of content, content_base64, id and delete.
      required: [path]
      properties:
        path: { type: string }
        mode: { type: string, enum: ["100644", "100755", "120000", "160000"], description: "The default is the file's current mode, or 100644. Required at a symbolic link." }
        content: { type: string }
        content_base64: { type: string, format: byte }
        id: { type: string, description: "A blob of the repository, or the commit of a submodule." }
        delete: { type: boolean, description: "Removes the file, or the directory with everything in it." }

    TreeEntry:
      type: object
      additionalProperties: false
      required: [path, type, mode, id]
      properties:
        path: { type: string }
        path_base64: { $ref: "#/components/schemas/PathBytes" }
        type: { $ref: "#/components/schemas/ObjectType" }
        mode: { $ref: "#/components/schemas/Mode" }
        id: { $ref: "#/components/schemas/ObjectID" }
        size: { type: integer, description: Bytes of a blob. }

    ChangedObject:
      type: object
      additionalProperties: false
      required: [type, mode, id]
      properties:
        type: { $ref: "#/components/schemas/ObjectType" }
        mode: { $ref: "#/components/schemas/Mode" }
        id: { $ref: "#/components/schemas/ObjectID" }

    Change:
      type: object
      additionalProperties: false
      required: [path, status]
      properties:
        path: { type: string }
        path_base64: { $ref: "#/components/schemas/PathBytes" }
        status: { type: string, enum: [added, deleted, modified, renamed] }
        old_path: { type: string }
        old_path_base64: { $ref: "#/components/schemas/PathBytes" }
        added_lines: { type: integer }
        deleted_lines: { type: integer }
        binary: { type: boolean, description: "With line_counts: the file has none." }
        old: { $ref: "#/components/schemas/ChangedObject" }
        new: { $ref: "#/components/schemas/ChangedObject" }

    Event:
      type: object
      additionalProperties: false
      required: [id, slot, index, time, actor, kind, verdict]
      properties:
        id: { type: string, example: "12.0", description: SLOT.INDEX }
        slot: { $ref: "#/components/schemas/Slot" }
        index: { type: integer }
        time: { type: string, format: date-time }
        actor: { type: string }
        kind: { type: string, enum: [push, check, create, configure, freeze, delete, reset] }
        verdict: { type: string, enum: [accepted] }
        updates:
          type: array
          description: The ref changes of a push, or the initial refs of a create. All zeros mean that the ref is absent.
          items:
            type: object
            additionalProperties: false
            required: [ref, old, new]
            properties:
              ref: { type: string }
              ref_base64: { $ref: "#/components/schemas/RefNameBytes" }
              old: { $ref: "#/components/schemas/ObjectID" }
              new: { $ref: "#/components/schemas/ObjectID" }
              forced: { type: boolean, description: True if the update is known not to be a fast-forward. }
        push_options: { $ref: "#/components/schemas/PushOptions" }
        merges:
          type: array
          description: The value of the ref after each merged source, with the actor of its merge call or queue entry.
          items:
            type: object
            required: [id, actor]
            properties:
              id: { $ref: "#/components/schemas/ObjectID" }
              actor: { type: string }
              source: { type: string, description: "The full name of the source's ref, after NAMESPACE/NAME: for a fork. Absent if the request named a commit." }
              source_id: { $ref: "#/components/schemas/ObjectID" }
              reverted: { type: boolean, description: True if the commit undoes source_id. }
        queue: { type: array, description: "The entries that the push has added, built or ended.", items: { $ref: "#/components/schemas/QueueEntry" } }
        check: { $ref: "#/components/schemas/Check" }
        default_branch: { type: string }
        protect: { $ref: "#/components/schemas/RefPatterns" }
        missing_lfs_objects: { type: string, enum: [reject, allow] }
        ref_rules: { $ref: "#/components/schemas/RefRules" }
        unprotect: { $ref: "#/components/schemas/RefPatterns" }
        forked_from: { $ref: "#/components/schemas/RepositoryName" }
        renamed_from: { $ref: "#/components/schemas/RepositoryName" }
        restored: { type: boolean }
        rename_target: { $ref: "#/components/schemas/RepositoryName" }
