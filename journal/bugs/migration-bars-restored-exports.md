# migration-bars-restored-exports: after `wallet migrate`, a restored copy refuses its exports, and names a remedy that does not help

- **State:** open
- **Test:** `crates/wallet/tests/trading/reach.rs::a_restored_copy_exports_after_a_migration_that_an_older_release_signed`
- **Found by:** a model that tried to break a fix

No release had it. 0.7.0 exported, but called the migration a purchase.

**Cause.** A migration has the form of a sweep, and a restore does not know its far input's key. The wallet takes it for a sweep of deposit addresses that it lacks, so its history is incomplete and its feed has no `final_to`.

**Fix.** A migration has transaction version 1, and so does a version of it with a higher fee. A copy that does not know its inputs lists it as a receipt, since the funds entered the totals then. Its fee is what the wallet's counted coin lost.
`a_restored_copy_that_cannot_find_a_migrations_input_lists_a_receipt_and_exports` tests that.

| Option | Result |
|---|---|
| **Mark the migration by its version** | Chosen. Anyone can see the mark, but it names no key |
| Pay a receiving address | It could pass for a payer's payment to that address |
| Mark sweeps | The sweeps of 0.7.0 would be exported as income |
| Believe `deposits open` | A backup that has too few addresses would export a sweep as income |

**What remains.** A migration by 0.7.0 or earlier has a sweep's form for good, and only the keys of its inputs tell the two apart. So has one that spends a reattached output or one of the genesis, whose lock needs version 2.
A restored copy then refuses its exports until `wallet rescan --more-keys` has found the input, as the refusal says.

**A second reader refutes "no safe fix",** by reading. The remedy is a search, which needs no judgement of the owner's, so the wallet could make it unasked. When `sweeps_unknown_keys` first holds in a restore, it would search the far keys for that transaction's inputs. Finding them proves a migration, and otherwise the refusal stays.
That costs up to 8 MB and an hour, which a stranger can cause once by paying a change address, and it must not stop signing as a rescan does. It misses a key that is over 50,000 further out. It is not built.

Fetching the inputs' parents would be cheaper, but providers keep no index of txids. A missing tag would tell only some older releases' migrations apart, and other software can drop one.
