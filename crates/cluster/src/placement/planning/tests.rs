use super::*;
use crate::lateness::ServerLoad;
use crate::placement::scoring::tests::create_target;
use crate::quarantine::Admission;

const STALLING: Option<Signal> = Some(Signal::Stalls);
const SLOW_COMMITS: Option<Signal> = Some(Signal::StoreCommits);
const PUNCTUAL: Option<Signal> = None;

fn create_server(log: u64, volume_count: u64, cost: f64) -> Target {
    let load = ServerLoad { cost, cpu_count: 1, ..ServerLoad::default() };
    Target { load: Some(load), ..create_target(log, volume_count, true) }
}

fn create_servers(count: u64, volume_count: u64, cost: f64) -> Vec<Target> {
    (1..=count).map(|log| create_server(log, volume_count, cost)).collect()
}

fn create_candidates(costs: &[f64]) -> Vec<Candidate> {
    costs.iter().map(|&cost| Candidate { cost, ..Candidate::default() }).collect()
}

fn create_planner(
    candidates: &[Candidate],
    slow_signal: Option<Signal>,
    targets: Vec<Target>,
) -> Planner<'_> {
    let cost = candidates.iter().map(|candidate| candidate.cost).sum();
    let source = create_server(0, candidates.len() as u64, cost);
    let slow_signals = Vec::from_iter(slow_signal);
    Planner { source, candidates, member_count: targets.len() + 1, targets, slow_signals }
}

fn plan_moves(
    costs: &[f64],
    slow_signal: Option<Signal>,
    targets: Vec<Target>,
) -> Vec<PlannedMove> {
    create_planner(&create_candidates(costs), slow_signal, targets).plan_moves()
}

#[test]
fn stalling_server_gives_all_volumes_to_the_targets_that_are_not_slow() {
    let mut targets = create_servers(3, 12, 0.1);
    targets[1].is_slow = true;
    let moves = plan_moves(&[0.01; 12], STALLING, targets);
    let count_moves = |index| moves.iter().filter(|it| it.target_index == index).count();
    assert_eq!([0, 1, 2].map(count_moves), [6, 0, 6]);
}

#[test]
fn slow_commits_move_their_class_to_logs_on_other_shards() {
    let mut candidates = create_candidates(&[0.01; 12]);
    candidates[0].class = Durability::Replicated;
    let mut targets = create_servers(3, 12, 0.1);
    targets[1].log_shard_index = 1;
    let moves = create_planner(&candidates, SLOW_COMMITS, targets).plan_moves();
    assert_eq!(moves.len(), 11);
    assert!(moves.iter().all(|it| it.target_index == 1 && it.candidate_index != 0));
}

#[test]
fn slow_server_with_far_more_traffic_gives_half_and_its_heaviest_volume_last() {
    let list_moved_indexes = |costs: &[f64]| {
        let moves = plan_moves(costs, SLOW_COMMITS, create_servers(3, 4, 0.01));
        Vec::from_iter(moves.iter().map(|it| it.candidate_index))
    };
    assert_eq!(list_moved_indexes(&[0.2, 0.01, 0.03, 0.02]), [2, 3]);
    assert_eq!(list_moved_indexes(&[0.2]), [0]);
}

#[test]
fn quarantined_server_gets_few_surplus_volumes_and_others_only_as_a_last_resort() {
    let create_targets = |count, volume_limit| {
        let mut targets = create_servers(count, 12, 0.01);
        targets[0] =
            Target { admission: Admission::UpTo(volume_limit), ..create_server(1, 0, 0.0) };
        targets
    };
    for (target_count, volume_limit, slow_signal, expected) in
        [(2, 0, PUNCTUAL, 0), (1, 4, PUNCTUAL, 4), (2, 0, STALLING, 0), (1, 0, STALLING, 14)]
    {
        let moves =
            plan_moves(&[0.001; 14], slow_signal, create_targets(target_count, volume_limit));
        assert_eq!(moves.iter().filter(|it| it.target_index == 0).count(), expected);
    }
}

#[test]
fn servers_without_measurements_receive_only_surplus_volumes() {
    let create_targets = |volume_count| vec![create_target(1, volume_count, true)];
    assert_eq!(plan_moves(&[0.1; 12], PUNCTUAL, create_targets(12)), []);
    let moves = plan_moves(&[0.01; 12], PUNCTUAL, create_targets(0));
    assert_eq!(Vec::from_iter(moves.iter().map(|it| it.reason)), [MoveReason::Surplus; 5]);
}

