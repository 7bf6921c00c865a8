# restored-desk-freezes-at-each-command: a restored desk freezes at each command

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/work.rs::a_restored_desk_reads_each_swept_deposit_once`
- **Found by:** a model that tested orders on the real programs

After a restore from words, each `GET /v1/wallet` took 1 to 2.5 ms for each swept deposit.

**Cause.** To count the unknown amounts, it proved each deposit anew, and each proof read all 700 inputs of its sweep.

**Fix.** One reader serves the whole count. It sums a sweep's inputs once, and traces a sweep once for all its deposits.

With 20,000 swept deposits the call now takes 0.4 s, where it took 51 s. The original wallet takes 0.05 s, since it has nothing to prove.
