# lab-disk-hides-births: the lab's disk told no times of birth

- **State:** fixed
- **Test:** `lab/runner/src/child/disk.rs::a_journal_that_the_product_wrote_is_no_copy_on_the_labs_disk`
- **Found by:** a model that read the code

`Disk::birth` had a default body, and `FaultyDisk` did not forward it. So a folder that the product had written counted as a copy in the lab, and the lab's own folders could not be told from their copies. `Disk::origin` now gives all such facts, and has no default.
