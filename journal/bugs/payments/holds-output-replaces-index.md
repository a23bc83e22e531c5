# `holds --output` replaced the index

Case: `holds-output-replaces-index`. Found by an independent test of reconciliation, by a model.

`statement` and `import` each compared their output with their own index, and `holds` did not. A third comparison would still have let any of them replace a backup,
another firm's index or a journal. So the one function that writes output files now refuses every file with a B-tree's header. `index --backup` may replace an earlier
backup, but not its source.

Test: `TestNoOutputReplacesAnIndex` in `cmd/wickerline`.
