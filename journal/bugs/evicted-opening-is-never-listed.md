# evicted-opening-is-never-listed: an absent seller's offer is in no book if its opening left the mempools for a block

- **State:** open
- **Test:** `tests/open-bugs/evicted-opening-is-never-listed.py`
- **Found by:** a model that checked a record of clients' calls

A seller makes an offer and stops. A fee spike drops the opening, and a miner who kept it mines it a block later. The offer's text can be taken, but no book has it until the seller returns. 0.5.0 does the same.

**Cause.** A provider forgets an expected offer at the first block at which its full node lacks the output. That keeps it from listing an offer whose cancellation it never saw.

**Not yet tried.** Keep the offer while the opening's first input is unspent, since nothing has then replaced it. That must also cover a chain of lots, the saved offers, and a cancellation that the same spike has refused.
