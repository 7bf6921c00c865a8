# resume-ignores-allow-crossing-while-unsynced: a resume with `allow_crossing` is refused until the node is synced

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/waits.rs::a_resume_that_may_cross_needs_no_synced_node`
- **Found by:** a model that tested orders on the real programs

A bot that resumed its quotes once at its start got `unsynced`, and stayed off the book. 0.6.0 took that call.

**Cause.** A resume waited for a provider's word, as a new price does.

**Fix.** One that may cross has no price to check, and so waits for nothing. Its quotes stay paused until the node is synced.
