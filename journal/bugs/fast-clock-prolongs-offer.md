# fast-clock-prolongs-offer: A fast clock lets buyers take an offer long after its end. A slow one gets it cancelled at once, for both fees

- **State:** open
- **Test:** `tests/open-bugs/fast-clock-prolongs-offer.py`
- **Found by:** a model that read public reports

No fix has been tried.

- **Promise:** `docs/trading.md`: `--minutes 600` "is cancelled after ten hours", plus about 7 blocks. No page says that this rests on the laptop's clock.
- **Steps:** A synced seller whose clock is an hour fast runs `sell 100 --for 0.01 --minutes 5`, sees that the provider holds the ending, and stops. The chain gains 16 blocks in 40 minutes of its time. A buyer orders.
- **Got:** The lot sells at the old price. Nothing warns of the clock, and the printed end agrees with it. With a right clock nothing sells. A warning or refusal that names the clock would also pass.
- **How often:** 3 of 3. The control passes.
- **Cause:** `end_after` (`crates/wallet/src/ending.rs:39`) makes the lock time from the wall clock alone, and full nodes compare it with the chain's time. Limit orders use it too (`crates/market/src/trading/limit.rs:59`).
