version: "2"

run:
  allow-parallel-runners: true

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - dupl
    - durationcheck
    - errname
    - errorlint
    - gocognit
    - gocritic
    - intrange
    - makezero
    - misspell
    - modernize
    - nilerr
    - nilnesserr
    - nolintlint
    - predeclared
    - revive
    - sloglint
    - unconvert
    - usestdlibvars
    - usetesting
    - wastedassign
  settings:
    depguard:
      rules:
        all:
          deny:
            - pkg: log$
              desc: use log/slog
            - pkg: math/rand$
              desc: use math/rand/v2
    errcheck:
      # Text goes to buffers whose Flush reports the error, or to stderr. Written files are
      # closed through internal/storage/vfs, whose errors stay checked.
      exclude-functions:
        - fmt.Fprint
        - fmt.Fprintf
        - fmt.Fprintln
        - github.com/epochlog/epochlog/internal/wait.Sleep # returns only ctx.Err()
        - (io.Closer).Close
        - (io.ReadCloser).Close
        - (net.Conn).Close
        - (net.Listener).Close
        - (*crypto/tls.Conn).Close
        - (*github.com/epochlog/epochlog/internal/network/transport.Conn).Close
    gocognit:
      min-complexity: 30
    misspell:
      ignore-rules: [cancelled, cancelling]
    nolintlint:
      require-explanation: true
      require-specific: true
    sloglint:
      key-naming-case: snake
      static-msg: true
  exclusions:
    warn-unused: false
    rules:
      - linters: [errcheck]
        source: '^\s*defer \S+\.Close\(\)'

formatters:
  enable:
    - gofmt
    - goimports
  settings:
    goimports:
      local-prefixes: [github.com/epochlog/epochlog]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
