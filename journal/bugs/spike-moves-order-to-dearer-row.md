# spike-moves-order-to-dearer-row: one block of high fees makes a limit order pay 90% more

- **State:** open
- **Test:** `tests/open-bugs/spike-moves-order-to-dearer-row.py`
- **Found by:** a model that tried to break a fix

A spike dropped an order's purchase at 1,000,000. The order signed for the next offer, at 1,900,000 and the same fee rate. That swap was mined after the spike, within the limit, and the cheap offer stayed open. Release 0.5.0 does the same.
A bid that the order had listed before the spike also stays over the reopened offer.

**Cause,** from the code. The order counts a swap that is refused for its fee as unplaced, as if it had lost a race.

No fix has been tried. The order should take no row that is worse than such a swap's.
