//! Which hosts' routers may let in TCP, and what their lines are. A dial elsewhere gets no answer.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use kestrel_scenario::Line;
use serde::{Deserialize, Serialize};

type Entry = (SocketAddr, Line);

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Listeners {
    Listed(Arc<[Entry]>),
    /// A folder with one list for each IP address. The whole fleet's list would take each of its
    /// processes megabytes.
    Filed(PathBuf),
}

impl Listeners {
    pub fn file(folder: PathBuf, entries: impl Iterator<Item = Entry>) -> io::Result<Self> {
        let mut lists = BTreeMap::<_, Vec<_>>::new();
        entries.for_each(|entry| lists.entry(entry.0.ip()).or_default().push(entry));
        fs::create_dir_all(&folder)?;
        for (ip, list) in lists {
            fs::write(list_path(&folder, ip), serde_json::to_vec(&list)?)?;
        }
        Ok(Self::Filed(folder))
    }

    pub fn line_of(&self, listener: SocketAddr) -> io::Result<Option<Line>> {
        let find = |list: &[Entry]| list.iter().find(|it| it.0 == listener).map(|it| it.1);
        match self {
            Self::Listed(list) => Ok(find(list)),
            Self::Filed(folder) => match fs::read(list_path(folder, listener.ip())) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
                list => Ok(find(&serde_json::from_slice::<Vec<_>>(&list?)?)),
            },
        }
    }
}

fn list_path(folder: &Path, ip: IpAddr) -> PathBuf {
    folder.join(ip.to_string())
}
