# returning-provider-ends-quotes: a provider that is put back into the roster ends makers' quotes

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/restarts.rs::a_restart_pauses_a_quote_until_its_owner_resumes_or_changes_it`
- **Found by:** a model that tested the operator's tools

A maker had started with a quote and changed it. One roster dropped a provider, the next put it back, and the quote read `cancelled`.

The maker forgot a provider that left the roster. On its return it was asked with the revision from the start, and answered with the higher one that this run had given it. That looked like another copy of the wallet.

A maker now remembers, until it stops, what it has given each provider that any roster has named. It calls and waits for only those of the present roster.

Revisions and stamps have since been removed. [A restart pauses quotes](../paused-quotes.md), so no folder lists one by itself.
