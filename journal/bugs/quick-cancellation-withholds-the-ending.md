# quick-cancellation-withholds-the-ending: an offer that is cancelled before providers have its ending outlives its end

- **State:** open
- **Test:** `tests/open-bugs/quick-cancellation-withholds-the-ending.py`
- **Found by:** a model that tried to break a fix

A seller makes an offer with an end, cancels it at once, and stops. The opening is mined, and the cancellation is too cheap for miners. A buyer who has the offer's text takes it 14 blocks after its end. It is not in the book. Release 0.5.0 does the same.

**Cause,** from the code. `open_endings` leaves out an offer that is being cancelled. A provider's shelf also drops an ending that comes with its spare or after it.

No fix has been tried.
