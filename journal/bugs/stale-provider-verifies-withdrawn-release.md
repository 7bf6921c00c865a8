# stale-provider-verifies-withdrawn-release: one stale provider gets a withdrawn release called good

- **State:** open
- **Test:** `tests/open-bugs/stale-provider-verifies-withdrawn-release.py`
- **Found by:** a model that tried to break a fix

An unsynced node reaches one provider of three, which has missed the withdrawal. `release verify` says `Good`, with no warning.

**Cause.** [One provider's answer](synced-node-verifies-withdrawn-release.md) counts as having heard the notices.

**Not yet tried.** Require answers from most of the roster unless the node is synced.
