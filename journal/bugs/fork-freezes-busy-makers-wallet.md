# fork-freezes-busy-makers-wallet: A 6-block fork freezes a busy maker's wallet for minutes

- **State:** open
- **Test:** `tests/open-bugs/fork-freezes-busy-makers-wallet.py`, which is run by hand
- **Found by:** a model that ran stress tests

No fix has been tried.

**Promise.** W10 (`balance` waits at most 1.5 s), with B15 (a 6-block fork is survived) and M22 (about 252 swaps a block).

**Steps.** Post one live quote. Let six takers fill it 120 times in each of 6 blocks. Replace those blocks by 7 empty ones. Ask the maker for its balance. The control mines one block instead.

**Got.** The node reads `synced`, but its wallet answers nothing while one core spins. Every wallet call needs the same lock, so the maker can't withdraw its quote either.

| Swaps undone | Slowest balance call | Processor time in it |
|---|---|---|
| 324 | 8 s | 3 s |
| 648 | 48 s | 33 s |
| 720 | 53 s | 43 s |
| 1,332 (`TAKERS=12`) | 206 s | 163 s |

With limit orders and a 30-block fork, 176 swaps froze a wallet for 100 s, and each later block for 12 to 29 s.

**How often.** Each of 3 runs with over 600 swaps.

**Cause.** The full node takes back only 25 of each chain, so most swaps are refused. Under one hold of the lock (`crates/node/src/wallet/submit.rs:32`), each new verdict restates everything (`crates/wallet/src/outbox.rs:127`). That walks every unmined fill's whole ancestry (`crates/wallet/src/fills.rs:98`), so the work is cubic. A profile has 86% there. `crates/wallet/src/ancestors.rs:98` does the same for each traced ancestor.
