# Four assumptions about the environment

No case with a script. **Found by** a study of libraries and standards, by a model, from reading release 0.4.0.

| Assumption | Reproduction | Result | Test |
|---|---|---|---|
| The machine has a zone database | With it hidden, `statement --time-zone Europe/Berlin` said "unknown time zone" | The binary embeds one | `TestBinaryEmbedsTheZoneDatabase` |
| Every process of a validator has a port | `WickerlineDown` fires for a waiting standby | It spares a process while another of its `standby_group` answers. A failed standby still raises no alert | `internal/node/monitor/testdata/alerts_test.yml` |
| 500 ms suffice for a health check | HAProxy served nothing from instances whose `/readyz` took 700 ms | `timeout check 2s`, with which it served them. A paused instance is now left after about 5 s, not 2 | None: it would assert a speed |
| A vendor's code from `C_Login` means a wrong PIN | Not run | Kept. The token has just opened a session, so its network works. A retry of a wrong PIN locks the key, and an exit costs only a restart | |
