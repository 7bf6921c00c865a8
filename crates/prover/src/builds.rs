//! The builds of the prover that a release ships, and which of them this processor can run.
//!
//! The proof library picks its instructions when it is compiled. So `kestrel` itself uses none that
//! an old processor lacks, and quicker provers lie beside it.

use std::env::consts::EXE_SUFFIX;
use std::path::{Path, PathBuf};

pub struct Build {
    name: &'static str,
    /// In the form that `-C target-feature` takes.
    pub features: String,
    runs_here: bool,
}

/// One list of features serves the compiler and the test of the processor, so they can't differ.
#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
macro_rules! build {
    ($is_detected:ident, $name:literal: $($feature:tt)+) => {
        Build {
            name: $name,
            features: [$(concat!("+", $feature)),+].join(","),
            runs_here: $(std::arch::$is_detected!($feature))&&+,
        }
    };
}

impl Build {
    /// Those for this kind of processor, the quickest first.
    pub fn all() -> Vec<Self> {
        vec![
            #[cfg(target_arch = "x86_64")]
            build!(is_x86_feature_detected, "avx512": "avx512vl" "avx512vbmi" "gfni" "vpclmulqdq"),
            #[cfg(target_arch = "x86_64")]
            build!(is_x86_feature_detected, "vpclmul": "avx2" "vpclmulqdq"),
            #[cfg(target_arch = "x86_64")]
            build!(is_x86_feature_detected, "pclmul": "sse4.2" "pclmulqdq"),
            #[cfg(target_arch = "aarch64")]
            build!(is_aarch64_feature_detected, "pmull": "aes"),
        ]
    }

    /// It has the version, so that a prover which an upgrade has left behind is not used.
    pub fn file_name(&self) -> String {
        format!("kestrel-prover-{}-{}{EXE_SUFFIX}", env!("CARGO_PKG_VERSION"), self.name)
    }

    /// The quickest build in the program's folder that this processor can run.
    pub fn quickest_beside(program: &Path) -> Option<PathBuf> {
        first_usable(&Self::all(), program)
    }
}

fn first_usable(builds: &[Build], program: &Path) -> Option<PathBuf> {
    let usable = builds.iter().filter(|build| build.runs_here);
    usable.map(|build| program.with_file_name(build.file_name())).find(|file| file.is_file())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_quickest_build_is_chosen_that_is_installed_and_runs_here() {
        let folder = tempfile::tempdir().unwrap();
        let program = folder.path().join("kestrel");
        let builds = [("too-new", false), ("quick", true), ("slow", true)]
            .map(|(name, runs_here)| Build { name, features: String::new(), runs_here });
        let install = |build: &Build| {
            let file = folder.path().join(build.file_name());
            std::fs::write(&file, []).unwrap();
            Some(file)
        };
        install(&builds[0]);
        assert_eq!(first_usable(&builds, &program), None);
        assert_eq!(install(&builds[2]), first_usable(&builds, &program));
        assert_eq!(install(&builds[1]), first_usable(&builds, &program));
    }
}
