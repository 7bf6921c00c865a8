# upgrade-cannot-read-restored-wallet: a wallet that an unreleased build restored does not open

- **State:** not a bug
- **Test:** none
- **Found by:** a model that tried to break a fix

A wallet that 4dbae206 had restored was refused as a newer version's, and so was its backup. The fix of [K7](K7.md) changed the record of the search before the genesis. The files are left alone, and the words restore the wallet.

No release has written that kind of record. Only [what a release stored](../../CHANGELOG.md) is promised to open, so no code was added to read it.
