//! Benchmarks of the node's own code paths, on traffic from a seed.

pub mod history;
mod index;
mod jobs;
mod plain;
mod replay;
mod run;
mod sizes;
mod wallet;
mod workload;

pub use index::{IndexReport, IndexShape, SearchCost, index};
pub use replay::{Phases, ReplayReport, Round, replay};
pub use run::{RunReport, run};
pub use sizes::Sizes;
pub use wallet::{WalletReport, wallet};
pub use workload::{Shape, Workload};

#[cfg(test)]
mod tests {
    use kestrel_traffic::Load;

    use super::*;

    const SMALL: Shape = Shape { seed: 1, live_outputs: 2_000, blocks: 110, load: Load::ODD };

    #[test]
    fn a_replay_passes_only_with_the_references_ledger() {
        let mut workload = Workload::generate(&SMALL).unwrap();
        assert_eq!(replay(&workload, 1).unwrap().blocks, 110);
        workload.balances[0].1.0 += 1;
        assert!(replay(&workload, 1).unwrap_err().to_string().contains("balance"));
        workload.ledger_hash.0[0] ^= 1;
        assert!(replay(&workload, 1).unwrap_err().to_string().contains("ledger hash"));
    }

    #[test]
    fn a_run_of_either_kind_of_traffic_is_shorter_than_its_bundles() {
        for wallets in [false, true] {
            let shape = Shape { blocks: 35, load: Load::new(20, 200), ..SMALL };
            let report = run(&Shape { load: Load { wallets, ..shape.load }, ..shape }, 0).unwrap();
            assert_eq!(report.proven_blocks, 30);
            let bytes = [
                report.fetched_bytes,
                report.run_bytes,
                report.bytes_without_proofs,
                report.bundle_bytes,
            ];
            assert!(bytes.is_sorted_by(|a, b| a < b), "{bytes:?}");
        }
    }

    #[test]
    fn a_night_of_mean_blocks_takes_under_650_kb_and_under_50_of_a_provider() {
        let shape = IndexShape {
            seed: 1,
            blocks: 240,
            scripts: 600,
            spends: 2_350,
            keys: 2_500,
            coins: 20,
        };
        let report = index(shape).unwrap();
        let (_, night) = report.absences.iter().find(|(name, _)| *name == "night").unwrap();
        assert!(report.tables[0].search.relayed_bytes < 12_000.0);
        assert!(
            night.relayed_bytes + night.opening_bytes < 650_000.0 && night.opening_bytes < 50_000.0
        );
    }

    #[test]
    fn completeness_costs_more_than_inclusion_and_less_than_the_block() {
        let sizes = Sizes::of_traffic(&Shape { blocks: 2, load: Load::MEAN, ..SMALL }).unwrap();
        assert!(
            [
                sizes.thin_slices,
                sizes.inclusion_proof,
                sizes.bundle,
                sizes.slices,
                sizes.whole_block
            ]
            .is_sorted()
        );
    }
}
