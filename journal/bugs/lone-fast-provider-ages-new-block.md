# lone-fast-provider-ages-new-block: a lone provider with a fast clock unsyncs a node whose own is right

- **State:** open
- **Test:** `tests/open-bugs/lone-fast-provider-ages-new-block.py`
- **Found by:** a model that tried to break a fix

Two of three providers go down, and the third's clock is an hour fast. A block that is a minute old reads `chain_quiet` until the next.

**Cause.** The fix of [returned-provider-hides-pause](returned-provider-hides-pause.md) lets the current providers' clocks age a block, although none has leapt. It stays, since that bug gave a stale answer.

No fix has been tried.
