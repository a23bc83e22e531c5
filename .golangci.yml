version: "2"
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
