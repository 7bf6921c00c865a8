# opening-decodes-into-300-mb: one junk answer took 300 MB to decode

- **State:** fixed
- **Test:** that decoder went with the old index. The fuzz target `index_lookup` covers the one that replaced it
- **Found by:** a model that read the packing of openings; it is in no release, and has not been shown on real nodes

A sketch's step takes as little as one bit in a message, and 8 bytes in memory. An opening of 4.7 MB with 2,300 sketches of 16,384 steps decoded into about 310 MB, in 0.8 s on a busy machine.
A wallet decodes each answer before it looks at its kind, so any provider or relay that it calls could send one.

**Cause.** The limit on nodes was checked only after the lists had been read, and a sketch could have as many steps as a lookup.

**Fix.** Decoding stops at a sketch of over 48 steps, and at the first sketch or leaf more than an honest opening can have.