#[test]
fn busy_server_gives_its_costly_volumes_to_idle_servers() {
    let moves = plan_moves(&[0.0, 0.3, 0.0, 0.3, 0.3], PUNCTUAL, create_servers(2, 40, 0.0));
    let pairs = moves.iter().map(|it| (it.candidate_index, it.target_index));
    assert_eq!(Vec::from_iter(pairs), [(1, 0), (3, 1)]);
}

#[test]
fn busy_server_keeps_the_volumes_that_have_just_moved_to_it() {
    let mut candidates = create_candidates(&[0.3; 2]);
    for (residence_time, expected) in [(Duration::ZERO, 0), (MIN_RESIDENCE_TIME, 1)] {
        for candidate in &mut candidates {
            candidate.load.previous_owner = Some("server-1".to_owned());
            candidate.residence_time = residence_time;
        }
        let planner = create_planner(&candidates, PUNCTUAL, create_servers(1, 2, 0.0));
        assert_eq!(planner.plan_moves().len(), expected);
    }
}

#[test]
fn server_keeps_its_only_active_volume() {
    for cost in [0.001, 0.1, 1.0] {
        let mut candidates = create_candidates(&[cost, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0]);
        candidates[0].load.previous_owner = Some("server-1".to_owned());
        let targets = create_servers(1, 0, 0.0);
        let moves = create_planner(&candidates, PUNCTUAL, targets).plan_moves();
        assert_eq!(moves.len(), 3);
        assert!(moves.iter().all(|planned| planned.candidate_index != 0), "cost {cost}");
    }
}

#[test]
fn surplus_volumes_do_not_return_to_a_busy_server() {
    assert_eq!(plan_moves(&[0.002; 50], PUNCTUAL, create_servers(1, 10, 0.35)), []);
}

#[test]
fn volumes_move_first_to_their_client_host_and_then_to_their_warm_cache() {
    let mut candidates = create_candidates(&[0.001; 8]);
    candidates[0].load.client_host = Some("server-0".to_owned());
    candidates[3].load.previous_owner = Some("server-1".to_owned());
    candidates[5].load.client_host = Some("server-1".to_owned());
    let targets = create_servers(1, 0, 0.0);
    let moves = create_planner(&candidates, PUNCTUAL, targets).plan_moves();
    assert_eq!(Vec::from_iter(moves.iter().map(|it| it.candidate_index)), [5, 3, 1]);
}

#[test]
fn recent_moves_of_the_cluster_reduce_a_batch() {
    let candidates = create_candidates(&[0.001; 40]);
    for (recent_move_count, expected) in [(0, 32), (8, 8), (9, 0)] {
        let mut targets = create_servers(15, 40, 0.1);
        for target in &mut targets {
            target.load.as_mut().unwrap().recent_move_count = recent_move_count;
        }
        let planner =
            Planner { member_count: 150, ..create_planner(&candidates, STALLING, targets) };
        assert_eq!(planner.plan_moves().len(), expected);
    }
}

#[test]
fn recent_moves_of_the_cluster_reduce_a_batch_of_surplus_volumes_at_half_that_count() {
    let candidates = create_candidates(&[0.001; 40]);
    for (recent_move_count, expected) in [(0, 8), (4, 4), (5, 0)] {
        let mut targets = create_servers(15, 20, 0.02);
        for target in &mut targets {
            target.load.as_mut().unwrap().recent_move_count = recent_move_count;
        }
        assert_eq!(create_planner(&candidates, PUNCTUAL, targets).plan_moves().len(), expected);
    }
}

#[test]
fn congested_shard_blocks_a_move_unless_a_target_has_its_log_there() {
    let mut candidates = create_candidates(&[0.001; 2]);
    (candidates[0].congested_shard, candidates[1].congested_shard) = (Some(1), Some(0));
    let targets = create_servers(1, 2, 0.0);
    let moves = create_planner(&candidates, STALLING, targets).plan_moves();
    assert_eq!(Vec::from_iter(moves.iter().map(|it| it.candidate_index)), [1]);
}
