version: "2"

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errname
    - errorlint
    - fatcontext
    - forbidigo
    - funlen
    - gocognit
    - gocritic
    - intrange
    - makezero
    - misspell
    - modernize
    - nilnesserr
    - nolintlint
    - predeclared
    - revive
    - testifylint
    - unconvert
    - unparam
    - usestdlibvars
    - usetesting
    - wastedassign
  settings:
    funlen:
      lines: 70
      statements: 50
    gocognit:
      min-complexity: 30
    misspell:
      locale: US
    nolintlint:
      require-explanation: true
      require-specific: true
    testifylint:
      disable: [require-error]
    revive:
      rules:
        - name: context-as-argument
          arguments: [{ allowTypesBefore: "*testing.T,testing.TB" }]
        - name: error-return
        - name: error-strings
        - name: exported
          arguments: [disableStutteringCheck, disableChecksOnMethods]
        - name: file-length-limit
          arguments: [{ max: 500 }]
        - name: indent-error-flow
        - name: package-comments
        - name: receiver-naming
        - name: superfluous-else
        - name: unused-parameter
    # The layers, lowest first. A package imports only its own layer and lower ones.
    depguard:
      rules:
        # These import no other package. So the history checker shares no code with what it checks.
        leaves:
          list-mode: lax
          files:
            - "**/internal/admission/**"
            - "**/internal/ctxtime/**"
            - "**/internal/exitcode/**"
            - "**/internal/heaptuner/**"
            - "**/internal/history/**"
            - "**/internal/httprelay/**"
            - "**/internal/textfile/**"
            - "!$test"
          deny:
            - { pkg: github.com/veltrane/packlog/internal/, desc: higher layer }
        # Git formats know nothing of storage.
        git:
          list-mode: lax
          files:
            - "**/internal/git/**"
            - "!$test"
          allow:
            - github.com/veltrane/packlog/internal/git
          deny:
            - { pkg: github.com/veltrane/packlog/internal/, desc: higher layer }
        # The store knows nothing of git.
        objstore:
          list-mode: lax
          files:
            - "**/internal/objstore/**"
            - "!$test"
          allow:
            - github.com/veltrane/packlog/internal/ctxtime
            - github.com/veltrane/packlog/internal/objstore
          deny:
            - { pkg: github.com/veltrane/packlog/internal/, desc: higher layer }
        repostate:
          list-mode: lax
          files:
            - "**/internal/repostate/**"
            - "**/internal/layout/**"
            - "**/internal/reponame/**"
            - "!$test"
          allow:
            - github.com/veltrane/packlog/internal/git
            - github.com/veltrane/packlog/internal/repostate
            - github.com/veltrane/packlog/internal/layout
            - github.com/veltrane/packlog/internal/reponame
          deny:
            - { pkg: github.com/veltrane/packlog/internal/, desc: higher layer }
        repolog:
          list-mode: lax
          files:
            - "**/internal/repolog/**"
            - "!$test"
          allow:
            - github.com/veltrane/packlog/internal/ctxtime
            - github.com/veltrane/packlog/internal/git
            - github.com/veltrane/packlog/internal/objstore
            - github.com/veltrane/packlog/internal/repostate
            - github.com/veltrane/packlog/internal/layout
            - github.com/veltrane/packlog/internal/reponame
            - github.com/veltrane/packlog/internal/repolog
          deny:
            - { pkg: github.com/veltrane/packlog/internal/, desc: higher layer }
        odb:
          list-mode: lax
          files:
            - "**/internal/odb/**"
            - "!$test"
          allow:
            - github.com/veltrane/packlog/internal/git
            - github.com/veltrane/packlog/internal/objstore
            - github.com/veltrane/packlog/internal/repostate
            - github.com/veltrane/packlog/internal/layout
            - github.com/veltrane/packlog/internal/reponame
            - github.com/veltrane/packlog/internal/odb
          deny:
            - { pkg: github.com/veltrane/packlog/internal/, desc: higher layer }
        # Access is decided without reading a repository.
        auth:
          list-mode: lax
          files:
            - "**/internal/auth/**"
            - "!$test"
          allow:
            - github.com/veltrane/packlog/internal/git/refname
            - github.com/veltrane/packlog/internal/reponame
            - github.com/veltrane/packlog/internal/textfile
          deny:
            - { pkg: github.com/veltrane/packlog/internal/, desc: higher layer }
        # The state machine has no I/O.
        pure-state:
          list-mode: lax
          files:
            - "**/internal/repostate/**"
            - "!$test"
          deny:
            - { pkg: context, desc: the state machine is pure }
            - { pkg: net, desc: the state machine is pure }
            - { pkg: os, desc: the state machine is pure }
        # Services are independent of transport.
        services:
          list-mode: lax
          files:
            - "**/internal/repository/**"
            - "**/internal/revwalk/**"
            - "**/internal/repack/**"
            - "**/internal/advertise/**"
            - "**/internal/ingest/**"
            - "**/internal/receivepack/**"
            - "**/internal/uploadpack/**"
            - "**/internal/maintenance/**"
            - "**/internal/repair/**"
            - "**/internal/verify/**"
            - "**/internal/repoadmin/**"
            - "**/internal/browse/**"
            - "**/internal/commitbuilder/**"
            - "**/internal/logevent/**"
            - "**/internal/doctor/**"
            - "!$test"
          deny:
            - { pkg: net/http, desc: transport }
            - { pkg: github.com/veltrane/packlog/internal/httpserver, desc: transport }
            - { pkg: github.com/veltrane/packlog/internal/sshserver, desc: transport }
            - { pkg: github.com/veltrane/packlog/internal/api, desc: transport }
            - { pkg: github.com/veltrane/packlog/internal/lfs, desc: transport }
            - { pkg: github.com/veltrane/packlog/internal/httperror, desc: transport }
            - { pkg: github.com/veltrane/packlog/internal/auth, desc: transports authorize requests }
            - { pkg: github.com/veltrane/packlog/internal/metrics, desc: services report through hooks }
        # Only cmd/packlog connects the servers, the API and the metrics.
        transports:
          list-mode: lax
          files:
            - "**/internal/api/**"
            - "**/internal/httperror/**"
            - "**/internal/httpserver/**"
            - "**/internal/lfs/**"
            - "**/internal/metrics/**"
            - "**/internal/sshserver/**"
            - "!$test"
          deny:
            - { pkg: github.com/veltrane/packlog/internal/api, desc: connected by cmd/packlog }
            - { pkg: github.com/veltrane/packlog/internal/httpserver, desc: connected by cmd/packlog }
            - { pkg: github.com/veltrane/packlog/internal/metrics, desc: connected by cmd/packlog }
            - { pkg: github.com/veltrane/packlog/internal/sshserver, desc: connected by cmd/packlog }
        # The server needs no development tool and runs no git process.
        server:
          list-mode: lax
          files:
            - "**/internal/**"
            - "!**/internal/bench/**"
            - "!**/internal/balancer/**"
            - "!**/internal/chaos/**"
            - "!**/internal/devcluster/**"
            - "!**/internal/e2e/**"
            - "!**/internal/faultproxy/**"
            - "!**/internal/gitclient/**"
            - "!**/internal/history/**"
            - "!**/internal/httprelay/**"
            - "!**/internal/simulation/**"
            - "!**/internal/**/*test/**"
            - "!$test"
          deny:
            - { pkg: os/exec, desc: the server runs no subprocess }
            - { pkg: github.com/veltrane/packlog/internal/bench, desc: development tool }
            - { pkg: github.com/veltrane/packlog/internal/balancer, desc: development tool }
            - { pkg: github.com/veltrane/packlog/internal/chaos, desc: development tool }
            - { pkg: github.com/veltrane/packlog/internal/devcluster, desc: development tool }
            - { pkg: github.com/veltrane/packlog/internal/e2e, desc: development tool }
            - { pkg: github.com/veltrane/packlog/internal/faultproxy, desc: development tool }
            - { pkg: github.com/veltrane/packlog/internal/gitclient, desc: development tool }
            - { pkg: github.com/veltrane/packlog/internal/history, desc: development tool }
            - { pkg: github.com/veltrane/packlog/internal/httprelay, desc: development tool }
            - { pkg: github.com/veltrane/packlog/internal/simulation, desc: development tool }
  exclusions:
    presets: [std-error-handling]
    rules:
      - path: _test\.go
        linters: [funlen, gocognit, unparam]

formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/veltrane/packlog]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

run:
  allow-parallel-runners: true
