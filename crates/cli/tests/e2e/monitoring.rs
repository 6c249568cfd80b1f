//! The metrics, the alert rules and the dashboard, with a real Prometheus.

use std::fs;
use std::process::Command;

use serde_json::{Value, json};

use crate::harness::{
    Cluster, ClusterOptions, PortRange, Process, create_http_client, get_repository, run_command,
    wait_until,
};

const ALERT_RULES: &str = "packaging/monitoring/alerts.yml";
const DASHBOARD: &str = "packaging/monitoring/dashboard.json";

fn read_file(path: &str) -> String {
    fs::read_to_string(get_repository().join(path)).unwrap()
}

/// Returns each maximal run of identifier characters in `text`.
fn split_identifiers(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_')
}

struct Prometheus {
    url: String,
    _process: Process,
    _ports: PortRange,
}

impl Prometheus {
    /// Scrapes with the TLS settings that the manual gives.
    async fn start(cluster: &Cluster) -> Self {
        let command_line =
            "credentials issue prometheus --authority pki/authority --read-only --volume none";
        cluster.run_cli(command_line).await.expect_success();
        let urls = cluster.get_api_urls();
        let targets: Vec<_> = urls.iter().map(|url| url.trim_start_matches("https://")).collect();
        let manual = read_file("docs/monitoring.md");
        let (_, example) = manual.split_once("```yaml\n").unwrap();
        let (scrape_config, _) = example.split_once("static_configs:").unwrap();
        let config = format!(
            "global: {{ scrape_interval: 1s }}\n{scrape_config}static_configs: {}",
            json!([{ "targets": targets }])
        );
        fs::write(cluster.get_directory().join("prometheus.yml"), config).unwrap();

        let ports = PortRange::reserve();
        let mut command = Command::new("prometheus");
        command
            .current_dir(cluster.get_directory())
            .args(["--config.file=prometheus.yml", "--storage.tsdb.path=prometheus"])
            .args(["--web.listen-address", &ports.get_address(0)]);
        let mut process = Process::spawn("prometheus", command);
        let url = format!("http://{}", ports.get_address(0));
        process.wait_for_http_success(&create_http_client(), &format!("{url}/-/ready")).await;
        Self { url, _process: process, _ports: ports }
    }

    async fn wait_for_series(&self, query: &str) {
        wait_until(&format!("{query} has a result"), async || {
            let request = create_http_client().get(format!("{}/api/v1/query", self.url));
            let response = request.query(&[("query", query)]).send().await.unwrap();
            let body: Value = response.json().await.unwrap();
            assert_eq!(body["status"], "success", "{query}: {body}");
            body["data"]["result"] != json!([])
        })
        .await;
    }
}

#[tokio::test]
async fn dashboard_has_data_in_every_panel_and_shows_the_first_move() {
    let options = ClusterOptions { server_count: 2, has_credentials: true, ..Default::default() };
    let cluster = Cluster::start_with_options(options).await;
    let prometheus = Prometheus::start(&cluster).await;
    prometheus.wait_for_series("count(snapdisk_has_lease) == 2").await;
    cluster.create_volume("work", 1 << 20).await;
    for server in &cluster.servers {
        cluster.run_cli(&format!("volume move work --to {}", server.name)).await.expect_success();
    }

    let dashboard: Value = serde_json::from_str(&read_file(DASHBOARD)).unwrap();
    for panel in dashboard["panels"].as_array().unwrap() {
        for target in panel["targets"].as_array().unwrap() {
            let query = target["expr"].as_str().unwrap();
            let query = query.replace("$instance", ".*").replace("$__rate_interval", "10m");
            let condition = if query.contains("volume_moved") { " > 0" } else { "" };
            prometheus.wait_for_series(&format!("{query}{condition}")).await;
        }
    }
}

#[tokio::test]
async fn alerts_fire_for_a_failing_server_only() {
    let path = "crates/cli/tests/e2e/monitoring/alerts.test.yml";
    let mut command = Command::new("promtool");
    command.current_dir(get_repository()).args(["test", "rules", path]);
    run_command(command).await.expect_success();
    let tests = read_file(path);
    for name in read_file(ALERT_RULES).lines().filter_map(|line| line.split_once("- alert: ")) {
        assert!(tests.contains(name.1), "{path} does not test {}", name.1);
    }
}

#[tokio::test]
async fn alerts_and_manual_name_existing_metrics_and_events() {
    let cluster = Cluster::start(1).await;
    let metrics = cluster.servers[0].get_metrics().await;
    let (manual, rules) = (read_file("docs/monitoring.md"), read_file(ALERT_RULES));

    // The test of `host metrics` checks the gateways' names.
    let names = split_identifiers(&rules).chain(split_identifiers(&manual));
    for name in names.filter(|name| !name.starts_with("snapdisk_gateway_")) {
        let exists = split_identifiers(&metrics).any(|identifier| identifier == name);
        assert!(exists || !name.starts_with("snapdisk_"), "{name} is not in {metrics}");
    }
    for line in metrics.lines().filter_map(|line| line.strip_prefix("# TYPE ")) {
        let name = line.split(' ').next().unwrap();
        assert!(manual.contains(name), "docs/monitoring.md does not describe {name}");
    }

    let (_, table) = manual.split_once("| Event |").unwrap();
    let rows = table.lines().take_while(|line| !line.is_empty()).skip(2);
    let names = rows.flat_map(|row| split_identifiers(row.split('|').nth(1).unwrap()));
    for event in names.filter(|name| !name.is_empty()) {
        assert!(metrics.contains(&format!("event=\"{event}\"")), "{event} is not in {metrics}");
        let mut command = Command::new("grep");
        let call = format!("events::{})", event.to_uppercase());
        command.current_dir(get_repository()).args(["-rqF", &call, "crates"]);
        assert!(run_command(command).await.status.success(), "nothing counts the event {event}");
    }
}
