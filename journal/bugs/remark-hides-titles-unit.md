# remark-hides-titles-unit: a list titled `Payouts KST (net)` pays base coin to base-coin addresses

- **State:** open
- **Test:** `tests/open-bugs/remark-hides-titles-unit.py`
- **Found by:** a model that tried to break a fix

So does `Payouts (net (zloty))`. Release 0.5.0 does the same. Both were refused until the fix of [bracket-in-title-refuses-list](bracket-in-title-refuses-list.md).

**Cause.** A bracket may hold only a remark, which hides the unit before it, and nested brackets are not read.

The fix left to try is to require a unit in each bracket, and to read nested ones.
