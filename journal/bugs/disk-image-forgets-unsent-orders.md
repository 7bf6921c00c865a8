# disk-image-forgets-unsent-orders: a disk image that is put back lacks later orders that were never sent

- **State:** no fix possible
- **Test:** None, since the two worlds give the node the same bytes
- **Found by:** a model that fixed the rest of the bug

This is what [K19](K19.md) leaves. No fix can cover a disk that goes back as a whole. In one world the node stops after write 5. In the other it makes write 6, and the disk returns to an image from before that.
Both give the next start the same files, and an order that was saved and not yet sent is known nowhere else. Mined orders come back by the search.

The argument covers the orders, and not [the event numbers](disk-image-repeats-event-numbers.md).
