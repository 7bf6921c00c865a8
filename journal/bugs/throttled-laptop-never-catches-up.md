# throttled-laptop-never-catches-up: on 128 kbit/s a laptop never catches up, and expels honest peers

- **State:** open
- **Test:** `tests/open-bugs/lines/throttled-laptop-never-catches-up.py`, which is run by hand
- **Found by:** a model that tested 0.7.0 on slow lines

A laptop on 128 kbit/s returns after 36 mean blocks, which are four minutes of its line. After 546 s the line has carried 8.7 MB, and it has applied 0 to 8 blocks while 8 more were mined. It has expelled over 100 honest peers. `--metered` does not help. A laptop that stayed on such a line follows the chain. At 256 kbit/s the catch-up takes three times the bytes.

**Cause.** Every supplier is asked for at least one whole bundle, however full the line (`crates/protocol/src/net/download/assign.rs`). Only a finished message counts as delivery, so after 20 s each is expelled and its bytes are lost (`crates/protocol/src/net/download/mod.rs`). Rescues add more flows. A time-out of 60 s did not cure it.

The cure is one budget for the downlink, with deadlines that go by progress. It has not been built.
