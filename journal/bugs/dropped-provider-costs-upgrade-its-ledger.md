# dropped-provider-costs-upgrade-its-ledger: If a provider has ever left, replacing only the program replays the whole history

- **State:** open
- **Test:** `tests/open-bugs/dropped-provider-costs-upgrade-its-ledger.py`
- **Found by:** a model that tested the operators' tools

No fix has been tried.

- **Promise:** O30, B6, and the changelog's "Traders may then replace only the program". O28 explains it, but the upgrade's steps name no such limit.
- **Steps:** Under 0.4.0, publish a roster without one of three providers. Sign the release as docs/launching.md says, with both remaining providers. A trader replaces only the program.
- **Got:** The node quarantines its ledger, and replays every block since the genesis. Its release stays `unsigned`, and the warning says that it "has not been signed by one, two, gone", though one and two have signed.
- **How often:** 3 of 3. It passes if no provider has left.
- **Cause:** crates/network/src/release.rs:141 needs every provider of the trader's old file, and `attest` and `gather` take only those of the present one. crates/node/src/services/release/signatures.rs:20 never renews the warning with the signatures that it did get.
