# dropped-list-cannot-be-bumped: A list that a fee spike evicts can't be sped up, and its bump is paid for nothing

- **State:** open
- **Test:** `tests/open-bugs/dropped-list-cannot-be-bumped.py`
- **Found by:** a model that played a desk's week

No fix has been tried.

**Promise:** H12 (raising the fee of any but a list's last transaction speeds up all), W28.

**Steps:** `send-many` pays 50 KST payees, in two transactions. Strangers fill the mempool at 40 a virtual byte, which evicts both. Bump the first item to 80, and after a block to 160.

**Got:** The first bump is accepted, and adds a child that no full node can take. The second gets `wrong_state`: "can't be replaced, because a later item spends its change". The list can only wait or be cancelled. The wallet goes on sending the refused child. When the spike is over and the list would be mined anyway, the child is mined too, for about 40 times the list's fees.

**How often:** Every run.

**Cause:** `crates/wallet/src/replace.rs:46` always chooses a child if a later item spends the change, and a child can't bring back a parent that is under the mempool's floor. Nothing signs the chain anew, and nothing drops the refused child.
