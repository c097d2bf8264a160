//! The `amalgam` binary.

fn main() -> std::process::ExitCode {
    amalgam_cli::main()
}
