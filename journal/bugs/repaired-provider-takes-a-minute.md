# repaired-provider-takes-a-minute: a repaired, blamed provider took 57 s to bring nodes back

- **State:** not a bug
- **Test:** `scenarios/all-lie.toml`
- **Found by:** a model that tested Kestrel

The lead set those 57 s against the 55 s of the manual. But that limit is on how long a node may stay synced on an old block, and not on how long it may be unsynced.

Two waits of up to 30 s can add up. A node dials a provider that was down at growing intervals, and asks a blamed one for a block only once the others have failed it for that long.
In 36 modelled runs, a blamed provider was repaired, in some after a kill or a pause, while the others lied, froze, withheld blocks or fell silent. The slowest node was back after 45 s. The 57 s were not reproduced.
