//! The number that picks a node's share of old history.

use kestrel_store::{Disk, map_with_retries};

use crate::Error;
use crate::platform::random;

const FILE: &str = "share.key";

/// Reads the key, or draws one. It is not synced, since losing it only makes the node take another share.
pub fn load(disk: &dyn Disk) -> Result<u64, Error> {
    if let Some(key) = map_with_retries(disk, FILE).ok().and_then(|bytes| bytes[..].try_into().ok())
    {
        return Ok(u64::from_le_bytes(key));
    }
    let key = random()?;
    if let Err(error) = disk.create(FILE).and_then(|mut file| file.append(&key)) {
        tracing::warn!(%error, "cannot save {FILE}, so the next start takes another share of history");
    }
    Ok(u64::from_le_bytes(key))
}

#[cfg(test)]
mod tests {
    use kestrel_store::MemoryDisk;

    use super::*;

    #[test]
    fn a_folder_keeps_its_key_and_a_torn_one_is_replaced() {
        let (disk, other) = (MemoryDisk::new(), MemoryDisk::new());
        let key = load(&disk).unwrap();
        assert!(load(&disk).unwrap() == key && load(&other).unwrap() != key);
        disk.damage(FILE, |bytes| bytes.truncate(3)).unwrap();
        assert_eq!(load(&disk).unwrap(), load(&disk).unwrap());
    }
}
