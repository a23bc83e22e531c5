# A host name in the admin address locked out the operator's commands

Case: `admin-host-name-refuses-commands`. Found by an independent test of the operator's tools, by a model.

The admin listener serves its local paths only under `localhost` or an IP address, so that a web page cannot reach them through a name of its own. The commands sent the name from
`admin.listen_address`, and got 403. Accepting that name at the listener would not cover `--admin` with another one. The commands now always send `localhost`; the listener still checks the caller's address.

Test: `TestCommandsCountAsLocalUnderAnyNameOfTheAdminAddress` in `internal/node/monitor`.
