# Weighing a branch without keeping it

Two limits keep cheap headers from filling memory. Each also hid the heaviest chain:
[one](bugs/slow-heavier-branch-is-never-fetched.md) on lighter branches, and [one](bugs/long-branch-stops-header-sync.md) on headers ahead of the ledger.

| Option | Verdict |
|---|---|
| Raise the limits | A longer branch meets them again |
| Lift them when most of the roster sign unknown blocks | One honest provider is then not enough, and eight liars can fill memory |
| Limit each branch to 6,000 headers ahead | The dead branch may be the heavier over those 6,000 |
| Check the headers, keep only the last, and fetch them again if they outweigh the target | Built, in `crates/protocol/src/sync/presync.rs`. The other options were weighed on paper |

The second fetch is not tied to the first by commitments. A liar may send other headers then, but only up to the height at which it has shown more work.

A pause that grows by 0.5 s with each batch bounds the bytes: by arithmetic, an endless branch costs 590 batches on its first day.
The test of a light branch of 5,300 blocks took 232,000 headers in 60 s before the change, because each statement began the fetch again. It takes 5,308 now.

A first test used a fork below the headers in memory, and passed without the fix. The locator names such branches, so their fetch went on where it had stopped.
