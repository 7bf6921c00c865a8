# absent-majority-delays-every-block: while most providers are gone, each block waits a whole round

- **State:** open
- **Test:** `lab/model/tests/bad_days.rs::only_the_first_block_waits_for_providers_that_have_gone`
- **Found by:** a model that reviewed the changed checks

At 7457b59 only the first block waited for providers that had vanished. A later fix has every block wait for them, since they may have come back unnoticed, and that costs 10 s a block.

The limits of `providers-gone` and `providers-vanish` were then moved from 1.5 and 3 s to 12 and 13 s. That hid the cost from every report, so they are back, and both scenarios miss them.
