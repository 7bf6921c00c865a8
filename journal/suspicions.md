# Suspicions about 0.5.0

Models that read or tested 0.5.0 left suspicions that they had not reproduced. This says what became of each. A bug's file has its state. [Leads](leads.md) has those that are still untraced.

## Operators, packages and outside programs

| Suspicion | Outcome | Evidence |
|---|---|---|
| `provider check` passes Litecoin releases that lack consensus rules | bug | [provider-check-passes-old-litecoin](bugs/provider-check-passes-old-litecoin.md) |
| A Windows node never hears a log-off | bug | [windows-misses-log-off](bugs/windows-misses-log-off.md) |
| Sparrow's exports are refused | bug | [two-chain-export-lacks-offers](bugs/two-chain-export-lacks-offers.md) |
| Two replacement errors are taken for missing inputs | bug | [replacement-errors-hint-at-missing-input](bugs/replacement-errors-hint-at-missing-input.md) |
| `unmined` can't read a payment out of MWEB | bug | [unmined-misses-mweb-payments](bugs/unmined-misses-mweb-payments.md) |
| dpkg ranks a candidate above its release | bug | [candidate-outranks-its-release](bugs/candidate-outranks-its-release.md) |
| A dangling settings file is taken for none | bug | [dangling-settings-drop-the-proxy](bugs/dangling-settings-drop-the-proxy.md) |
| An upgrade stops a node that has both names of the settings file | true, and right: either file may name a proxy. The message names both, and the changelog has the step | `src/cli/settings.rs` |
| `release verify` calls a good package forged beside an older list | the message now names the list's release, and that cause too | `src/release/verify.rs` |
| `status` advises `kestrel start` beside a stopped provider | bug | [start-runs-lite-node-in-providers-folder](bugs/start-runs-lite-node-in-providers-folder.md) |
| `attest` refuses a deep block with `--history-mb 0` | bug | [attest-calls-deep-block-shallow](bugs/attest-calls-deep-block-shallow.md) |
| A refused `snapshot build` overwrites its output | bug | [refused-build-replaces-snapshot](bugs/refused-build-replaces-snapshot.md) |
| Moving `endings-*` loses a set | bug | [moved-endings-are-lost](bugs/moved-endings-are-lost.md) |
| `release version` is old until the node starts | bug | [verify-passes-older-than-installed](bugs/verify-passes-older-than-installed.md) |
| The label import takes 13 MiB | bug | [label-route-passes-its-limit](bugs/label-route-passes-its-limit.md) |
| A generated client can't read `/metrics` or the labels, or resume with no body | not repeated with openapi-python-client. No other generator was tried |  |
| The example bot re-prices its owner's quotes | bug | [bot-reprices-owners-quote](bugs/bot-reprices-owners-quote.md) |
| One key signs programs and rosters, and can't be replaced | true. It breaks no promise, and a second key is a new feature | [releases.md](releases.md) |
| Run proofs rest on an unaudited library | true, and not tried. It needs an outside audit | [run-proofs-review.md](run-proofs-review.md) |
| `snapshot revoke` takes a mistyped earlier pin | bug | [mistyped-earlier-pin-reads-revoked](bugs/mistyped-earlier-pin-reads-revoked.md) |
| A withdrawn release verifies until the node hears of that | bug | [unheard-withdrawal-verifies](bugs/unheard-withdrawal-verifies.md), [synced-node-verifies-withdrawn-release](bugs/synced-node-verifies-withdrawn-release.md) |
| `release sign` signs a leftover candidate | bug | [candidate-is-signed-as-release](bugs/candidate-is-signed-as-release.md) |
| Secrets from an earlier Windows build stay readable | bug | [copied-secrets-stay-open](bugs/copied-secrets-stay-open.md) |
| A program that takes the page's port can ask for the passphrase | true. A fresh port for each run would not help, since an old tab goes on calling its old port | [N21](bugs/N21.md) |
| `kestrel start` says "running already" of a stopping node | bug | [start-passes-stopping-node](bugs/start-passes-stopping-node.md) |
| `kestrel start` does not compare `metered` | bug | [start-ignores-metered-of-running-node](bugs/start-ignores-metered-of-running-node.md) |
| `kestrel status` does not name the proxy | it now does | `tests/operator/installed.rs::the_status_names_the_proxy` |
| An emptied `api.token` locks commands out | bug | [emptied-token-stays-valid](bugs/emptied-token-stays-valid.md) |
| Whole amounts are refused beside a date | bug | [date-column-refuses-whole-amounts](bugs/date-column-refuses-whole-amounts.md) |
