# Four commands replaced a key file with their output

Case: `output-replaces-key-file`, found by an independent test of the command line, by a model.

`import --results`, `statement --output`, `holds --output` and `index --backup` replaced a key, the profile or the genesis file, and exited with 0.

**Cause.** The shared writer protected only an index of the current storage format.

**Fix.** It judges an existing file by its content, and replaces only one that is empty or starts like an output: XML, a JSON object other than a
genesis file, or a CSV header. A list of the profile's paths lost: it misses retired keys, the consensus key and other profiles. Refusing every
existing file lost: daily jobs replace their last output. A list of the kinds to refuse was built first, and still replaced a file with a PIN.

**Cost.** A read of 64 KB.

**Tests.** `TestNoOutputReplacesAKeyAProfileOrAnIndex` tries each writing command on eight files, directly and through a link.
`TestEveryFlagThatNamesAFileIsAnInputOrACheckedOutput` fails for a new flag that it does not try. `TestOutputReplacesOnlyAnEarlierOutput` has the contents.
