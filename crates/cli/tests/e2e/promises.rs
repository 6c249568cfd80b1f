//! A short run of `snapdisk-fault-test`.

use std::time::Duration;

use snapdisk_fault_test::{Options, run_fault_test, start_recording};

#[tokio::test(flavor = "multi_thread")]
async fn promises_hold_under_load_and_random_faults() {
    // The directory is kept if the test fails, since a run cannot be replayed.
    let output_directory = tempfile::tempdir().unwrap().keep();
    start_recording(&output_directory).unwrap();
    let options = Options {
        snapdisk: env!("CARGO_BIN_EXE_snapdisk").into(),
        output_directory,
        duration: Duration::from_secs(90),
        volumes: 4,
        servers: 3,
        planned: false,
        api: Vec::new(),
    };
    let counters = match run_fault_test(&options).await {
        Ok(report) => report.get_counters(),
        Err(error) => panic!("{error:#}\nsee {}", options.output_directory.display()),
    };
    for prefix in ["replies.Token", "replies.Gateway", "replies.Reader", "fault.server", "check"] {
        assert!(counters.keys().any(|name| name.starts_with(prefix)), "no {prefix}: {counters:#?}");
    }
    std::fs::remove_dir_all(&options.output_directory).unwrap();
}
