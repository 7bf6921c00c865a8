# two-chain-export-lacks-offers: exports of both accounts from other software were refused

- **State:** fixed
- **Test:** `crates/wallet/src/keys/descriptor.rs::descriptors_are_read_as_people_keep_them`
- **Found by:** a model that read Sparrow's source

Sparrow exports chains 0 and 1 of an account. With both accounts' exports, a watch-only wallet was refused with "missing: offers".

**Cause.** Each chain needed its own descriptor, although the tokens' account key gives the offers' chain.

**Fix.** That chain is derived if it is missing and the account's key is given. The test imitates the export. Sparrow itself was not run.
