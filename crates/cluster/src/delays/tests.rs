use super::*;
use crate::lateness::Lateness;

/// `get_wait_ms` returns the wait of the `store` commits that many seconds ago.
fn create_report(get_wait_ms: impl Fn(usize) -> u16) -> DelayReport {
    let create_sample =
        |age| [Some(0.0), Some(f32::from(get_wait_ms(age)) / 1e3), None, Some(0.05)];
    let samples = (0..REPORTED_SAMPLE_COUNT).map(create_sample).collect();
    DelayReport { samples, ..DelayReport::default() }
}

fn is_slow(report: &DelayReport, others: &[Option<DelayReport>]) -> bool {
    let usual_lateness = Lateness { stall_fraction: 0.0, log_write_seconds: 0.05 };
    let load = ServerLoad { usual_lateness, ..ServerLoad::default() };
    let limits =
        DelayLimits::compute(&Vec::from_iter(others.iter().map(|it| (&load, it.as_ref()))));
    limits.is_some_and(|limits| limits.list_slow_signals(report) == [Signal::StoreCommits])
}

/// Returns the seconds after which a wait of `wait_ms` makes a server slow.
fn find_detection_seconds(wait_ms: u16, others: &[Option<DelayReport>]) -> Option<usize> {
    (1..=REPORTED_SAMPLE_COUNT).find(|&seconds| {
        is_slow(&create_report(|age| if age < seconds { wait_ms } else { 100 }), others)
    })
}

#[test]
fn larger_excess_is_detected_sooner() {
    let others = vec![Some(create_report(|_| 100)); 5];
    let seconds = [60_000, 310, 230, 181, 160].map(|it| find_detection_seconds(it, &others));
    assert_eq!(seconds, [Some(4), Some(4), Some(8), Some(20), None]);
}

#[test]
fn servers_of_format_version_4_are_compared_by_their_log_writes() {
    let others = vec![None; 5];
    assert_eq!([310, 160].map(|it| find_detection_seconds(it, &others)), [Some(4), None]);
}

#[test]
fn slow_period_of_all_servers_makes_none_slow_during_or_after_it() {
    for end_age in 0..REPORTED_SAMPLE_COUNT {
        let create_offset_report = |offset| {
            create_report(
                |age| if (end_age..end_age + 8).contains(&(age + offset)) { 900 } else { 70 },
            )
        };
        assert!(!is_slow(&create_offset_report(0), &vec![Some(create_offset_report(1)); 5]));
    }
}

#[test]
fn recovered_server_is_not_slow_for_long() {
    let report = create_report(|age| if age < 7 { 100 } else { 5000 });
    assert!(!is_slow(&report, &vec![Some(create_report(|_| 100)); 5]));
}

#[test]
fn no_server_is_slow_while_half_of_the_others_refuse_volumes() {
    for (refusing_count, expected) in [(2, Some(4)), (3, None)] {
        let mut others = vec![Some(create_report(|_| 100)); 6];
        others
            .iter_mut()
            .flatten()
            .take(refusing_count)
            .for_each(|it| it.admission = Admission::Refused);
        assert_eq!(find_detection_seconds(1000, &others), expected);
    }
}

fn create_stalling_report(stall_fraction: f32) -> DelayReport {
    let mut report = create_report(|_| 100);
    report.samples.iter_mut().for_each(|it| it[Signal::Stalls as usize] = Some(stall_fraction));
    report
}

#[test]
fn stalls_of_most_servers_make_none_slow() {
    let (load, stalling, punctual) =
        (ServerLoad::default(), create_stalling_report(0.3), create_stalling_report(0.0));
    for (stalling_count, expected) in [(4, vec![]), (3, vec![]), (2, vec![Signal::Stalls])] {
        let mut others = [(&load, Some(&punctual)); 5];
        others[..stalling_count].fill((&load, Some(&stalling)));
        let limits = DelayLimits::compute(&others).unwrap();
        assert_eq!(limits.list_slow_signals(&stalling), expected, "{stalling_count} servers");
    }
}

#[test]
fn short_stalls_make_a_server_slow_only_at_a_higher_fraction() {
    let limits = DelayLimits::create_lowest();
    let cases = [(0.11, 0.025, false), (0.11, 0.1, true), (0.15, 0.025, true)];
    for (stall_fraction, max_stall_seconds, is_slow_expected) in cases {
        let report = DelayReport {
            max_stall_seconds: vec![max_stall_seconds; REPORTED_SAMPLE_COUNT],
            ..create_stalling_report(stall_fraction)
        };
        let is_slow = limits.list_slow_signals(&report).contains(&Signal::Stalls);
        assert_eq!(
            is_slow, is_slow_expected,
            "{stall_fraction} in stalls of {max_stall_seconds} s"
        );
    }
}

/// A server without a `ServerLoad` is no part of the sample.
#[test]
fn no_server_is_slow_beside_servers_without_measurements() {
    assert!(DelayLimits::compute(&[]).is_none());
}
