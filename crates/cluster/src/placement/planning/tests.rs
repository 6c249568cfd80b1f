use super::*;
use crate::load::ServerLoad;
use crate::placement::scoring::tests::create_target;

const STALLING: Lateness = Lateness { stall_fraction: 0.3, log_write_seconds: 0.05 };
const SLOW_LOG: Lateness = Lateness { stall_fraction: 0.0, log_write_seconds: 1.0 };
const PUNCTUAL: Lateness = Lateness { stall_fraction: 0.0, log_write_seconds: 0.05 };

fn create_server(log: u64, volume_count: u64, cost: f64, lateness: Lateness) -> Target {
    let (sustained_lateness, usual_lateness) = (lateness, lateness);
    let load =
        ServerLoad { sustained_lateness, usual_lateness, cost, cpu_count: 1, recent_move_count: 0 };
    Target { load: Some(load), ..create_target(log, volume_count, true) }
}

fn create_servers(count: u64, volume_count: u64, cost: f64, lateness: Lateness) -> Vec<Target> {
    (1..=count).map(|log| create_server(log, volume_count, cost, lateness)).collect()
}

fn create_candidates(costs: &[f64]) -> Vec<Candidate> {
    costs.iter().map(|&cost| Candidate { cost, ..Candidate::default() }).collect()
}

fn create_planner(
    candidates: &[Candidate],
    lateness: Lateness,
    targets: Vec<Target>,
) -> Planner<'_> {
    let cost = candidates.iter().map(|candidate| candidate.cost).sum();
    let source = create_server(0, candidates.len() as u64, cost, lateness);
    Planner { source, candidates, member_count: targets.len() + 1, targets }
}

fn plan_moves(costs: &[f64], lateness: Lateness, targets: Vec<Target>) -> Vec<PlannedMove> {
    create_planner(&create_candidates(costs), lateness, targets).plan_moves()
}

#[test]
fn stalling_server_gives_all_volumes_to_the_targets_that_are_not_slow() {
    let mut targets = create_servers(3, 12, 0.1, PUNCTUAL);
    targets[1].is_slow = true;
    let moves = plan_moves(&[0.01; 12], STALLING, targets);
    let count_moves = |index| moves.iter().filter(|it| it.target_index == index).count();
    assert_eq!([0, 1, 2].map(count_moves), [6, 0, 6]);
}

#[test]
fn server_with_a_slow_log_gives_half_of_its_volumes_and_then_waits() {
    let candidates = create_candidates(&[0.01; 12]);
    let mut planner = create_planner(&candidates, SLOW_LOG, create_servers(3, 12, 0.1, PUNCTUAL));
    assert_eq!(planner.plan_moves().len(), 6);
    planner.source.load.as_mut().unwrap().recent_move_count = 6;
    assert_eq!(planner.plan_moves(), []);
}

#[test]
fn lateness_of_most_servers_causes_no_move() {
    for lateness in [STALLING, SLOW_LOG] {
        let mut targets = create_servers(5, 12, 0.1, lateness);
        targets[0] = create_server(1, 12, 0.1, PUNCTUAL);
        assert_eq!(plan_moves(&[0.01; 12], lateness, targets), []);
    }
}

#[test]
fn servers_without_measurements_receive_only_surplus_volumes() {
    let create_targets = |volume_count| vec![create_target(1, volume_count, true)];
    assert_eq!(plan_moves(&[0.1; 12], STALLING, create_targets(12)), []);
    let moves = plan_moves(&[0.01; 12], PUNCTUAL, create_targets(0));
    assert_eq!(Vec::from_iter(moves.iter().map(|it| it.reason)), [MoveReason::Surplus; 5]);
}

#[test]
fn busy_server_gives_its_costly_volumes_to_idle_servers() {
    let moves =
        plan_moves(&[0.0, 0.3, 0.0, 0.3, 0.3], PUNCTUAL, create_servers(2, 40, 0.0, PUNCTUAL));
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
        let planner = create_planner(&candidates, PUNCTUAL, create_servers(1, 2, 0.0, PUNCTUAL));
        assert_eq!(planner.plan_moves().len(), expected);
    }
}

#[test]
fn server_keeps_its_only_active_volume() {
    for cost in [0.001, 0.1, 1.0] {
        let mut candidates = create_candidates(&[cost, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0]);
        candidates[0].load.previous_owner = Some("server-1".to_owned());
        let targets = create_servers(1, 0, 0.0, PUNCTUAL);
        let moves = create_planner(&candidates, PUNCTUAL, targets).plan_moves();
        assert_eq!(moves.len(), 3);
        assert!(moves.iter().all(|planned| planned.candidate_index != 0), "cost {cost}");
    }
}

#[test]
fn surplus_volumes_do_not_return_to_a_busy_server() {
    assert_eq!(plan_moves(&[0.002; 50], PUNCTUAL, create_servers(1, 10, 0.35, PUNCTUAL)), []);
}

#[test]
fn volumes_move_first_to_their_client_host_and_then_to_their_warm_cache() {
    let mut candidates = create_candidates(&[0.001; 8]);
    candidates[0].load.client_host = Some("server-0".to_owned());
    candidates[3].load.previous_owner = Some("server-1".to_owned());
    candidates[5].load.client_host = Some("server-1".to_owned());
    let targets = create_servers(1, 0, 0.0, PUNCTUAL);
    let moves = create_planner(&candidates, PUNCTUAL, targets).plan_moves();
    assert_eq!(Vec::from_iter(moves.iter().map(|it| it.candidate_index)), [5, 3, 1]);
}

#[test]
fn recent_moves_of_the_cluster_reduce_a_batch() {
    let candidates = create_candidates(&[0.001; 40]);
    for (recent_move_count, expected) in [(0, 32), (4, 4), (5, 0)] {
        let mut targets = create_servers(15, 40, 0.1, PUNCTUAL);
        for target in &mut targets {
            target.load.as_mut().unwrap().recent_move_count = recent_move_count;
        }
        let planner =
            Planner { member_count: 150, ..create_planner(&candidates, STALLING, targets) };
        assert_eq!(planner.plan_moves().len(), expected);
    }
}

#[test]
fn congested_shard_blocks_a_move_unless_a_target_has_its_log_there() {
    let mut candidates = create_candidates(&[0.001; 2]);
    (candidates[0].congested_shard, candidates[1].congested_shard) = (Some(1), Some(0));
    let targets = create_servers(1, 2, 0.0, PUNCTUAL);
    let moves = create_planner(&candidates, STALLING, targets).plan_moves();
    assert_eq!(Vec::from_iter(moves.iter().map(|it| it.candidate_index)), [1]);
}
