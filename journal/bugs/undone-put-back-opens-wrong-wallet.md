# undone-put-back-opens-wrong-wallet: a put-back that was undone before a start opened the wrong wallet

- **State:** open
- **Test:** `tests/open-bugs/undone-put-back-opens-wrong-wallet.py` shows what remains. The fix has `crates/store/tests/journal_put_back.rs::a_put_back_that_is_undone_before_a_start_opens_neither_journal`
- **Found by:** a model that tried to break a fix

An empty wallet's folder was copied over a funded one by mistake, and a saved copy of the funded one over that. The node opened the empty wallet, and set the other aside.

**Cause.** `cp` keeps the birth of a file that it overwrites, so only the empty wallet's marker counted as a copy.

**Fix.** An original marker that has changed since the other came in may have come back, so the node names both journals and opens neither. It does not choose the later one, since `chmod` changes that time too.

**What remains.** Windows does not give that time here, and a tool that skips equal files leaves the journals just as the mistake did. The funded journal is then set aside whole, and another put-back opens it.
