# upgrade-drops-saved-offers: a provider does not read the offers that an unreleased build saved

- **State:** not a bug
- **Test:** none
- **Found by:** a model that tried to break a fix

A provider dropped the offers that 4dbae206 had saved, since [a fix](power-cut-drops-saved-offers.md) changed their records.

No release has written that kind of record. Only [what a release stored](../../CHANGELOG.md) is promised to open, so no code was added to read it.
