# migration-bars-restored-exports: after `wallet migrate`, a restored copy refuses its exports, and names a remedy that does not help

- **State:** open
- **Test:** `tests/open-bugs/certainty/migration-bars-restored-exports.py`, which is run by hand
- **Found by:** a model that tried to break a fix

No release had it. 0.7.0 exported, but called the migration a purchase.

**Cause.** A migration has the form of a sweep, and a restore does not know its far input's key. The wallet takes it for a sweep of deposit addresses that it lacks, so its history is incomplete and its feed has no `final_to`.

The refusal now names `wallet rescan --more-keys` too, which cures it. The bug stays open, since nothing helps past 50,000 keys, or if that input was not the wallet's.
