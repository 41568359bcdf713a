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
    # One rule per directory of internal/, lowest layer first. A package imports only its own layer and lower ones.
    depguard:
      rules:
        process:
          list-mode: lax
          files: ["**/internal/process/**", "!$test"]
          allow:
            - github.com/veltrane/packlog/internal/process
          deny:
            - { pkg: github.com/veltrane/packlog/internal/, desc: higher layer }
        # Git formats know nothing of storage.
        git:
          list-mode: lax
          files: ["**/internal/git/**", "!$test"]
          allow:
            - github.com/veltrane/packlog/internal/process
            - github.com/veltrane/packlog/internal/git
          deny:
            - { pkg: github.com/veltrane/packlog/internal/, desc: higher layer }
        # The store knows nothing of git.
        objstore:
          list-mode: lax
          files: ["**/internal/objstore/**", "!$test"]
          allow:
            - github.com/veltrane/packlog/internal/process
            - github.com/veltrane/packlog/internal/objstore
          deny:
            - { pkg: github.com/veltrane/packlog/internal/, desc: higher layer }
        repository:
          list-mode: lax
          files: ["**/internal/repository/**", "!**/internal/**/*test/**", "!$test"]
          allow:
            - github.com/veltrane/packlog/internal/process
            - github.com/veltrane/packlog/internal/git
            - github.com/veltrane/packlog/internal/objstore
            - github.com/veltrane/packlog/internal/repository
          deny:
            - { pkg: github.com/veltrane/packlog/internal/, desc: higher layer }
            - { pkg: net/http, desc: transport }
        maintenance:
          list-mode: lax
          files: ["**/internal/maintenance/**", "!**/internal/**/*test/**", "!$test"]
          allow:
            - github.com/veltrane/packlog/internal/process
            - github.com/veltrane/packlog/internal/git
            - github.com/veltrane/packlog/internal/objstore
            - github.com/veltrane/packlog/internal/repository
            - github.com/veltrane/packlog/internal/maintenance
          deny:
            - { pkg: github.com/veltrane/packlog/internal/, desc: higher layer }
            - { pkg: net/http, desc: transport }
        service:
          list-mode: lax
          files: ["**/internal/service/**", "!**/internal/**/*test/**", "!$test"]
          allow:
            - github.com/veltrane/packlog/internal/process
            - github.com/veltrane/packlog/internal/git
            - github.com/veltrane/packlog/internal/objstore
            - github.com/veltrane/packlog/internal/repository
            - github.com/veltrane/packlog/internal/maintenance
            - github.com/veltrane/packlog/internal/service
          deny:
            - { pkg: github.com/veltrane/packlog/internal/, desc: higher layer }
            - { pkg: net/http, desc: transport }
        transport:
          list-mode: lax
          files: ["**/internal/transport/**", "!$test"]
          allow:
            - github.com/veltrane/packlog/internal/process
            - github.com/veltrane/packlog/internal/git
            - github.com/veltrane/packlog/internal/objstore
            - github.com/veltrane/packlog/internal/repository
            - github.com/veltrane/packlog/internal/maintenance
            - github.com/veltrane/packlog/internal/service
            - github.com/veltrane/packlog/internal/transport
          deny:
            - { pkg: github.com/veltrane/packlog/internal/, desc: higher layer }
        node:
          list-mode: lax
          files: ["**/internal/node/**", "!$test"]
          allow:
            - github.com/veltrane/packlog/internal/process
            - github.com/veltrane/packlog/internal/git
            - github.com/veltrane/packlog/internal/objstore
            - github.com/veltrane/packlog/internal/repository
            - github.com/veltrane/packlog/internal/maintenance
            - github.com/veltrane/packlog/internal/service
            - github.com/veltrane/packlog/internal/transport
            - github.com/veltrane/packlog/internal/node
          deny:
            - { pkg: github.com/veltrane/packlog/internal/, desc: higher layer }
        # The history checker shares no code with what it checks.
        historycheck:
          list-mode: lax
          files: ["**/internal/dev/historycheck/**", "!$test"]
          deny:
            - { pkg: github.com/veltrane/packlog/internal/, desc: higher layer }
        # The state machine and the commit policy have no I/O.
        pure:
          list-mode: lax
          files: ["**/internal/repository/repostate/**", "**/internal/repository/commitpolicy/**", "!$test"]
          deny:
            - { pkg: context, desc: the package is pure }
            - { pkg: net, desc: the package is pure }
            - { pkg: os, desc: the package is pure }
        server:
          list-mode: lax
          files: ["**/internal/**", "!**/internal/dev/**", "!**/internal/service/repoimport/**", "!**/internal/**/*test/**", "!$test"]
          deny:
            - { pkg: os/exec, desc: the server runs no subprocess }
            - { pkg: github.com/veltrane/packlog/internal/service/repoimport, desc: "it runs git, so only its command may use it" }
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
