"""An independent check of what Kestrel promises its clients."""
