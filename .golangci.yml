version: "2"
run:
  build-tags: [e2e]
linters:
  default: standard
  enable: [errorlint, misspell, unconvert, bodyclose, nilerr, copyloopvar, usestdlibvars]
  settings:
    misspell:
      ignore-rules: [cancelled, labelled]
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt]
