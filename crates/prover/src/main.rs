//! The prover alone, which a release compiles once for each [`Build`](kestrel_prover::Build).

fn main() -> std::io::Result<()> {
    kestrel_prover::run()
}
