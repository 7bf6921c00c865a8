# old-verdict-returns-with-late-signatures: A true release is called false again if its signatures come late

- **State:** open
- **Test:** `tests/open-bugs/old-verdict-returns-with-late-signatures.py`
- **Found by:** a model that tested upgrades

No fix has been tried.

- **Promise:** What an earlier release stored opens in this one. It passes on a42652a4.
- **Steps:** Release 0.2.0 has wrongly called a true snapshot false. The trader upgrades, and starts once before the release is signed. The node then gets the signed network file.
- **Got:** It refuses to start: "the release snapshot is false".
- **How often:** 3 of 3. It passes if the first start has the signed file.
- **Cause:** `crates/node/src/services/release/trust.rs:125` quarantines the snapshot that `verdict.rs:36-40` needs.
