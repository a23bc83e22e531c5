# Four commands replaced a key file with their output

Case: `output-replaces-key-file`, found by an independent test of the command line, by a model.

`import --results`, `statement --output`, `holds --output` and `index --backup` replaced a key, the profile or the genesis file, and exited with 0.

**Cause.** The shared writer protected only an index of the current storage format.

**Fix.** It judges an existing file by its content, and refuses a private key, TOML settings, gateway tokens, a genesis file, an index of any release,
other binary data and an unreadable file. A list of the profile's paths lost: it misses retired keys, the consensus key and other profiles. Refusing every existing file lost: daily
jobs replace their last output. Other text, such as a file with a PIN, cannot be told from an output and is still replaced.

**Cost.** A read of 64 KB.

**Tests.** `TestNoOutputReplacesAKeyAProfileOrAnIndex` tries each writing command on eight files, directly and through a link.
`TestEveryFlagThatNamesAFileIsAnInputOrACheckedOutput` fails for a new flag that it does not try.
